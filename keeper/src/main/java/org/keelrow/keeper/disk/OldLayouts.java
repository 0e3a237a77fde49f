package org.keelrow.keeper.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.protocol.store.Write;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksIterator;

/**
 * Moves the records of an earlier release to the {@link Family} that they have now, before anything
 * else is written. A record is deleted only once its copy is on disk, so after a crash this starts
 * again.
 */
record OldLayouts(Database database, RocksDB db, Tuning tuning, Limits limits) {
  private static final byte[] CONVERTED = "layout 3".getBytes(UTF_8);

  /**
   * @param first the default family
   * @param notes where it notes that this is done
   */
  void convert(
      List<ColumnFamilyHandle> families, ColumnFamilyHandle first, ColumnFamilyHandle notes) {
    if (Rocks.call(() -> db.get(notes, CONVERTED)) != null) {
      return;
    }
    for (int family = 0; family < Family.CHANNELS; family++) {
      if (Family.isBusy(family)) {
        moveChannelsOfLayout2(families.get(family));
      }
    }
    moveRecordsOfLayout1(first);
    database.write(batch -> batch.put(notes, CONVERTED, new byte[0]));
  }

  /** Layout 1 had all records in the default family. */
  private void moveRecordsOfLayout1(ColumnFamilyHandle family) {
    byte[] from = Database.prefix(Database.CHECKPOINTS + 1);
    try (RocksIterator old = db.newIterator(family, tuning.uncached)) {
      old.seek(from);
      if (Cursor.keyAt(old) == null) {
        return;
      }
      Stage stage = new Stage();
      for (byte[] key; (key = Cursor.keyAt(old)) != null; old.next()) {
        copy(key, old.value(), stage);
      }
      store(stage);
    }
    database.write(batch -> batch.deleteRange(from, Database.prefix(Integer.MIN_VALUE)));
    Rocks.run(db::compactRange);
  }

  /** Layout 2 had channels among the contracts. */
  private void moveChannelsOfLayout2(ColumnFamilyHandle family) {
    List<byte[]> moved = new ArrayList<>();
    Stage stage = new Stage();
    try (RocksIterator old = db.newIterator(family, tuning.uncached)) {
      old.seekToFirst();
      for (byte[] key; (key = Cursor.keyAt(old)) != null; old.next()) {
        if (Family.of(key, Integer.BYTES, key.length - Integer.BYTES) == Family.CHANNELS) {
          copy(key, old.value(), stage);
          moved.add(key);
        }
      }
    }
    store(stage);
    database.write(
        batch -> {
          for (byte[] key : moved) {
            batch.delete(family, key);
          }
        });
  }

  private void copy(byte[] key, byte[] value, Stage stage) {
    Write record = new Write(Arrays.copyOfRange(key, Integer.BYTES, key.length), value);
    stage.add(ByteBuffer.wrap(key).getInt(), Writes.encode(List.of(record)));
    if (stage.bytes() >= limits.stageBytes()) {
      store(stage);
    }
  }

  private void store(Stage stage) {
    if (stage.bytes() > 0) {
      database.add(stage, _ -> {});
      stage.clear();
    }
  }
}
