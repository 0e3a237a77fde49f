package org.keelrow.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.net.PlainFiles;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Releases take turns on a folder, and each record of its manifest and its logs is then damaged, as
 * is each small file. Save number n adds record n, so a state that was saved has the first few.
 */
class DamagedCacheTest {
  /** A checksum of 4 bytes, a length of 2 and a type. */
  private static final int HEADER = 7;

  @TempDir Path folder;
  private byte saves;

  @ParameterizedTest
  @ValueSource(strings = {"now now now", "0.8 now", "0.8 0.9", "now 0.8 0.9", "0.9 now 0.9 now"})
  void aStartRefusesItsRecordsOrHasAStateThatWasSaved(String runs) throws Exception {
    Path records = folder.resolve("records");
    for (String release : runs.split(" ", -1)) {
      run(release, records);
    }
    assertThat(startOnACopy(records, "CURRENT", Files.readAllBytes(records.resolve("CURRENT"))))
        .hasSize(saves);

    int manifestsThatLostSaves = 0;
    for (Path file : files(records)) {
      String name = file.getFileName().toString();
      for (var damage : damaged(name, Files.readAllBytes(file)).entrySet()) {
        List<Integer> found = startOnACopy(records, name, damage.getValue());
        assertThat(found).as("%s, %s", name, damage.getKey()).isEqualTo(first(found.size()));
        manifestsThatLostSaves += name.startsWith("MANIFEST") && found.size() < saves ? 1 : 0;
      }
    }
    assertThat(manifestsThatLostSaves).isPositive();
  }

  private void run(String release, Path records) throws RocksDBException {
    if (release.equals("now")) {
      try (RocksCache cache = new RocksCache(records)) {
        assertThat(cache.watermark() == null || cache.passes(DamagedCacheTest::matches)).isTrue();
        cache.apply(List.of(new Write(new byte[] {saves}, new byte[1])), new byte[] {++saves});
      }
      return;
    }
    try (Options options =
            CacheOptions.stoppingAtAGap().setCreateIfMissing(true).setDisableAutoCompactions(true);
        RocksDB db = RocksDB.open(options, records.toString())) {
      if (release.equals("0.9")) { // It compares the records, and anchors in its first log file.
        db.deleteRange(new byte[] {(byte) 0x80, 'l'}, new byte[] {(byte) 0x80, 'm'});
        db.put(new byte[] {(byte) 0x80, 'l', 0, 0, 0, 0, 0, 0, saves, 0}, new byte[0]);
        db.put(new byte[] {(byte) 0x80, 'a'}, new byte[0]);
      }
      db.put(new byte[] {saves}, new byte[1]);
      db.put(RocksCache.WATERMARK_KEY, new byte[] {++saves});
    }
  }

  /** Gives the records that a node would go on from. */
  private List<Integer> startOnACopy(Path records, String name, byte[] content) throws IOException {
    Path data = folder.resolve("copy");
    Path copy = Files.createDirectories(data.resolve("records"));
    for (Path file : files(records)) {
      Files.copy(file, copy.resolve(file.getFileName()));
    }
    Files.write(copy.resolve(name), content);
    try (RocksCache cache = new RocksCache(copy)) {
      if (!(cache.watermark() instanceof byte[] watermark)
          || !cache.passes(DamagedCacheTest::matches)) {
        return List.of();
      }
      assertThat(recordsIn(cache)).as(name).hasSize(watermark[0]);
      return recordsIn(cache);
    } finally {
      PlainFiles.deleteTree(data);
    }
  }

  private static Map<String, byte[]> damaged(String name, byte[] whole) {
    Map<String, byte[]> all = new LinkedHashMap<>();
    if (name.startsWith("MANIFEST") || name.endsWith(".log")) {
      for (int at = 0; at < whole.length; ) {
        all.put("a bit of the length at " + at, flipped(whole, at + 5));
        all.put("cut at " + at, Arrays.copyOf(whole, at));
        at += HEADER + (whole[at + 4] & 0xFF) + 256 * (whole[at + 5] & 0xFF);
      }
    } else if (name.equals("CURRENT") || name.equals("IDENTITY")) {
      all.put("a bit", flipped(whole, whole.length - 2));
      all.put("emptied", new byte[0]);
    }
    return all;
  }

  private static byte[] flipped(byte[] whole, int at) {
    byte[] damaged = whole.clone();
    damaged[at] ^= 4;
    return damaged;
  }

  private static boolean matches(Store store, byte[] watermark) {
    return recordsIn(store).equals(first(watermark[0]));
  }

  private static List<Integer> first(int count) {
    return IntStream.range(0, count).boxed().toList();
  }

  private static List<Integer> recordsIn(Store store) {
    List<Integer> found = new ArrayList<>();
    store.scan(new byte[0], new byte[0], (key, _) -> found.add((int) key[0]));
    return found;
  }

  private static List<Path> files(Path records) throws IOException {
    try (Stream<Path> files = Files.list(records)) {
      return files.toList();
    }
  }
}
