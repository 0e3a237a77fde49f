package org.keelrow.node.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Shows whether a database has lost writes and kept later ones, without reading its records. Each
 * batch adds a link and deletes the one before. So a gap leaves a link too many, and a gap at the
 * very start takes the anchor with it. An anchor must not be in the first log file of an opening,
 * which outlasts any gap before it. See journal/checked-where-used.md.
 */
final class WriteChain {
  private static final byte[] ANCHOR = {(byte) 0x80, 'a'};
  private static final byte[] LINKS = {(byte) 0x80, 'l'};
  private static final byte[] AFTER_LINKS = {(byte) 0x80, 'm'};
  private static final byte[] EMPTY = {};

  /** An empty anchor is that of 0.9.0, which may hide a gap. */
  private static final byte[] FIRM = {1};

  private final RocksDB db;

  /** In ascending order. All but the last are left from gaps. */
  private final List<Long> links = new ArrayList<>();

  private boolean anchored;

  WriteChain(RocksDB db) throws RocksDBException {
    this.db = db;
    anchored = Arrays.equals(db.get(ANCHOR), FIRM);
    try (Slice end = new Slice(AFTER_LINKS);
        ReadOptions bounded = new ReadOptions().setIterateUpperBound(end);
        RocksIterator each = db.newIterator(bounded)) {
      for (each.seek(LINKS); each.isValid(); each.next()) {
        links.add(ByteBuffer.wrap(each.key()).getLong(LINKS.length));
      }
      each.status();
    }
  }

  /** Whether it has all writes since it was last anchored, but for the latest. */
  synchronized boolean isUnbroken() {
    return anchored && links.size() == 1;
  }

  /** The records are known to be right, so earlier gaps no longer matter. */
  synchronized void anchor(WriteOptions options) throws RocksDBException {
    try (WriteBatch batch = new WriteBatch()) {
      batch.put(ANCHOR, FIRM);
      write(options, batch, List.copyOf(links));
    }
    anchored = true;
  }

  synchronized void write(WriteOptions options, WriteBatch batch) throws RocksDBException {
    write(options, batch, links.isEmpty() ? List.of() : List.of(links.getLast()));
  }

  private void write(WriteOptions options, WriteBatch batch, List<Long> replaced)
      throws RocksDBException {
    long next = links.isEmpty() ? 0 : links.getLast() + 1;
    for (long link : replaced) {
      batch.singleDelete(key(link)); // It and its link leave nothing in a table.
    }
    batch.put(key(next), EMPTY);
    db.write(options, batch);
    links.removeAll(replaced);
    links.add(next);
  }

  private static byte[] key(long link) {
    return ByteBuffer.allocate(LINKS.length + Long.BYTES).put(LINKS).putLong(link).array();
  }
}
