package org.keelrow.protocol.store;

import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Saved records, ordered by unsigned key bytes. Any thread may read. */
public interface Store {
  byte @Nullable [] get(byte[] key);

  /**
   * Visits, in order, the records whose keys start with the prefix and are at least {@code from},
   * for as long as the visitor returns true.
   */
  void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor);

  default Archive archive() {
    return Archive.NONE;
  }
}
