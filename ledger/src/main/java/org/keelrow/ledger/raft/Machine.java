package org.keelrow.ledger.raft;

import java.util.Iterator;
import java.util.function.Consumer;

/**
 * The deterministic state that a log drives. One thread at a time calls it.
 *
 * @param <R> what applying an entry tells the replica that appended it
 */
public interface Machine<R> {
  /** The state at one moment, which another thread may write while entries are applied. */
  @FunctionalInterface
  interface Frozen {
    void write(Consumer<byte[]> chunks);
  }

  R apply(byte[] entry);

  Frozen freeze();

  /** Replaces the whole state with one that was frozen. */
  void restore(Iterator<byte[]> chunks);
}
