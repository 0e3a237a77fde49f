package org.keelrow.cli;

import java.util.ArrayList;
import java.util.List;
import org.keelrow.deploy.Home;
import org.keelrow.protocol.store.Records;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Looks into a running node's records that are not packed. */
final class LiveRecords {
  private LiveRecords() {}

  /** Empty if the files changed while they were read. */
  static List<byte[]> keysAt(Home node) {
    List<byte[]> keys = new ArrayList<>();
    try (var options = new Options();
        var db = RocksDB.openReadOnly(options, node.data().resolve("records").toString());
        var each = db.newIterator()) {
      for (each.seekToFirst(); each.isValid(); each.next()) {
        if (each.key().length > 4 && each.key()[4] < Records.Kind.values().length) {
          keys.add(each.key());
        }
      }
    } catch (RocksDBException changing) {
      return List.of();
    }
    return keys;
  }
}
