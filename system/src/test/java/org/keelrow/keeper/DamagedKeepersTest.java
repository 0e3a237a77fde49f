package org.keelrow.keeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.keeper.client.Recovery;
import org.keelrow.keeper.client.StartRefused;
import org.keelrow.keeper.damage.Damage;
import org.keelrow.keeper.quorum.Message.Summary;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.net.PlainFiles;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Several keepers set their files aside at once, and those files may hold the only copy. */
@Timeout(120)
@Execution(CONCURRENT)
class DamagedKeepersTest {
  private final Keepers keepers;
  private final MapCache disk = new MapCache();

  DamagedKeepersTest(@TempDir Path folder) throws IOException {
    keepers = new Keepers(folder);
  }

  @BeforeEach
  void begin() throws Exception {
    keepers.run(disk, 1);
  }

  @AfterEach
  void stop() throws IOException {
    keepers.close();
  }

  @Test
  void wholeRecordsAreKeptAfterOneFailedRead() throws Exception {
    String message = "While pread offset 0 len 99: 000009.sst: Input/output error";
    keepers.stopAll();
    damageOf(0)
        .note(
            new RocksDBException(
                message, new Status(Status.Code.IOError, Status.SubCode.None, message)));
    keepers.start(0);
    assertThat(keepers.committed(0)).isNotEqualTo(Position.START);
  }

  @Test
  void aKeeperThatSetItsFilesAsideIsNotReadyUntilItHasCaughtUp() throws Exception {
    keepers.stop(1, 2, 3);
    damage(0);
    assertThat(keepers.get(0).problems().holdups()).isNotNull();
    keepers.start(1, 2, 3);
    Keepers.await("it is ready", () -> keepers.get(0).problems().holdups() == null);
    assertThat(keepers.head(0)).isEqualTo(disk.end());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldDiskDoesNotRefillKeepersThatAllSetTheirFilesAside(boolean closedInGoodOrder)
      throws Exception {
    if (closedInGoodOrder) {
      keepers.startNode(disk).stopInGoodOrder();
    }
    MapCache old = disk.copy();
    keepers.run(disk, 1);
    damage(0, 1, 2, 3);
    assertIsRefused(old);
  }

  @Test
  void twoKeepersThatSetTheirFilesAsideCatchUpWithoutTheirNode() throws Exception {
    damage(0, 1);
    keepers.awaitAllCurrent();
    keepers.stop(2);
    keepers.assertRestores(disk);
  }

  @Test
  void aQuorumThatSetItsFilesAsideWaitsThroughARestartUntilTheOperatorAcceptsTheLoss()
      throws Exception {
    keepers.stop(3);
    damage(0, 1, 2);
    keepers.start(3);
    for (int keeper : List.of(0, 1, 2)) {
      Keepers.await("it has copied", () -> keepers.head(keeper).equals(disk.end()));
    }
    keepers.stop(0, 1, 2);
    keepers.start(0, 1, 2);
    MapCache empty = new MapCache();
    assertIsRefused(empty);

    Recovery found = keepers.survey(empty);
    assertThat(found.mayLoseSaves()).isTrue();
    assertThat(found.keepers())
        .map(each -> each.summary() instanceof Summary told && told.filesAside())
        .containsExactly(true, true, true, false);
    empty.noteLastSave(found.decision());
    keepers.startNode(empty).close();
    keepers.assertRestores(disk);
  }

  @Test
  void aNodeRunsOnThroughDamageAtTwoKeepers() throws Exception {
    try (TestNode node = keepers.startNode(disk)) {
      damage(0, 1);
      node.save(1);
      keepers.awaitAllCurrent();
      assertThat(node.keepersLost).isFalse();
    }
    keepers.stopAll();
    keepers.startAll();
    keepers.assertRestores(disk);
  }

  /** A node's process does this by itself when its log tells it to. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void aRunningNodeBringsBackKeepersThatSetTheirFilesAside(int damaged) throws Exception {
    TestNode node = keepers.startNode(disk);
    node.save(1);
    MapCache confirmed = disk.copy();
    damage(IntStream.range(0, damaged).toArray());
    node.write(1);
    Thread.sleep(6000); // Twice as long as a node leaves its keepers to themselves.
    assertThat(node.keepersLost).isTrue();
    assertThat(disk.records).isEqualTo(confirmed.records);
    node.stopInGoodOrder();

    keepers.run(disk, 1);
    assertThat(disk.setAside).isEmpty();
    keepers.assertRestores(disk);
  }

  @Test
  void aNodeThatIsDownLosesNothingWhileReadsFailAtTwoKeepersThatCatchUpForAnother()
      throws Exception {
    try (TestNode other = keepers.startNode(keepers.otherNode, new MapCache())) {
      keepers.awaitAllCurrent(keepers.otherNode);
      failReads(0, 1);
      other.save(1);
    }
    keepers.awaitAllCurrent();
    assertThat(List.of(keepers.head(0), keepers.head(1))).containsOnly(disk.end());
    keepers.stop(2);
    keepers.assertRestores(disk);
  }

  @Test
  void filesThatAreMovedBackByHandLoseNoSaveOfANodeThatWentOnWithoutThem() throws Exception {
    MapCache others = new MapCache();
    try (TestNode other = keepers.startNode(keepers.otherNode, others)) {
      keepers.awaitAllCurrent(keepers.otherNode);
      damage(0, 1);
      keepers.awaitAllCurrent(keepers.otherNode);
      keepers.stop(3);
      other.save(1);
    }
    keepers.stopAll();
    putBack(0);
    putBack(1);
    keepers.start(0, 1, 3);
    Thread.sleep(3000); // Longer than a keeper waits for a slow one.
    assertThat(List.of(0, 1, 3))
        .noneMatch(keeper -> keepers.get(keeper).isCurrent(keepers.otherNode.fingerprint()));

    keepers.start(2);
    keepers.assertRestores(disk);
    assertOtherNodeRestores(others);
  }

  /** In a long outage of reads, a keeper sets aside its new, empty files too. */
  @Test
  void filesThatAreMovedBackByHandStayThoughALaterSetCanBeReadAgain() throws Exception {
    failReads(0, 1, 2, 3);
    failReads(0, 1, 2, 3);
    keepers.stopAll();
    for (int keeper : keepers.all()) {
      assertThat(setsOf(keeper)).hasSize(2);
      endOutage(keeper);
      putBack(keeper);
    }
    keepers.startAll();
    keepers.assertRestores(disk);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void keepersTakeBackFilesThatCanBeReadAgain(int timesSetAside) throws Exception {
    for (int time = 0; time < timesSetAside; time++) {
      failReads(0, 1, 2, 3);
    }
    for (int keeper : keepers.all()) {
      keepers.get(keeper).takeBackReadableFiles();
      assertThat(keepers.at(keeper, Replica::isBlank)).isTrue();
    }
    takeBack(0, 1, 2, 3);
    keepers.stopAll();
    keepers.startAll();
    keepers.assertRestores(disk);
    assertThat(setsOf(0)).as("only unused sets are left").hasSize(Math.min(timesSetAside - 1, 2));
  }

  @Test
  void aKeeperTakesBackItsFilesForOneNodeThoughItHasCaughtUpForAnother() throws Exception {
    MapCache others = new MapCache();
    TestNode other = keepers.startNode(keepers.otherNode, others);
    other.save(1);
    keepers.awaitAllCurrent(keepers.otherNode);
    failReads(0, 1, 2, 3);
    Keepers.await("the other node is told", () -> other.keepersLost);
    other.stopInGoodOrder();
    try (TestNode again = keepers.startNode(keepers.otherNode, others)) {
      again.save(1);
    }

    takeBack(0, 1, 2, 3);
    keepers.assertRestores(disk);
    assertOtherNodeRestores(others);
  }

  @Test
  void filesThatCanBeReadAgainButHaveLostTheLogAreNotTakenBack() throws Exception {
    failReads(0, 1, 2, 3);
    Files.write(setsOf(0).getFirst().resolve("log/0000000001.log"), new byte[0]);
    takeBack(0);
    assertThat(keepers.at(0, Replica::isBlank)).isTrue();
    assertThat(damageOf(0).isNoted()).isFalse();
    assertThat(setsOf(0)).hasSize(1).noneMatch(Damage::isReadableAgain);
  }

  /** The manual has an operator delete those files once the keeper is ready. */
  @Test
  void keepersThatAllSetTheirFilesAsideAreNotReadyButTakeOnANewNode() throws Exception {
    damage(0, 1, 2, 3);
    assertIsRefused(disk);
    keepers.startNode(keepers.otherNode, new MapCache()).close();
    Thread.sleep(2000); // Time to hear every peer.
    assertThat(keepers.get(0).problems().holdups()).isNotNull();
  }

  private void takeBack(int... some) throws Exception {
    for (int keeper : some) {
      endOutage(keeper);
      keepers.get(keeper).takeBackReadableFiles();
    }
  }

  private void assertOtherNodeRestores(MapCache expected) throws InterruptedException {
    try (TestNode wiped = keepers.startNode(keepers.otherNode, new MapCache())) {
      assertThat(wiped.cache.records).isNotEmpty().isEqualTo(expected.records);
    }
  }

  private void damage(int... some) throws IOException {
    keepers.stop(some);
    for (int keeper : some) {
      damageOf(keeper).note(new Damage.Found("a flipped bit"));
    }
    keepers.start(some);
  }

  private void failReads(int... some) throws IOException {
    keepers.stop(some);
    for (int keeper : some) {
      Files.createSymbolicLink(keepers.data(keeper).resolve("log/unreadable"), Path.of("none"));
      damageOf(keeper).note(new Damage.Found("a file cannot be read"));
    }
    keepers.start(some);
  }

  private void endOutage(int keeper) throws IOException {
    for (Path set : setsOf(keeper)) {
      Files.delete(set.resolve("log/unreadable"));
    }
  }

  /** Takes the earliest set. */
  private void putBack(int keeper) throws IOException {
    for (String part : List.of("log", "records")) {
      PlainFiles.deleteTree(keepers.data(keeper).resolve(part));
      Files.move(setsOf(keeper).getLast().resolve(part), keepers.data(keeper).resolve(part));
    }
  }

  private List<Path> setsOf(int keeper) throws IOException {
    return damageOf(keeper).aside().sets();
  }

  private Damage damageOf(int keeper) {
    return new Damage(keepers.data(keeper));
  }

  private void assertIsRefused(MapCache cache) {
    assertThatThrownBy(() -> keepers.startNode(cache).close()).isInstanceOf(StartRefused.class);
    assertThat(IntStream.of(keepers.all()).filter(keepers::isCurrent)).isEmpty();
  }
}
