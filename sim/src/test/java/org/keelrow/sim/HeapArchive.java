package org.keelrow.sim;

import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.store.Archive;
import org.keelrow.protocol.store.Store;

/** What a test has packed of a party's records, other than events. */
final class HeapArchive implements Archive {
  final Disk records = new Disk();
  boolean hasArrived = true;

  @Override
  public boolean hasAllRecords() {
    return hasArrived;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return hasArrived ? records.get(key) : null;
  }

  @Override
  public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
    records.scan(prefix, from, visitor);
  }

  /** Live records, with these behind them. */
  Store behind(Supplier<Disk> live) {
    return new Store() {
      @Override
      public byte @Nullable [] get(byte[] key) {
        return live.get().get(key) instanceof byte[] value ? value : HeapArchive.this.get(key);
      }

      @Override
      public HeapArchive archive() {
        return HeapArchive.this;
      }

      @Override
      public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
        live.get().scan(prefix, from, visitor);
      }
    };
  }
}
