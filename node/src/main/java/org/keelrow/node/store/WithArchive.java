package org.keelrow.node.store;

import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.store.Archive;
import org.keelrow.protocol.store.Store;

/** A node's records together with its archive. */
public record WithArchive(Store records, Archive archive) implements Store {
  @Override
  public byte @Nullable [] get(byte[] key) {
    return records.get(key);
  }

  @Override
  public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
    records.scan(prefix, from, visitor);
  }
}
