package org.keelrow.keeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.keelrow.keeper.client.Recovery;
import org.keelrow.keeper.client.Restore;
import org.keelrow.keeper.client.StartRefused;
import org.keelrow.keeper.client.WantedKeepers;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.keeper.wire.Download;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.net.ProcessConfig.Served;
import org.keelrow.net.Transport;

/** A node starts on real keepers, from a disk or at a time that is not the usual one. */
@Timeout(120)
@Execution(CONCURRENT)
class NodeStartTest {
  @TempDir Path folder;
  private Keepers keepers;
  private final MapCache disk = new MapCache();

  @BeforeEach
  void start() throws Exception {
    keepers = new Keepers(folder);
    run(keepers.node, disk);
  }

  @AfterEach
  void stop() throws IOException {
    keepers.close();
  }

  @Test
  void aDiskThatDiffersFromItsWatermarkIsSetAsideAndCopiedAgain() throws Exception {
    MapCache whole = disk.copy();
    disk.records.pollFirstEntry();
    MapCache damaged = disk.copy();

    keepers.startNode(disk).close();
    assertThat(disk.records).isEqualTo(whole.records);
    assertThat(disk.setAside).containsExactly(damaged.records);
  }

  @Test
  void aDamagedDiskIsKeptIfTheKeepersHaveLess() throws Exception {
    disk.records.pollFirstEntry();
    MapCache damaged = disk.copy();
    keepers.wipeAll();

    assertThatThrownBy(() -> keepers.startNode(disk).close())
        .hasMessageContaining("keelrow recover");
    assertThat(disk.setAside).containsExactly(damaged.records);
  }

  @Test
  void aNodeThatHasSetItsRecordsAsideOrLostThemBeginsNoEmptyLog() throws IOException {
    disk.setAside("a flipped bit");
    keepers.wipeAll();
    for (MapCache empty : List.of(disk, new MapCache())) {
      assertThatThrownBy(() -> keepers.startNode(empty).close()).isInstanceOf(StartRefused.class);
    }
  }

  @Test
  void aStartThatCouldNotSaveLeavesItsNoteAndItsKeepersAsTheyWere() throws Exception {
    keepers.stopAll();
    byte[] allAreLost = keepers.survey(disk).decision();
    disk.noteLastSave(allAreLost);
    keepers.wipeAll();
    Recovery shown = keepers.survey(disk);

    Keepers.assertWaits(keepers.startInBackground(disk), 5);

    assertThat(disk.lastSave()).isEqualTo(allAreLost);
    assertThat(keepers.survey(disk).reachable()).isEqualTo(shown.reachable());
  }

  @Test
  void aDiskThatALaterLogDoesNotContinueIsSetAside() throws Exception {
    List<Path> old = keepers.stopAndBackUp();
    keepers.startAll();
    run(keepers.node, disk);
    MapCache read = new MapCache();
    Position end = disk.end();
    Keepers.await("it is committed", () -> keepers.committed(0).epoch() == end.epoch());
    try (Transport transport = new Transport(keepers.node, null, 1);
        Download from =
            new Download(transport, keepers.endpoints().getFirst(), keepers.node.fingerprint())) {
      new Restore(new LogKey(keepers.node), read).from(from, keepers.committed(0));
    }
    MapCache before = read.copy();
    keepers.restartOn(old);
    MapCache later = new MapCache();
    run(keepers.node, later);

    keepers.startNode(read).close();
    assertThat(read.records).isEqualTo(later.records);
    assertThat(read.setAside).containsExactly(before.records);
  }

  @Test
  void aNewIdentityGoesOnWithTheSameLogFromAnyDiskAndTheOldOneIsShutOut() throws Exception {
    MapCache old = disk.copy();
    run(keepers.node, disk);
    old.noteEpoch(disk.lastEpoch());
    Identity next = Identity.generate();
    LogKey key = new LogKey(keepers.node);
    keepers.serve(List.of(new Served(next.fingerprint(), key.id(), keepers.endpoints(), null)));

    try (TestNode node = new TestNode(next, key, keepers::endpoints, disk)) {
      node.save(10);
    }
    for (MapCache other : List.of(old, new MapCache())) {
      new TestNode(next, key, keepers::endpoints, other).close();
      assertThat(other.records).isEqualTo(disk.records);
    }
    assertThat(old.fullCopies).as("no record was rewritten").isZero();
    assertThat(keepers.survey(disk).absent()).as("to the old identity").hasSize(4);
  }

  @Test
  void aDiskThatIsOlderThanTheKeepersRetainedLogIsStillKnownToBeContinued() throws Exception {
    MapCache old = disk.copy();
    try (TestNode node = keepers.startNode(disk)) {
      for (int keeper = 0; keeper < 4; keeper++) {
        while (Files.exists(keepers.data(keeper).resolve("log/0000000002.log"))) {
          node.save(20);
        }
      }
    }

    keepers.startNode(old).close();
    assertThat(old.records).isEqualTo(disk.records);
    assertThat(old.setAside).isEmpty();
  }

  @Test
  void anotherNodesDiskIsRefusedAndLeftAsItIs() throws Exception {
    MapCache others = new MapCache();
    run(keepers.otherNode, others);
    MapCache before = disk.copy();
    MapCache othersBefore = others.copy();

    assertThatThrownBy(() -> keepers.startNode(keepers.otherNode, disk))
        .hasMessageContaining("Nothing was changed");
    assertThatThrownBy(() -> keepers.startNode(others)).hasMessageContaining("Nothing was changed");
    assertThat(disk.watermark()).isEqualTo(before.watermark());
    assertThat(others.watermark()).isEqualTo(othersBefore.watermark());
  }

  @Test
  void anEpochIsAboveOneThatADeadStartChoseByAFastClock() throws Exception {
    long anHourAhead = disk.lastEpoch() + (3_600_000L << 20);
    assertThat(disk.lastEpoch()).isEqualTo(disk.end().epoch());
    disk.noteEpoch(anHourAhead);

    keepers.startNode(disk).close();
    assertThat(disk.end().epoch()).isGreaterThan(anHourAhead);
  }

  @Test
  void aStartThatWaitsFollowsTheReplacementOfItsKeepers() throws Exception {
    AtomicReference<List<Endpoint>> named = new AtomicReference<>(keepers.endpoints());
    keepers.replace(0);
    keepers.replace(1);
    Future<TestNode> waiting = startAndWait(named::get);

    named.set(keepers.endpoints());
    Recovery found = keepers.survey(disk);
    assertThat(found.absent()).hasSize(2);
    assertThat(found.mayLoseSaves()).isFalse();
    disk.noteLastSave(found.decision());
    try (TestNode node = waiting.get()) {
      node.save(1);
      node.awaitKeepers(keepers.endpoints());
    }
    keepers.assertRestores(disk);
  }

  @Test
  void theKeepersThatARecoveryLeavesStayUntilTheNewOnesHaveTheHistory() throws Exception {
    List<Endpoint> old = keepers.endpoints();
    keepers.replace(0);
    keepers.replace(1);
    List<Endpoint> named = keepers.endpoints().subList(0, 3);
    AtomicBoolean copied = new AtomicBoolean();
    disk.noteLastSave(keepers.survey(disk).decision());
    try (var node = new TestNode(keepers.node, wanted(named, copied), disk)) {
      for (int save = 0; save < 5; save++) {
        node.save(1);
      }
      assertThat(node.log.keepers().all()).contains(old.get(3));

      copied.set(true);
      node.awaitKeepers(named);
    }
  }

  @Test
  void noChangeBeginsUntilTheKeepersThatStayHaveTheHistory() throws Exception {
    List<Endpoint> named = keepers.endpoints().subList(0, 3);
    AtomicBoolean copied = new AtomicBoolean();
    try (var node = new TestNode(keepers.node, wanted(named, copied), disk)) {
      Keepers.await("all are in step", () -> node.log.keepersOutOfStep().isEmpty());
      for (int save = 0; save < 5; save++) {
        node.save(1);
      }
      assertThat(node.log.keepers()).isEqualTo(new Membership(keepers.endpoints()));

      copied.set(true);
      node.awaitKeepers(named);
    }
  }

  private static WantedKeepers wanted(List<Endpoint> named, AtomicBoolean haveTheHistory) {
    return new WantedKeepers() {
      @Override
      public List<Endpoint> keepers() {
        return named;
      }

      @Override
      public boolean isHistoryAt(Membership list) {
        return haveTheHistory.get();
      }
    };
  }

  @Test
  void aStartThatWaitedGivesWayToTheCopyThatReplacedIt() throws Exception {
    AtomicReference<List<Endpoint>> reached =
        new AtomicReference<>(
            keepers.endpoints().stream()
                .map(keeper -> new Endpoint(Keepers.freeAddress(), keeper.fingerprint()))
                .toList());
    Future<TestNode> older = startAndWait(reached::get);
    Keepers.assertWaits(older, 6); // A start is late after five seconds.
    try (TestNode newer = keepers.startNode(new MapCache())) {
      reached.set(keepers.endpoints());

      assertThatThrownBy(older::get).hasMessageContaining("a newer copy of this node has started");
      newer.save(1);
    }
  }

  @Test
  void aCopyKnowsItselfToBeTheLatestOnlyOnTheWordOfThreeKeepers() throws Exception {
    try (TestNode older = keepers.startNode(disk)) {
      Keepers.await("it is the latest", () -> isLatest(older));
      try (TestNode newer = keepers.startNode(new MapCache())) {
        assertThat(isLatest(older)).isFalse();
        keepers.stop(0);
        Keepers.await("three are enough", () -> isLatest(newer));
        keepers.stop(1);
        assertThat(isLatest(newer)).isFalse();
      }
    }
  }

  private static boolean isLatest(TestNode node) {
    try {
      return node.log.isLatestCopy();
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  /** Returns once the start has looked at its keepers twice. */
  private Future<TestNode> startAndWait(Supplier<List<Endpoint>> named)
      throws InterruptedException {
    AtomicInteger asked = new AtomicInteger();
    WantedKeepers counted =
        () -> {
          asked.incrementAndGet();
          return named.get();
        };
    Future<TestNode> start = keepers.inBackground(() -> new TestNode(keepers.node, counted, disk));
    Keepers.await("it has waited", () -> asked.get() >= 2);
    return start;
  }

  private void run(Identity identity, MapCache cache) throws InterruptedException {
    try (TestNode node = keepers.startNode(identity, cache)) {
      node.save(10);
      keepers.awaitAllCurrent(identity);
    }
  }
}
