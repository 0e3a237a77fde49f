package org.keelrow.keeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.keeper.client.Restore;
import org.keelrow.keeper.client.Succession;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.wire.Download;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Identity;
import org.keelrow.net.Transport;

/** A node starts on real keepers, from a disk or at a time that is not the usual one. */
@Timeout(120)
class NodeStartTest {
  @TempDir Path folder;
  private Keepers keepers;
  private final MapCache disk = new MapCache();

  @BeforeEach
  void start() throws Exception {
    keepers = new Keepers(folder);
    keepers.awaitCounting(0, 1, 2);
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

    node(keepers.node, disk).close();
    assertThat(disk.records).isEqualTo(whole.records);
    assertThat(disk.setAside).containsExactly(damaged.records);
  }

  @Test
  void aDamagedDiskIsKeptIfTheKeepersHaveLess() throws Exception {
    disk.records.pollFirstEntry();
    MapCache damaged = disk.copy();
    keepers.stop(0, 1, 2);
    for (int keeper = 0; keeper < 3; keeper++) {
      keepers.wipe(keeper);
    }
    keepers.start(0, 1, 2);

    assertThatThrownBy(() -> node(keepers.node, disk).close()).hasMessageContaining("is damaged");
    assertThat(disk.records).isEqualTo(damaged.records);
  }

  @Test
  void aNodeThatHasSetItsRecordsAsideBeginsNoEmptyLog() {
    disk.setAside("a flipped bit");
    assertThatThrownBy(() -> node(keepers.otherNode, disk).close())
        .hasMessageContaining("no empty log");
  }

  @Test
  void aDiskThatALaterLogDoesNotContinueIsSetAside() throws Exception {
    keepers.stop(0, 1, 2);
    List<Path> old = List.of(keepers.backUp(0), keepers.backUp(1), keepers.backUp(2));
    keepers.start(0, 1, 2);
    run(keepers.node, disk);
    MapCache read = new MapCache();
    Position end = new Restore(keepers.node, disk).reached();
    Keepers.await("it is committed", () -> keepers.committed(0).epoch() == end.epoch());
    try (Transport transport = new Transport(keepers.node, null, 1);
        Download from =
            new Download(transport, keepers.endpoints().getFirst(), keepers.node.fingerprint())) {
      new Restore(keepers.node, read).from(from, keepers.committed(0));
    }
    MapCache before = read.copy();
    keepers.stop(0, 1, 2);
    for (int keeper = 0; keeper < 3; keeper++) {
      keepers.rollBack(keeper, old.get(keeper));
    }
    keepers.start(0, 1, 2);
    MapCache later = new MapCache();
    run(keepers.node, later);

    node(keepers.node, read).close();
    assertThat(read.records).isEqualTo(later.records);
    assertThat(read.setAside).containsExactly(before.records);
  }

  @Test
  void aLostIdentitysKeepersSayWhetherItHasRunOnAnotherDisk() throws Exception {
    MapCache old = disk.copy();
    run(keepers.node, disk);
    for (int keeper : List.of(0, 1)) {
      Keepers.await("it is committed", () -> keepers.committed(keeper).isSealed());
    }
    keepers.stop(2);
    try (Transport next = new Transport(keepers.otherNode, null, 1)) {
      assertThat(new Succession(keepers::endpoints, old).hasRunElsewhere(next, Set.of())).isTrue();
      assertThat(new Succession(keepers::endpoints, disk).hasRunElsewhere(next, Set.of()))
          .isFalse();
    }
  }

  @Test
  void aDiskThatWasCopiedDuringAChangeOfIdentityIsOldThoughItKnowsTheLastEpoch() throws Exception {
    MapCache copy = disk.copy();
    run(keepers.otherNode, disk);
    copy.noteEpoch(disk.lastEpoch());
    Fingerprint lost = keepers.otherNode.fingerprint();
    for (KeeperServer each : List.of(keepers.get(0), keepers.get(1))) {
      Keepers.await(
          "it is committed", () -> each.loop().call(() -> each.vault().seal(lost) != null));
    }
    keepers.stop(2);
    try (Transport next = new Transport(keepers.node, null, 1)) {
      assertThat(new Succession(keepers::endpoints, copy).hasRunElsewhere(next, Set.of(lost)))
          .isTrue();
    }
  }

  @Test
  void aDiskThatIsOlderThanTheKeepersRetainedLogIsStillKnownToBeContinued() throws Exception {
    MapCache old = disk.copy();
    try (TestNode node = node(keepers.node, disk)) {
      for (int keeper = 0; keeper < 3; keeper++) {
        while (Files.exists(keepers.data(keeper).resolve("log/0000000002.log"))) {
          node.save(20);
        }
      }
    }

    node(keepers.node, old).close();
    assertThat(old.records).isEqualTo(disk.records);
    assertThat(old.setAside).isEmpty();
  }

  @Test
  void aDiskFromBeforeAChangeOfIdentityCatchesUp() throws Exception {
    MapCache old = disk.copy();
    run(keepers.node, disk);
    run(keepers.otherNode, disk);

    node(keepers.otherNode, old).close();
    assertThat(old.records).isEqualTo(disk.records);
  }

  @Test
  void anotherNodesDiskIsRefusedAndLeftAsItIs() throws Exception {
    MapCache others = new MapCache();
    run(keepers.otherNode, others);
    MapCache before = disk.copy();
    MapCache othersBefore = others.copy();

    assertThatThrownBy(() -> node(keepers.otherNode, disk))
        .hasMessageContaining("Nothing was changed");
    assertThatThrownBy(() -> node(keepers.node, others))
        .hasMessageContaining("Nothing was changed");
    assertThat(disk.watermark()).isEqualTo(before.watermark());
    assertThat(others.watermark()).isEqualTo(othersBefore.watermark());
  }

  @Test
  void aNewIdentityHasBegunOnceTwoKeepersHaveItsLog() throws Exception {
    Succession onEmptyDisk = new Succession(keepers::endpoints, new MapCache());
    try (Transport next = new Transport(keepers.otherNode, null, 1)) {
      assertThat(onEmptyDisk.hasBegun(next)).isFalse();
      run(keepers.otherNode, disk);
      keepers.stop(0, 1, 2);
      keepers.start(0, 1, 2);
      keepers.awaitCounting(0, 1, 2);
      Keepers.await(
          "all have caught up", () -> keepers.get(0).counts(keepers.otherNode.fingerprint()));
      assertThat(onEmptyDisk.hasBegun(next)).isTrue();
    }
  }

  @Test
  void anEpochIsAboveOneThatADeadStartChoseByAFastClock() throws Exception {
    long anHourAhead = disk.lastEpoch() + (3_600_000L << 20);
    assertThat(disk.lastEpoch()).isEqualTo(new Restore(keepers.node, disk).reached().epoch());
    disk.noteEpoch(anHourAhead);

    node(keepers.node, disk).close();
    assertThat(new Restore(keepers.node, disk).reached().epoch()).isGreaterThan(anHourAhead);
  }

  @Test
  void aStartThatWaitsFollowsTheReplacementOfItsKeepers() throws Exception {
    AtomicReference<List<Endpoint>> named = new AtomicReference<>(keepers.endpoints());
    keepers.replace(0);
    keepers.awaitCounting(0);
    keepers.replace(1);
    keepers.awaitCounting(1);
    FutureTask<TestNode> waiting = startAndWait(named::get, 2);

    named.set(keepers.endpoints());
    try (TestNode node = waiting.get()) {
      node.save(1);
    }
  }

  @Test
  void aStartThatWaitedGivesWayToTheCopyThatReplacedIt() throws Exception {
    AtomicReference<List<Endpoint>> reached =
        new AtomicReference<>(
            keepers.endpoints().stream()
                .map(keeper -> new Endpoint(Keepers.freeAddress(), keeper.fingerprint()))
                .toList());
    FutureTask<TestNode> older = startAndWait(reached::get, 55);
    try (TestNode newer = node(keepers.node, new MapCache())) {
      reached.set(keepers.endpoints());

      assertThatThrownBy(older::get).hasMessageContaining("a newer copy of this node has started");
      newer.save(1);
    }
  }

  @Test
  void aCopyKnowsItselfToBeTheLatestOnlyOnTheWordOfTwoKeepers() throws Exception {
    try (TestNode older = node(keepers.node, disk)) {
      Keepers.await("it is the latest", () -> isLatest(older));
      try (TestNode newer = node(keepers.node, new MapCache())) {
        assertThat(isLatest(older)).isFalse();
        keepers.stop(0);
        Keepers.await("two are enough", () -> isLatest(newer));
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

  /** Returns once the start has looked at its keepers so often, which it does every 100 ms. */
  private FutureTask<TestNode> startAndWait(Supplier<List<Endpoint>> named, int looks)
      throws InterruptedException {
    AtomicInteger asked = new AtomicInteger();
    Supplier<List<Endpoint>> counted =
        () -> {
          asked.incrementAndGet();
          return named.get();
        };
    FutureTask<TestNode> start = new FutureTask<>(() -> new TestNode(keepers.node, counted, disk));
    Thread.ofPlatform().daemon().start(start);
    Keepers.await("it has waited", () -> asked.get() >= looks);
    return start;
  }

  private void run(Identity identity, MapCache cache) throws InterruptedException {
    try (TestNode node = node(identity, cache)) {
      node.save(10);
    }
  }

  private TestNode node(Identity identity, MapCache cache) throws InterruptedException {
    return new TestNode(identity, keepers.endpoints(), cache);
  }
}
