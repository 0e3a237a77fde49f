package org.keelrow.keeper.disk;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.store.Write;
import org.rocksdb.RocksIterator;

/** Reads keys of one space from several families, as they were when it was opened. */
final class Cursor implements AutoCloseable {
  private final Deque<RocksIterator> families;
  private final int space;

  Cursor(List<RocksIterator> families, int space) {
    this.families = new ArrayDeque<>(families);
    this.space = space;
    families.forEach(family -> family.seek(Database.prefix(space)));
  }

  /** The next record. They are in order only within a family. */
  @Nullable Write next() {
    for (; !families.isEmpty(); families.remove().close()) {
      RocksIterator family = families.element();
      byte[] key = keyAt(family);
      if (key != null && ByteBuffer.wrap(key).getInt() == space) {
        Write record =
            new Write(Arrays.copyOfRange(key, Integer.BYTES, key.length), family.value());
        family.next();
        return record;
      }
    }
    return null;
  }

  @Override
  public void close() {
    families.forEach(RocksIterator::close);
  }

  /** The iterator's key, or null at its end. */
  static byte @Nullable [] keyAt(RocksIterator iterator) {
    if (iterator.isValid()) {
      return iterator.key();
    }
    Rocks.run(iterator::status); // A read error must not pass for the end.
    return null;
  }
}
