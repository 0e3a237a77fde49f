package org.keelrow.node.store;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Archive;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Unshown;

/**
 * The records as clients may see them. A read of a contract or lease whose version keepers cannot
 * defend yet waits for the save that shows it to them. A channel's view leaves such a version out.
 *
 * @param patience how long a read waits for that save before it is refused
 */
public record DefendedRecords(Store saved, Duration patience) implements Store {
  private static final long POLL_NANOS = 1_000_000;

  @Override
  public byte @Nullable [] get(byte[] key) {
    byte[] value = saved.get(key);
    return value == null ? null : onceDefended(key, value);
  }

  @Override
  public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
    saved.scan(prefix, from, (key, value) -> visitor.test(key, onceDefended(key, value)));
  }

  @Override
  public Archive archive() {
    return saved.archive();
  }

  private byte[] onceDefended(byte[] key, byte[] value) {
    long awaited = Unshown.awaitedRank(key, value);
    if (awaited == 0 || key[Integer.BYTES] == Records.Kind.CHANNEL.ordinal()) {
      return value;
    }
    for (long start = System.nanoTime(); System.nanoTime() - start < patience.toNanos(); ) {
      byte[] latest = saved.get(key);
      if (latest != null && Unshown.awaitedRank(key, latest) == 0) {
        return latest;
      }
      // In a stream of payments the latest may always be waiting.
      if (latest == null || Unshown.rankOf(Records.answer(key, latest)) >= awaited) {
        return value;
      }
      LockSupport.parkNanos(POLL_NANOS);
    }
    throw Refusal.OVERLOADED.because("the node is waiting for its keepers to save a new version");
  }
}
