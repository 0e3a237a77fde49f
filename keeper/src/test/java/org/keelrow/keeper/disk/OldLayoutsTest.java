package org.keelrow.keeper.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class OldLayoutsTest {
  private static final Fingerprint NODE = Fingerprint.of(new byte[Fingerprint.BYTES]);
  private static final Limits LIMITS = new Limits(1 << 10, 3, 1 << 10);
  private static final int SPACE = 7;
  private static final int EACH = 200;
  private static final byte[] OLD = {1};
  private static final byte[] NEW = {2};

  private final Path data;
  private final Path folder;

  OldLayoutsTest(@TempDir Path data) {
    this.data = data;
    folder = data.resolve("records");
  }

  @Test
  void channelsOfLayout2AreFoundAndCopiedOnceAndStayRewritten() throws Exception {
    writeLayout2();
    new OldFolder(data, LIMITS).convert();
    try (Database database = new Database(folder, LIMITS)) {
      for (int id = 0; id < EACH; id++) {
        assertThat(database.get(SPACE, key(Records.Kind.CHANNEL, id))).isEqualTo(OLD);
        assertThat(database.get(SPACE, key(Records.Kind.CONTRACT, id))).isEqualTo(OLD);
      }
      Stage stage = new Stage();
      stage.add(SPACE, Writes.encode(List.of(new Write(key(Records.Kind.CHANNEL, 5), NEW))));
      database.add(stage, _ -> {});
      database.commit(
          List.of(new Checkpoint(NODE, 0, SPACE, Replica.Stored.EMPTY, false)), List.of());
    }
    try (Database database = new Database(folder, LIMITS);
        Cursor copy = requireNonNull(database.read(NODE)).records()) {
      assertThat(database.get(SPACE, key(Records.Kind.CHANNEL, 5))).isEqualTo(NEW);
      int copied = 0;
      while (copy.next() != null) {
        copied++;
      }
      assertThat(copied).isEqualTo(2 * EACH);
    }
  }

  /** It had channels and contracts in the same four families, by the last byte of the key. */
  private void writeLayout2() throws RocksDBException {
    try (Tuning tuning = new Tuning(Integer.MAX_VALUE)) {
      List<ColumnFamilyDescriptor> families = new ArrayList<>();
      for (String name : List.of("busy-0", "busy-1", "busy-2", "busy-3", "default")) {
        families.add(new ColumnFamilyDescriptor(name.getBytes(UTF_8), tuning.records));
      }
      List<ColumnFamilyHandle> handles = new ArrayList<>();
      try (RocksDB db = RocksDB.open(tuning.database, folder.toString(), families, handles)) {
        for (int id = 0; id < EACH; id++) {
          for (Records.Kind kind : List.of(Records.Kind.CHANNEL, Records.Kind.CONTRACT)) {
            byte[] key = key(kind, id);
            byte[] stored = ByteBuffer.allocate(4 + key.length).putInt(SPACE).put(key).array();
            db.put(handles.get(id % 4), stored, OLD);
          }
        }
        handles.forEach(ColumnFamilyHandle::close);
      }
    }
  }

  private static byte[] key(Records.Kind kind, long id) {
    return Records.key(1, kind, id);
  }
}
