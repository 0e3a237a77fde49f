package org.keelrow.keeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.keelrow.keeper.client.KeeperLog;
import org.keelrow.keeper.client.Restore;
import org.keelrow.keeper.disk.Vault;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.seal.RecordCipher;
import org.keelrow.keeper.wire.Download;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Scrape;
import org.keelrow.net.Transport;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

@Timeout(120)
class KeeperServerTest {
  @TempDir Path folder;
  private Keepers keepers;

  @BeforeEach
  void start() throws Exception {
    keepers = new Keepers(folder);
    keepers.awaitCounting(0, 1, 2);
  }

  @AfterEach
  void stop() throws IOException {
    keepers.close();
  }

  @Test
  void aRestartReadsOnlyWhatItsCacheLacks() throws Exception {
    MapCache old;
    MapCache latest = new MapCache();
    try (TestNode node = node(latest)) {
      node.save(20);
      old = latest.copy();
      node.save(20);
    }
    node(old).close();
    assertThat(old.records).isNotEmpty().isEqualTo(latest.records);
    assertThat(old.fullCopies).isZero();
  }

  @Test
  void aCacheOlderThanTheRetainedLogIsCopiedInFull() throws Exception {
    MapCache old;
    MapCache latest = new MapCache();
    try (TestNode node = node(latest)) {
      node.save(10);
      old = latest.copy();
      while (Files.exists(firstLogFile(0))
          || Files.exists(firstLogFile(1))
          || Files.exists(firstLogFile(2))) {
        node.save(20);
      }
    }
    node(old).close();
    assertThat(old.fullCopies).isEqualTo(1);
    assertThat(old.records).isEqualTo(latest.records);

    keepers.stop(0, 1, 2);
    keepers.wipe(1);
    keepers.start(0, 1, 2);
    keepers.awaitCounting(1);
    keepers.stop(1);
    keepers.start(1);
    keepers.awaitCounting(0, 1, 2);
    keepers.stop(0);
    assertRestores(latest);
  }

  @Test
  void twoKeepersSaveAndOneDoesNot() throws Exception {
    try (TestNode node = node(new MapCache())) {
      keepers.stop(0);
      node.save(10);
      keepers.awaitPledged(1);

      keepers.kill(1);
      node.write(1);
      Keepers.await("one keeper is left", () -> node.log.keepersInStep() == 1);
      assertThat(node.unsaved()).isEqualTo(1);
      keepers.start(1);
      node.awaitSaved();
    }
  }

  @Test
  void anOldDiskDoesNotOutvoteTheOnlyKeeperThatHasASave() throws Exception {
    MapCache latest = new MapCache();
    Path backup;
    try (TestNode node = node(latest)) {
      node.save(10);
      keepers.stop(0);
      backup = keepers.backUp(0);
      keepers.start(0);
      keepers.awaitCounting(0);
      keepers.stop(2);
      node.save(50);
    }
    keepers.stop(0, 1);
    keepers.rollBack(0, backup);
    keepers.start(0, 2);
    Thread.sleep(1500); // Time for many probes, and for a pledge.
    assertThat(keepers.counts(0) || keepers.counts(2)).isFalse();

    keepers.start(1);
    keepers.awaitCounting(0, 2);
    keepers.stop(1);
    assertRestores(latest);
  }

  @Test
  void anEmptyKeeperCatchesUpWhileItsNodeWritesAndTheThirdIsDown() throws Exception {
    MapCache latest = new MapCache();
    try (TestNode node = node(latest)) {
      node.save(500);
      keepers.stop(2);
      keepers.awaitPledged(0);
      keepers.kill(0);
      keepers.wipe(0);
      node.write(50);
      keepers.start(0);
      node.save(50);
    }
    keepers.start(2);
    keepers.awaitCounting(2);
    keepers.stop(1);
    assertRestores(latest);
  }

  @Test
  void aKeeperRestartsEmptyWhileItsNodeAndTheThirdAreDown() throws Exception {
    MapCache latest = new MapCache();
    try (TestNode node = node(latest)) {
      keepers.stop(2);
      node.save(50);
    }
    keepers.awaitCovered(0);
    keepers.stop(0);
    keepers.wipe(0);
    keepers.start(0);
    keepers.awaitCounting(0);
    assertRestores(latest);
  }

  @Test
  void aKeeperThatServesANodeAgainCountsOnlyOnceItHasCaughtUp() throws Exception {
    MapCache latest = new MapCache();
    keepers.get(0).serve(List.of());
    try (TestNode node = node(latest)) {
      node.save(5);
    }
    keepers.stop(1, 2);

    keepers.get(0).serve(keepers.served());

    assertThat(keepers.counts(0)).isFalse();
    keepers.start(1, 2);
    keepers.awaitCounting(0, 1, 2);
    assertRestores(latest);
  }

  @Test
  void aKeeperThatStoppedInGoodOrderCountsAgainThoughItsNodeAndTheThirdAreDown() throws Exception {
    MapCache latest = new MapCache();
    try (TestNode node = node(latest)) {
      keepers.stop(2);
      node.save(10);
      keepers.awaitPledged(0, 1);
      keepers.stop(0);
      node.write(1);
    }
    keepers.start(0);
    keepers.awaitCounting(0);
    node(latest).close();
    assertRestores(latest);
  }

  @Test
  @ExpectedToFail("known-9: a killed keeper counts again only on its node's word or both peers'")
  void aKeeperThatWasKilledCountsAgainThoughItsNodeAndTheThirdAreDown() throws Exception {
    try (TestNode node = node(new MapCache())) {
      keepers.stop(2);
      node.save(10);
      keepers.awaitPledged(0, 1);
      keepers.kill(0);
      node.write(1);
    }
    keepers.start(0);
    Thread.sleep(3000); // Time for many probes, and for an idle pledge.
    assertThat(keepers.counts(0)).isTrue();
  }

  @Test
  void aKeeperWhoseDatabaseForgotItsTablesCopiesThemBeforeItCounts() throws Exception {
    MapCache latest = new MapCache();
    try (TestNode node = node(latest)) {
      node.save(20);
      Position saved = new Restore(keepers.node, latest).reached();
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
    RecordCipher cipher = new RecordCipher(keepers.node);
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
                .call(() -> countsWith(server.vault(), keys))
                .map(held -> assertThat(held).as("records as it counts").isEqualTo(keys.size()))
                .isPresent());

    MapCache copied = new MapCache();
    Keepers.await("its own copy is whole", () -> copiesFrom(0, copied));
    assertThat(copied.records).isEqualTo(latest.records);
  }

  /** How many of the keys it has, once it counts. */
  private Optional<Long> countsWith(Vault vault, List<byte[]> keys) {
    return vault.replica(keepers.node.fingerprint()).counts()
        ? Optional.of(keys.stream().filter(key -> !vault.values(key).isEmpty()).count())
        : Optional.empty();
  }

  private boolean copiesFrom(int keeper, MapCache into) {
    Endpoint source = keepers.endpoints().get(keeper);
    try (Transport transport = new Transport(keepers.node, null, 1);
        Download download = new Download(transport, source, keepers.node.fingerprint())) {
      Restore restore = new Restore(keepers.node, into);
      return catchThrowable(() -> restore.from(download, keepers.committed(keeper))) == null;
    }
  }

  @Test
  void aNodeRestartsWhileAKeeperIsDown() throws Exception {
    MapCache latest = new MapCache();
    try (TestNode node = node(latest)) {
      node.save(10);
      keepers.stop(2);
      keepers.awaitPledged(0, 1);
    }
    assertRestores(latest);
  }

  @Test
  void aNodeOverItsQuotaIsToldAndOneFarOverItIsRefusedWhileOthersGoOn() throws Exception {
    byte[] large = new byte[2_000_000];
    new Random(1).nextBytes(large);
    try (TestNode node = node(new MapCache());
        TestNode other = new TestNode(keepers.otherNode, keepers.endpoints(), new MapCache())) {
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
      assertRestores(node.cache);
    }
  }

  @Test
  void anIdleNodeIsToldHowMuchRoomItHasLeft() throws Exception {
    try (TestNode node = node(new MapCache())) {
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
    try (TestNode older = node(new MapCache())) {
      older.save(10);
      try (TestNode newer = node(new MapCache())) {
        assertThat(newer.cache.records).isEqualTo(older.cache.records);
        older.write(1);
        Keepers.await("the older copy is told", () -> older.fenced);
        assertThat(older.unsaved()).isEqualTo(1);
        newer.save(10);
        assertRestores(newer.cache);
      }
    }
  }

  @ParameterizedTest(name = "the next follows at once: {0}")
  @ValueSource(booleans = {true, false})
  void everyKeeperIsReplacedWhileTheNodeRuns(boolean atOnce) throws Exception {
    MapCache latest = new MapCache();
    try (TestNode node = new TestNode(keepers.node, keepers::endpoints, latest)) {
      for (int keeper = 0; keeper < 3; keeper++) {
        node.write(100);
        keepers.replace(keeper);

        node.save(100);
        Keepers.await("all are in step", () -> node.log.keepersInStep() == 3);
        if (atOnce) {
          continue;
        }

        // With another keeper away, only the new one can be the second to hold a save.
        int other = (keeper + 1) % 3;
        keepers.awaitCounting(keeper);
        keepers.stop(other);
        node.save(100);
        keepers.start(other);
        keepers.awaitCounting(other);
      }
    }
    assertRestores(latest);
  }

  @Test
  void aNodeCannotReadAnotherNodesRecords() throws Exception {
    try (TestNode node = node(new MapCache());
        TestNode other = new TestNode(keepers.otherNode, keepers.endpoints(), new MapCache());
        Transport transport = new Transport(keepers.otherNode, null, 1);
        Download download =
            new Download(transport, keepers.endpoints().getFirst(), keepers.node.fingerprint())) {
      node.save(5);
      other.save(1);
      assertThatThrownBy(() -> download.fetch(List.of())).isInstanceOf(IOException.class);
      assertRestores(node.cache);
    }
  }

  @Test
  void theLargestBatchIsSavedAndALargerOneIsRefused() throws Exception {
    byte[] key = Records.key(1, Records.Kind.NOTE, 1);
    try (TestNode node = node(new MapCache())) {
      List<Write> tooLarge = List.of(new Write(key, new byte[KeeperLog.MAX_BATCH_BYTES]));
      assertThatThrownBy(() -> node.log.append(tooLarge)).hasMessageContaining("over the limit");
      node.append(List.of(new Write(key, new byte[KeeperLog.MAX_BATCH_BYTES - key.length - 6])));
      node.awaitSaved();
      assertRestores(node.cache);
    }
  }

  private TestNode node(MapCache cache) throws InterruptedException {
    return new TestNode(keepers.node, keepers.endpoints(), cache);
  }

  private Path firstLogFile(int keeper) {
    return keepers.data(keeper).resolve("log/0000000001.log");
  }

  private void assertRestores(MapCache expected) throws InterruptedException {
    try (TestNode wiped = node(new MapCache())) {
      assertThat(wiped.cache.records).isNotEmpty().isEqualTo(expected.records);
    }
  }
}
