package org.keelrow.node.store;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.store.Archive;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;

/**
 * Contracts that were saved long after the node last heard from the ledger. A window may have ended
 * before the keepers had that version, so clients read it only once its party has had the news.
 */
public final class LateSaves {
  private final Set<Blob> late = ConcurrentHashMap.newKeySet();
  private final BooleanSupplier isLate;

  public LateSaves(BooleanSupplier isLate) {
    this.isLate = isLate;
  }

  /** Comes before anyone can read these writes. */
  public void onSaved(List<Write> writes) {
    if (isLate.getAsBoolean()) {
      writes.stream()
          .map(Write::key)
          .filter(
              key ->
                  key.length > Integer.BYTES
                      && key[Integer.BYTES] == Records.Kind.CONTRACT.ordinal())
          .forEach(key -> late.add(new Blob(key)));
    }
  }

  /**
   * One party's records.
   *
   * @param awaitNews returns once they show all that a current view of the ledger does, or throws
   */
  public Store guard(Store saved, Runnable awaitNews) {
    return new Store() {
      @Override
      public byte @Nullable [] get(byte[] key) {
        return current(key, saved.get(key));
      }

      @Override
      public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
        saved.scan(
            prefix,
            from,
            (key, value) -> !(current(key, value) instanceof byte[] now) || visitor.test(key, now));
      }

      @Override
      public Archive archive() {
        return saved.archive();
      }

      private byte @Nullable [] current(byte[] key, byte @Nullable [] value) {
        if (late.isEmpty() || !late.contains(new Blob(key))) {
          return value;
        }
        awaitNews.run();
        late.remove(new Blob(key));
        return saved.get(key);
      }
    };
  }
}
