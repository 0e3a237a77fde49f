package org.keelrow.node.store;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.keeper.damage.Damage;
import org.keelrow.protocol.store.Write;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

class RocksCacheTest {
  private static final byte[] KEPT = {0, 1};
  private static final byte[] LOST = {0, 2};
  private static final byte[] LATER = {0, 3};

  @TempDir Path running;
  @TempDir Path afterPowerCut;

  @Test
  void whatIsSetAsideStaysOnTheDiskAndTheEpochIsNotForgotten() throws Exception {
    Path records = running.resolve("records");
    try (RocksCache cache = new RocksCache(records)) {
      cache.noteEpoch(7);
      assertThat(RocksCache.watermarkIn(records)).isNull();
      cache.apply(List.of(new Write(KEPT, KEPT)), LATER);
      assertThat(RocksCache.watermarkIn(records)).isNotNull();
      cache.setAside(null);
      assertThat(cache.get(KEPT)).isNull();
      assertThat(cache.watermark()).isNull();
      assertThat(cache.lastEpoch()).isEqualTo(7);
    }
    try (var sets = Files.list(running.resolve("replaced"));
        RocksCache aside = new RocksCache(sets.findFirst().orElseThrow().resolve("records"))) {
      assertThat(aside.get(KEPT)).isEqualTo(KEPT);
    }
  }

  @Test
  void theRecordsThatANodeLastRanOnOutlastALargerSetAndAnyThatItNeverRanOn() throws Exception {
    try (RocksCache cache = new RocksCache(running.resolve("records"))) {
      for (String run : List.of("stale", "last", "none", "none", "none")) {
        if (!run.equals("none")) {
          cache.noteAdopted();
        }
        Files.write(running.resolve("records/" + run), new byte[run.equals("stale") ? 1 << 20 : 0]);
        Thread.sleep(20); // A set is named after the time of its damage.
        cache.setAside("a flipped bit");
      }
      assertThat(cache.damage().aside().sets())
          .hasSize(3)
          .anyMatch(set -> Files.exists(set.resolve("records/last")));
    }
  }

  @Test
  void theLastSaveOutlastsTheRecordsAndIsNotBelievedOnceItIsDamaged() throws Exception {
    Path records = running.resolve("records");
    try (RocksCache cache = new RocksCache(records)) {
      assertThat(cache.lastSave()).isNull();
      cache.noteLastSave(new byte[] {1, 2});
      cache.noteLastSave(new byte[] {1, 3});
      cache.setAside("a flipped bit");
    }
    try (RocksCache cache = new RocksCache(records)) {
      assertThat(cache.lastSave()).containsExactly(1, 3);
      byte[] stored = Files.readAllBytes(running.resolve("last-save"));
      stored[stored.length - 1] ^= 4;
      Files.write(running.resolve("last-save"), stored);
      assertThat(cache.lastSave()).isNull();
    }
  }

  @Test
  void keepsNothingThatFollowsALostWrite() throws Exception {
    try (Options options = CacheOptions.stoppingAtAGap().setCreateIfMissing(true);
        FlushOptions switchLog =
            new FlushOptions().setWaitForFlush(false).setAllowWriteStall(true);
        RocksDB db = RocksDB.open(options.setMaxWriteBufferNumber(3), running.toString())) {
      db.put(KEPT, KEPT);
      Path older = logs().getFirst();
      long onDisk = Files.size(older);
      db.put(LOST, LOST);
      db.pauseBackgroundWork();
      db.flush(switchLog);
      db.put(LATER, LATER);
      db.put(RocksCache.WATERMARK_KEY, LATER);
      copyFiles(running, afterPowerCut);
      db.continueBackgroundWork();
      try (FileChannel log = FileChannel.open(afterPowerCut.resolve(older.getFileName()), WRITE)) {
        log.truncate(onDisk);
      }
    }

    assertThat(RocksCache.watermarkIn(afterPowerCut)).isNull();
    try (RocksCache cache = new RocksCache(afterPowerCut)) {
      assertThat(cache.get(KEPT)).isEqualTo(KEPT);
      assertThat(cache.get(LOST)).isNull();
      assertThat(cache.get(LATER)).isNull();
    }
  }

  @Test
  @Timeout(120)
  void theWatermarkOfACacheInUseCanBeReadWithoutChangingItsFiles() throws Exception {
    try (RocksCache cache = new RocksCache(running)) {
      cache.apply(List.of(), KEPT);
      while (logs().size() > 1) {
        Thread.sleep(10); // The first log is retired on a thread of RocksDB's.
      }
      List<Path> before = files(running);

      assertThat(RocksCache.watermarkInUse(running)).isEqualTo(KEPT);

      assertThat(files(running)).containsExactlyInAnyOrderElementsOf(before);
      cache.apply(List.of(), LATER);
      assertThat(RocksCache.watermarkInUse(running)).isEqualTo(LATER);
    }
  }

  @Test
  void opensWithNoLogAtAll() throws IOException {
    try (RocksCache cache = new RocksCache(running)) {
      cache.apply(List.of(new Write(LOST, LOST)), LOST);
    }
    for (Path log : logs()) {
      Files.delete(log);
    }

    try (RocksCache cache = new RocksCache(running)) {
      assertThat(cache.watermark()).isNull();
      assertThat(cache.get(LOST)).isNull();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"CURRENT", "MANIFEST-*", "*.sst"})
  void aCacheThatCannotBeOpenedIsSetAsideAndStartsEmpty(String glob) throws IOException {
    Path records = running.resolve("records");
    for (int start = 0; start < 2; start++) { // The second moves the log into a table.
      try (RocksCache cache = new RocksCache(records)) {
        cache.apply(List.of(new Write(LOST, LOST)), LOST);
      }
    }
    try (var files = Files.newDirectoryStream(records, glob)) {
      for (Path file : files) {
        byte[] bytes = Files.readAllBytes(file);
        bytes[glob.endsWith("sst") ? bytes.length - 1 : 12] ^= 1; // A table is opened from its end.
        Files.write(file, bytes);
      }
    }

    try (RocksCache cache = new RocksCache(records)) {
      assertThat(cache.watermark()).isNull();
      assertThat(cache.get(LOST)).isNull();
    }
    assertThat(running.resolve("damaged")).isDirectoryRecursivelyContaining("glob:**.sst");
  }

  @Test
  void aStartThatHasLostNothingComparesItsRecordsOnlyLater() throws Exception {
    var compared = new CompletableFuture<List<byte[]>>();
    try (RocksCache cache = new RocksCache(startedThrice())) {
      assertThat(
              cache.passes(
                  (store, _) -> {
                    List<byte[]> keys = new ArrayList<>();
                    store.scan(new byte[0], new byte[0], (key, _) -> keys.add(key));
                    compared.complete(keys);
                    return false;
                  }))
          .isTrue();
      assertThat(compared.get(1, TimeUnit.MINUTES)).hasSize(3);
    }
    assertThat(new Damage(running).isNoted()).isTrue();
  }

  @Test
  void aBackupThatIsRestoredDuringThatComparisonKeepsItsTables() throws Exception {
    Path records = startedThrice();
    Path backup = Files.createDirectory(running.resolve("backup"));
    copyFiles(records, backup);
    var comparing = new CompletableFuture<Boolean>();
    var restored = new CompletableFuture<Boolean>();
    try (RocksCache cache = new RocksCache(records)) {
      cache.guardFiles(true);
      cache.passes((_, _) -> comparing.complete(true) && restored.join());
      try {
        comparing.get(1, TimeUnit.MINUTES);
        for (Path file : files(records)) {
          Files.delete(file);
        }
        copyFiles(backup, records);
      } finally {
        restored.complete(true);
      }
    }
    Thread.sleep(2000); // RocksDB would merge on a thread of its own, in a few milliseconds.

    assertThat(records.toFile().list()).containsExactlyInAnyOrder(backup.toFile().list());
    assertThat(RocksCache.watermarkIn(records)).isEqualTo(KEPT);
  }

  @Test
  @Timeout(60)
  void noTableIsMergedAwayAtANodeThatOnlyWaits() throws Exception {
    Path records = running.resolve("records");
    for (int start = 0; start < 6; start++) {
      try (RocksCache cache = new RocksCache(records)) {
        cache.noteEpoch(start);
      }
    }
    try (RocksCache cache = new RocksCache(records)) {
      Thread.sleep(500); // RocksDB would merge on a thread of its own, in a few milliseconds.
      assertThat(tables(records)).isGreaterThan(8);

      cache.apply(List.of(new Write(KEPT, KEPT)), KEPT);
      while (tables(records) > 8) {
        Thread.sleep(20);
      }
    }
  }

  private static long tables(Path records) throws IOException {
    return files(records).stream().filter(file -> file.toString().endsWith(".sst")).count();
  }

  @Test
  void aManifestThatIsDamagedWhileItIsOpenIsMendedAtTheClose() throws IOException {
    Path records = startedThrice();
    try (RocksCache cache = new RocksCache(records)) {
      cache.apply(List.of(), LATER);
      Path manifest = records.resolve(Files.readString(records.resolve("CURRENT")).strip());
      byte[] bytes = Files.readAllBytes(manifest);
      bytes[5] ^= 4;
      Files.write(manifest, bytes);
    }

    assertThat(RocksCache.watermarkIn(records)).isEqualTo(LATER);
  }

  @Test
  void aComparisonThatWasPutOffCanBeAskedForAtOnce() {
    try (RocksCache cache = new RocksCache(startedThrice())) {
      cache.passes((_, _) -> false);

      assertThatThrownBy(cache::requireWhole).hasMessageContaining("not those that it saved");
      assertThat(cache.damage().isNoted()).isTrue();
    }
  }

  @Test
  void oneThatHasLostATableComparesThemAtOnceUntilTheyPass() throws Exception {
    Path records = startedThrice();
    // As in 0.9.0, the later write is in a log file that outlasts the table before it.
    try (Options options = CacheOptions.stoppingAtAGap().setDisableAutoCompactions(true);
        RocksDB db = RocksDB.open(options, records.toString());
        WriteOptions unsynced = new WriteOptions();
        WriteBatch batch = new WriteBatch()) {
      batch.put(RocksCache.WATERMARK_KEY, LATER);
      new WriteChain(db).write(unsynced, batch);
    }
    Path manifest = records.resolve(Files.readString(records.resolve("CURRENT")).strip());
    try (FileChannel file = FileChannel.open(manifest, StandardOpenOption.WRITE)) {
      file.truncate(file.size() - 100);
    }

    for (boolean passes : List.of(false, false, true)) {
      try (RocksCache cache = new RocksCache(records)) {
        assertThat(cache.get(new byte[] {2})).isNull();
        assertThat(cache.watermark()).isEqualTo(LATER);
        assertThat(cache.passes((_, _) -> passes)).isEqualTo(passes);
        cache.apply(List.of(), LATER);
      }
    }
    try (RocksCache cache = new RocksCache(records)) {
      assertThat(cache.passes((_, _) -> false)).isTrue();
    }
  }

  /** Each start moves the log before it into a table. */
  private Path startedThrice() {
    Path records = running.resolve("records");
    for (byte start = 0; start < 3; start++) {
      try (RocksCache cache = new RocksCache(records)) {
        cache.apply(List.of(new Write(new byte[] {start}, KEPT)), KEPT);
      }
    }
    return records;
  }

  @Test
  void aCacheThatIsInUseIsNotTakenForDamaged() {
    Path records = running.resolve("records");
    try (RocksCache first = new RocksCache(records)) {
      assertThatThrownBy(() -> new RocksCache(records)).hasMessageContaining("cannot open");
      assertThat(first.damage().problem()).isNull();
    }
  }

  private List<Path> logs() throws IOException {
    return files(running).stream().filter(file -> file.toString().endsWith(".log")).toList();
  }

  /** Leaves out those that RocksDB is deleting bit by bit, which may go at any moment. */
  private static List<Path> files(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> !file.toString().endsWith(".trash")).toList();
    }
  }

  private static void copyFiles(Path from, Path to) throws IOException {
    for (Path file : files(from)) {
      Files.copy(file, to.resolve(file.getFileName()));
    }
  }
}
