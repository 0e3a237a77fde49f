package org.keelrow.node.store;

import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.store.Archive;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;

/**
 * A node's records together with its archive. A scan visits only the live ones.
 *
 * @param strict whether a key is refused if it may be in a part of the archive that is not here.
 *     Parties must go on meanwhile, and hold back only what needs it.
 */
public record WithArchive(Store records, Archive archive, boolean strict) implements Store {
  @Override
  public byte @Nullable [] get(byte[] key) {
    byte[] live = records.get(key);
    if (live != null || !Archive.BY_KEY.contains(Records.kind(key))) {
      return live;
    }
    if (strict) {
      archive.requireRecords();
    }
    return archive.get(key);
  }

  @Override
  public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
    records.scan(prefix, from, visitor);
  }
}
