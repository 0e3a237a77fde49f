package org.keelrow.keeper;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.keelrow.keeper.client.KeeperLog;
import org.keelrow.keeper.client.Restore;
import org.keelrow.keeper.disk.Limits;
import org.keelrow.keeper.disk.Vault;
import org.keelrow.keeper.history.RemoteHolders;
import org.keelrow.keeper.history.SegmentFiles;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.keeper.seal.RecordCipher;
import org.keelrow.keeper.wire.Download;
import org.keelrow.net.Endpoint;
import org.keelrow.net.ProcessConfig.Served;
import org.keelrow.net.Scrape;
import org.keelrow.net.Transport;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;
import org.opentest4j.MultipleFailuresError;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;

@Timeout(120)
@Execution(CONCURRENT)
class KeeperServerTest {
  @TempDir Path folder;
  private Keepers keepers;

  @BeforeEach
  void start() throws Exception {
    keepers = new Keepers(folder);
    keepers.begin(new MapCache());
  }

  @AfterEach
  void stop() throws IOException {
    keepers.close();
  }

  @Test
  void aRestartReadsOnlyWhatItsCacheLacks() throws Exception {
    MapCache old;
    MapCache latest = new MapCache();
    try (TestNode node = keepers.startNode(latest)) {
      node.save(20);
      old = latest.copy();
      node.save(20);
    }
    keepers.startNode(old).close();
    assertThat(old.records).isNotEmpty().isEqualTo(latest.records);
    assertThat(old.fullCopies).isZero();
  }

  @Test
  void aCacheOlderThanTheRetainedLogIsCopiedInFull() throws Exception {
    MapCache old;
    MapCache latest = new MapCache();
    try (TestNode node = keepers.startNode(latest)) {
      node.save(10);
      old = latest.copy();
      while (IntStream.of(keepers.all()).mapToObj(this::firstLogFile).anyMatch(Files::exists)) {
        node.save(20);
      }
    }
    keepers.startNode(old).close();
    assertThat(old.fullCopies).isEqualTo(1);
    assertThat(old.records).isEqualTo(latest.records);

    keepers.stopAll();
    keepers.wipe(1);
    keepers.startAll();
    keepers.awaitCurrent(1);
    keepers.stop(1);
    keepers.start(1);
    keepers.awaitAllCurrent();
    keepers.stop(0);
    keepers.assertRestores(latest);
  }

  @Test
  void threeKeepersSaveAndTwoDoNot() throws Exception {
    try (TestNode node = keepers.startNode(new MapCache())) {
      keepers.stop(0);
      node.save(10);

      keepers.stop(1);
      node.write(1);
      Keepers.await("two keepers are left", () -> node.log.keepersInStep() == 2);
      assertThat(node.unsaved()).isEqualTo(1);
      keepers.start(1);
      node.awaitSaved();
    }
  }

  @Test
  void oldDisksDoNotOutvoteTheOnlyKeeperThatHasASave() throws Exception {
    MapCache latest = new MapCache();
    List<Path> old;
    try (TestNode node = keepers.startNode(latest)) {
      node.save(10);
      old = keepers.stopAndBackUp();
      keepers.startAll();
      keepers.awaitAllCurrent();
      keepers.stop(2);
      node.save(50);
    }
    keepers.stopAll();
    keepers.rollBack(0, old.get(0));
    keepers.rollBack(3, old.get(3));
    keepers.start(0, 2, 3);
    Thread.sleep(3000); // Longer than a keeper waits for a slow one.
    assertThat(List.of(0, 2, 3)).noneMatch(keepers::isCurrent);

    keepers.start(1);
    keepers.awaitCurrent(0, 2, 3);
    keepers.stop(1);
    keepers.assertRestores(latest);
  }

  /** Of the other holders of a save, one may be the absent keeper and one a liar. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whileAnotherIsDownAnEmptyKeeperCopiesAndDoesNotVote(boolean nodeRuns) throws Exception {
    MapCache latest = new MapCache();
    try (TestNode node = keepers.startNode(latest)) {
      keepers.stop(2);
      node.save(500);
      keepers.stop(0);
      keepers.wipe(0);
      node.write(50);
      if (!nodeRuns) {
        node.log.close();
      }
      keepers.start(0);
      Keepers.await("it has copied", () -> !latest.end().isAfter(keepers.head(0)));
      Thread.sleep(3000); // Longer than a keeper waits for a slow one.
      assertThat(keepers.isCurrent(0)).isFalse();
      assertThat(node.unsaved()).isEqualTo(50);

      keepers.start(2);
      keepers.awaitAllCurrent();
      if (nodeRuns) {
        node.save(50);
      } else {
        keepers.startNode(latest).close();
      }
    }
    keepers.stop(1);
    keepers.assertRestores(latest);
  }

  @Test
  void keepersFindEachOtherInTheLogThoughTheirConfigsNameNone() throws Exception {
    MapCache latest = new MapCache();
    keepers.get(0).serve(List.of());
    try (TestNode node = keepers.startNode(latest)) {
      node.save(5);
    }
    keepers.serve(List.of());
    keepers.serve(List.of(new Served(keepers.node.fingerprint(), List.of())));
    keepers.awaitAllCurrent();
    assertThat(keepers.head(0)).isEqualTo(latest.end());
  }

  @Test
  void aKeeperThatServesANodeAgainCountsOnlyOnceItHasCaughtUp() throws Exception {
    MapCache latest = new MapCache();
    keepers.get(0).serve(List.of());
    try (TestNode node = keepers.startNode(latest)) {
      node.save(5);
    }
    keepers.stop(1, 2, 3);

    keepers.get(0).serve(keepers.served());

    assertThat(keepers.isCurrent(0)).isFalse();
    keepers.start(1, 2, 3);
    keepers.awaitAllCurrent();
    keepers.assertRestores(latest);
  }

  @Test
  void aKeeperThatStoppedInGoodOrderCountsAgainThoughItsNodeAndAnotherAreDown() throws Exception {
    MapCache latest = new MapCache();
    try (TestNode node = keepers.startNode(latest)) {
      keepers.stop(2);
      node.save(10);
      keepers.stop(0);
      node.write(1);
    }
    keepers.start(0);
    keepers.awaitCurrent(0);
    keepers.startNode(latest).close();
    keepers.assertRestores(latest);
  }

  @Test
  void aKeeperThatWasKilledCountsAgainThoughItsNodeAndAnotherAreDown() throws Exception {
    try (TestNode node = keepers.startNode(new MapCache())) {
      keepers.stop(2);
      node.save(10);
      keepers.stop(0);
      node.write(1);
    }
    keepers.start(0);
    Thread.sleep(3000); // Time for many probes.
    assertThat(keepers.isCurrent(0)).isTrue();
  }

  @Test
  void aKeeperWhoseDatabaseForgotItsTablesCopiesThemBeforeItCounts() throws Exception {
    MapCache latest = new MapCache();
    try (TestNode node = keepers.startNode(latest)) {
      node.save(20);
      Position saved = latest.end();
      Keepers.await("keeper 0 has it all", () -> keepers.committed(0).equals(saved));
    }
    keepers.stop(0);
    keepers.start(0); // A start moves its log into tables.
    keepers.stop(0);
    Path records = keepers.data(0).resolve("records");
    Path manifest = records.resolve(Files.readString(records.resolve("CURRENT")).strip());
    try (FileChannel file = FileChannel.open(manifest, StandardOpenOption.WRITE)) {
      file.truncate(file.size() - 100);
    }
    RecordCipher cipher = new LogKey(keepers.node).cipher();
    List<byte[]> keys =
        latest.records.keySet().stream()
            .map(key -> cipher.seal(new Write(key.bytes(), null)).key())
            .toList();
    keepers.start(0);
    KeeperServer server = keepers.get(0);
    // Both are read in one step of its loop, so no copy can come in between.
    Keepers.await(
        "keeper 0 counts",
        () ->
            server
                .loop()
                .call(() -> countsWith(server, keys))
                .map(held -> assertThat(held).as("records as it counts").isEqualTo(keys.size()))
                .isPresent());

    MapCache copied = new MapCache();
    Keepers.await("its own copy is whole", () -> copiesFrom(0, copied));
    assertThat(copied.records).isEqualTo(latest.records);
  }

  @Test
  void aKeeperThatFindsTheTablesItLeftNeedsNoCheckBeforeItCounts() throws Exception {
    MapCache latest = new MapCache();
    try (TestNode node = keepers.startNode(latest)) {
      node.save(20);
      Position saved = latest.end();
      Keepers.await("keeper 0 has it all", () -> keepers.committed(0).equals(saved));
    }
    keepers.stop(0);
    keepers.start(0); // A start moves its log into tables.
    Keepers.await(
        "it has compared them", () -> keepers.get(0).isCurrent(keepers.node.fingerprint()));
    keepers.stop(0);
    assertThat(conditionAtAStart()).isEqualTo(Replica.Condition.SOUND);

    // Another program deletes a record, which makes a table at the next start.
    Path records = keepers.data(0).resolve("records");
    try (Options options = new Options()) {
      List<ColumnFamilyHandle> handles = new ArrayList<>();
      var families =
          RocksDB.listColumnFamilies(options, records.toString()).stream()
              .map(ColumnFamilyDescriptor::new)
              .toList();
      try (RocksDB db = RocksDB.open(records.toString(), families, handles)) {
        db.delete(handles.get(1), new byte[] {1});
        handles.forEach(ColumnFamilyHandle::close);
      }
    }
    assertThat(conditionAtAStart()).isEqualTo(Replica.Condition.UNCHECKED);
    assertThat(conditionAtAStart())
        .as("until it is checked")
        .isEqualTo(Replica.Condition.UNCHECKED);
  }

  private Replica.Condition conditionAtAStart() throws IOException {
    try (Vault vault = new Vault(keepers.data(0), Limits.DEFAULT)) {
      return vault.replica(keepers.node.fingerprint()).condition();
    }
  }

  /** How many of the keys it has, once it counts. */
  private Optional<Long> countsWith(KeeperServer server, List<byte[]> keys) {
    return requireNonNull(server.peers().log(keepers.node.fingerprint())).isCurrent()
        ? Optional.of(keys.stream().filter(key -> !server.vault().values(key).isEmpty()).count())
        : Optional.empty();
  }

  private boolean copiesFrom(int keeper, MapCache into) {
    Endpoint source = keepers.endpoints().get(keeper);
    try (Transport transport = new Transport(keepers.node, null, 1);
        Download download = new Download(transport, source, keepers.node.fingerprint())) {
      Restore restore = new Restore(new LogKey(keepers.node), into);
      return catchThrowable(() -> restore.from(download, keepers.committed(keeper))) == null;
    }
  }

  /** The node signs those entries before any of them is saved. */
  @Test
  void aKeeperCatchesUpThroughFortyMegabytesThatWaitedForAQuorum(@TempDir Path other)
      throws Exception {
    try (Keepers roomy = new Keepers(other, new Limits(16 << 20, 8, 1 << 20))) {
      MapCache disk = new MapCache();
      try (TestNode node = roomy.startNode(disk)) {
        roomy.awaitAllCurrent();
        roomy.stop(2, 3);
        for (int note = 0; note < 5; note++) {
          node.append(List.of(new Write(Records.key(1, Records.Kind.NOTE, 1), new byte[8 << 20])));
        }
        roomy.start(2);
        node.awaitSaved();
      }
      roomy.start(3);
      roomy.awaitCurrent(3);
      assertThat(roomy.head(3)).isEqualTo(disk.end());
    }
  }

  @Test
  void aNodeRestartsWhileAKeeperIsDown() throws Exception {
    MapCache latest = new MapCache();
    try (TestNode node = keepers.startNode(latest)) {
      node.save(10);
      keepers.stop(2);
    }
    keepers.assertRestores(latest);
  }

  @Test
  void aNodeOverItsQuotaIsToldAndOneFarOverItIsRefusedWhileOthersGoOn() throws Exception {
    byte[] large = new byte[2_000_000];
    new Random(1).nextBytes(large);
    try (TestNode node = keepers.startNode(new MapCache());
        TestNode other = keepers.startNode(keepers.otherNode, new MapCache())) {
      for (int note = 0; note < 2; note++) {
        node.append(List.of(new Write(Records.key(1, Records.Kind.NOTE, note), large)));
        node.awaitSaved();
      }
      keepers.setQuotaMb(3);
      Keepers.await("the node is told", node.log::isOverQuota);
      node.save(1);

      keepers.setQuotaMb(1);
      Keepers.await("all refuse", () -> node.log.keepersInStep() == 0);
      node.write(1);
      other.save(5);
      assertThat(node.unsaved()).isEqualTo(1);
      Scrape scrape = new Scrape();
      keepers.get(0).report(scrape);
      assertThat(scrape.text())
          .contains(
              "keelrow_keeper_node_refused{node=\"%s\"} 1.0"
                  .formatted(keepers.node.fingerprint().brief()));

      keepers.setQuotaMb(100);
      node.awaitSaved();
      keepers.assertRestores(node.cache);
    }
  }

  @Test
  void aNodeIsWarnedEarlyAndStillSavesWhenItsHistoryHasOutgrownItsQuota() throws Exception {
    try (TestNode node = keepers.startNode(new MapCache());
        Transport transport = new Transport(keepers.node, null, 1);
        var holders = new RemoteHolders(transport, new LogKey(keepers.node), keepers.endpoints())) {
      byte[] segment = new byte[5_000_000];
      assertThat(
              holders
                  .and(new SegmentFiles(folder.resolve("own")))
                  .spread(1, segment, node.log.keepers()))
          .isTrue();
      keepers.setQuotaMb(6);
      Keepers.await("the node is warned", node.log::isNearQuota);
      assertThat(node.log.isOverQuota()).isFalse();

      keepers.setQuotaMb(2);
      Keepers.await("the node is told", node.log::isOverQuota);
      node.save(5);
    }
  }

  @Test
  void anIdleNodeIsToldHowMuchRoomItHasLeft() throws Exception {
    try (TestNode node = keepers.startNode(new MapCache())) {
      keepers.setQuotaMb(3);
      Keepers.await("the node is told", () -> node.log.room() <= 3_000_000);
      assertThat(node.log.room()).isGreaterThan(2_000_000);
    }
    assertThat(Quotas.room(50, null, 50)).isEqualTo(30);
    assertThat(Quotas.room(4_000_000, 3, 100_000_000)).isZero();
  }

  @Test
  void withNoQuotaANodeIsToldAtFourFifthsOfTheDiskAndRefusedBeforeItIsFull() {
    assertThat(Quotas.judge(79_000_000, null, 21_000_000)).isNull();
    assertThat(Quotas.judge(81_000_000, null, 19_000_000))
        .isEqualTo(
            new Quotas.Excess(
                false,
                "its records take 81 MB and only 19 MB are free, so it should open nothing"));
    assertThat(Quotas.judge(96_000_000, null, 4_000_000)).returns(true, Quotas.Excess::refused);
  }

  @Test
  void anOlderCopyIsFencedAndToldSo() throws Exception {
    try (TestNode older = keepers.startNode(new MapCache())) {
      older.save(10);
      try (TestNode newer = keepers.startNode(new MapCache())) {
        assertThat(newer.cache.records).isEqualTo(older.cache.records);
        older.write(1);
        Keepers.await("the older copy is told", () -> older.fenced);
        assertThat(older.unsaved()).isEqualTo(1);
        newer.save(10);
        keepers.assertRestores(newer.cache);
      }
    }
  }

  @ParameterizedTest(name = "the next follows at once: {0}")
  @ValueSource(booleans = {true, false})
  void everyKeeperIsReplacedWhileTheNodeRuns(boolean atOnce) throws Exception {
    MapCache latest = new MapCache();
    try (TestNode node = new TestNode(keepers.node, keepers::endpoints, latest)) {
      for (int keeper = 0; keeper < 4; keeper++) {
        node.write(100);
        keepers.replace(keeper);

        node.save(100);
        node.awaitKeepers(keepers.endpoints());
        Keepers.await("all are in step", () -> node.log.keepersInStep() == 4);
        if (atOnce) {
          continue;
        }

        // With another keeper away, only the new one can be the third to hold a save.
        int other = (keeper + 1) % 4;
        keepers.awaitCurrent(keeper);
        keepers.stop(other);
        node.save(100);
        keepers.start(other);
        keepers.awaitCurrent(other);
      }
    }
    keepers.assertRestores(latest);
  }

  @Test
  void aNodeCannotReadAnotherNodesRecords() throws Exception {
    try (TestNode node = keepers.startNode(new MapCache());
        TestNode other = keepers.startNode(keepers.otherNode, new MapCache());
        Transport transport = new Transport(keepers.otherNode, null, 1);
        Download download =
            new Download(transport, keepers.endpoints().getFirst(), keepers.node.fingerprint())) {
      node.save(5);
      other.save(1);
      assertThatThrownBy(() -> download.fetch(List.of())).isInstanceOf(IOException.class);
      keepers.assertRestores(node.cache);
    }
  }

  @Test
  void theLargestBatchIsSavedAndALargerOneIsRefused() throws Exception {
    byte[] key = Records.key(1, Records.Kind.NOTE, 1);
    try (TestNode node = keepers.startNode(new MapCache())) {
      List<Write> tooLarge = List.of(new Write(key, new byte[KeeperLog.MAX_BATCH_BYTES]));
      assertThatThrownBy(() -> node.log.append(tooLarge)).hasMessageContaining("over the limit");
      node.append(List.of(new Write(key, new byte[KeeperLog.MAX_BATCH_BYTES - key.length - 6])));
      node.awaitSaved();
      keepers.assertRestores(node.cache);
    }
  }

  @Test
  @ExpectedToFail(
      value = "limit-7: no bounded disk can take every later save",
      withExceptions = MultipleFailuresError.class)
  void aNodeThatIgnoredItsQuotaCanStillSaveInOrderToLeave() {
    long free = 1_000_000_000;
    assertThat(Quotas.judge(4_000_000, 5_000_000, 5, free)).returns(false, Quotas.Excess::refused);
    Quotas.Excess full = requireNonNull(Quotas.judge(6_000_000, 5_000_000, 5, free));
    assertAll(() -> assertThat(full.refused()).as(full.reason()).isFalse());
  }

  private Path firstLogFile(int keeper) {
    return keepers.data(keeper).resolve("log/0000000001.log");
  }
}
