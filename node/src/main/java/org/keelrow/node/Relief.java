package org.keelrow.node;

import java.time.Duration;
import java.util.function.LongPredicate;
import org.keelrow.protocol.store.Store;

/** Whether a copy that does not serve is to replace one that still saves. */
final class Relief {
  /** If the others were only down, the copy that serves finds them again well within this. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(10).toNanos();

  private final LongPredicate toReplace;
  private final Store records;
  private final Peers peers;
  private long noBetterAtNanos = System.nanoTime();
  private boolean wasBetter;

  Relief(NodeData data, Store records, Peers peers) {
    this.toReplace = data.toReplace();
    this.records = records;
    this.peers = peers;
  }

  /** One thread calls it, several times a second, with the other copy's epoch. */
  boolean isDue(long epoch) {
    boolean isOtherAlone = Isolation.isNoted(records, epoch);
    if (isOtherAlone) {
      peers.attachToRelays(0); // Any copy that serves takes the calls from this one.
    }
    boolean isBetter = isOtherAlone && !peers.isAlone();
    if (!isBetter || !wasBetter) {
      noBetterAtNanos = System.nanoTime();
    }
    wasBetter = isBetter;
    return toReplace.test(epoch) || System.nanoTime() - noBetterAtNanos > PATIENCE_NANOS;
  }
}
