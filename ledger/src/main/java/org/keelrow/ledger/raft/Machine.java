package org.keelrow.ledger.raft;

import java.io.IOException;
import java.util.Iterator;
import java.util.function.Consumer;

/**
 * The deterministic state that a log drives. One thread at a time changes it. If it throws, the
 * replica halts, and gives the exception's message as the cause.
 *
 * @param <R> what applying an entry tells the replica that appended it
 */
public interface Machine<R> {
  /** The state at one moment, which another thread may write while entries are applied. */
  @FunctionalInterface
  interface Frozen {
    void write(Consumer<byte[]> chunks);

    /** Replicas in the same state write the same chunks if they have the same layout. */
    default int layout() {
      return 0;
    }

    /** What it remembers beside its state. Replicas may differ in that, and do not compare it. */
    default void writeNotes(Consumer<byte[]> notes) {}

    /**
     * A majority has this state, and the log up to it is about to be purged. Saves whatever else
     * only that log could give again.
     */
    default void beforePurge() throws IOException {}
  }

  R apply(byte[] entry);

  /** What replicas compare of a result. No later release may give other bytes for that entry. */
  default byte[] outcome(R result) {
    return new byte[0];
  }

  /**
   * A majority has had the same outcomes up to this result, so clients may see them. Another thread
   * calls this, in order, and skips results.
   */
  default void agreed(R result) {}

  /** False while it copies parts of its state that a snapshot only names. Any thread may ask. */
  default boolean isWhole() {
    return true;
  }

  Frozen freeze();

  /** Replaces the whole state with one that was frozen. */
  void restore(Iterator<byte[]> chunks);

  /** Follows {@link #restore}. A snapshot of release 0.5.0 or earlier has none. */
  default void restoreNotes(Iterator<byte[]> notes) {}
}
