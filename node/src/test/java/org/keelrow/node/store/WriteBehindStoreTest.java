package org.keelrow.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.keeper.seal.Digested;
import org.keelrow.keeper.seal.StateDigest.Member;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;

class WriteBehindStoreTest {
  private static final HexFormat HEX = HexFormat.of();

  @TempDir Path folder;
  private final Random random = new Random(1);
  private final NavigableMap<String, String> model = new TreeMap<>();

  private byte[] anyKey() {
    Records.Kind kind = random.nextBoolean() ? Records.Kind.LEASE : Records.Kind.CONTRACT;
    // An id as long as an address lets a record be kept on the heap.
    byte[] id = new byte[random.nextBoolean() ? 1 : 32];
    Arrays.fill(id, (byte) (random.nextInt(16) * 17));
    return Records.key(254 + random.nextInt(3), kind, id);
  }

  private Write anyWrite() {
    byte[] key = anyKey();
    if (random.nextInt(3) == 0) {
      model.remove(HEX.formatHex(key));
      return new Write(key, null);
    }
    byte[] value = {(byte) random.nextInt()};
    model.put(HEX.formatHex(key), HEX.formatHex(value));
    return new Write(key, value);
  }

  private static Digested digested(Write write) {
    return new Digested(
        write, write.value() == null ? null : new Member(Hash.of(write.value()), 60));
  }

  private void assertScanMatches(Store store, byte[] prefix, byte[] from, int limit) {
    List<String> seen = new ArrayList<>();
    store.scan(
        prefix,
        from,
        (key, value) -> {
          seen.add(HEX.formatHex(key) + "=" + HEX.formatHex(value));
          return seen.size() < limit;
        });
    assertThat(seen)
        .isEqualTo(
            model.tailMap(HEX.formatHex(from)).entrySet().stream()
                .filter(entry -> entry.getKey().startsWith(HEX.formatHex(prefix)))
                .limit(limit)
                .map(Object::toString)
                .toList());
  }

  @Test
  void aLeaseIsReadFromTheDiskOnce() throws Exception {
    byte[] key = Records.key(7, Records.Kind.LEASE, new byte[32]);
    try (RocksCache disk = new RocksCache(folder);
        WriteBehindStore store = new WriteBehindStore(disk, Duration.ofHours(1), 1 << 20)) {
      disk.apply(List.of(new Write(key, new byte[] {1})), null);
      assertThat(store.get(key)).containsExactly(1);
      disk.apply(List.of(new Write(key, new byte[] {2})), null);
      store.put(List.of(), List.of(), new byte[1]);
      assertThat(store.get(key)).as("as the restore left it").containsExactly(2);

      disk.clear();
      assertThat(store.get(key)).containsExactly(2);
    }
  }

  @Test
  void readsAgreeWithAPlainMapWhileWritesMoveToTheDiskAndAfterARestart() throws Exception {
    try (RocksCache disk = new RocksCache(folder);
        WriteBehindStore store = new WriteBehindStore(disk, Duration.ofMillis(1), 1 << 20)) {
      for (int step = 0; step < 5000; step++) {
        store.put(
            List.of(digested(anyWrite()), digested(anyWrite())),
            List.of(),
            new byte[] {(byte) step});
        byte[] key = anyKey();
        byte[] value = store.get(key);
        assertThat(value == null ? null : HEX.formatHex(value))
            .isEqualTo(model.get(HEX.formatHex(key)));
        assertThat(store.stored().memberOf(key))
            .isEqualTo(digested(new Write(key, value)).member());
        byte[] prefix = Arrays.copyOf(key, random.nextInt(6));
        assertScanMatches(store, prefix, anyKey(), 1 + random.nextInt(20));
      }
    }
    try (RocksCache disk = new RocksCache(folder)) {
      assertThat(disk.watermark()).containsExactly((byte) 4999);
      assertThat(model).isNotEmpty();
      assertScanMatches(disk, new byte[0], new byte[0], Integer.MAX_VALUE);

      disk.clear();
      model.clear();
      assertThat(disk.watermark()).isNull();
      assertScanMatches(disk, new byte[0], new byte[0], Integer.MAX_VALUE);
    }
  }
}
