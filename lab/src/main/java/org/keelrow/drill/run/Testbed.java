package org.keelrow.drill.run;

import java.util.List;
import org.keelrow.deploy.Child;
import org.keelrow.protocol.chain.Item;

/** The network that a drill runs on, whether it started it or found it running. */
public interface Testbed extends AutoCloseable {
  Access access();

  /** How many replicas, keepers and nodes there are. */
  int processes();

  /** Keeps a cheat's own node and keepers from answering its claim, if they run on this machine. */
  default void disown(int cheat, Item item) {}

  /** Those of them that the drill started, and so can measure. */
  List<Child> children();

  /** Returns once the network serves. */
  void awaitReady(Threads threads);

  /** What does the faults, or notes those that come from outside. */
  Hooks faults(Run run);

  /** What measures the processes that are not {@link #children}. It reports last. */
  default Hooks costs(Run run) {
    return new Hooks() {};
  }

  @Override
  void close();
}
