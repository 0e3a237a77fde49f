package org.keelrow.keeper;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.keelrow.keeper.client.Restore;
import org.keelrow.keeper.client.Succession;
import org.keelrow.keeper.damage.Damage;
import org.keelrow.keeper.disk.IncomingCopy;
import org.keelrow.keeper.disk.Vault;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.seal.Notary;
import org.keelrow.keeper.seal.RecordCipher;
import org.keelrow.keeper.wire.Download;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Identity;
import org.keelrow.net.PlainFiles;
import org.keelrow.net.Transport;
import org.keelrow.protocol.store.Write;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** A disk that holds the only copy of some saves is neither overwritten nor passed over. */
@Timeout(120)
class LastCopyTest {
  @TempDir Path folder;
  private Keepers keepers;
  private final MapCache disk = new MapCache();
  private final MapCache forked = new MapCache();

  @BeforeEach
  void start() throws Exception {
    keepers = new Keepers(folder);
    keepers.awaitCounting(0, 1, 2);
    run(keepers.node, disk, 1);
  }

  @AfterEach
  void stop() throws IOException {
    keepers.close();
  }

  @Test
  void aNodeThatRanOnOldKeepersDoesNotRefillTheirGoodDisks() throws Exception {
    restartOn(fork(0));
    tryToStart(forked, 2);
    assertKeepersHaveTheGoodLog();
  }

  @Test
  void norDoesOneWhoseLogHasGrownLongerThanTheirs() throws Exception {
    restartOn(fork(12));
    tryToStart(forked, 4);
    assertKeepersHaveTheGoodLog();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 12})
  void aGoodDiskDoesNotCopyFromKeepersThatHaveForked(int saves) throws Exception {
    List<Path> good = fork(saves);
    keepers.start(0, 1, 2);
    run(keepers.node, new MapCache(), saves); // A later run, which knows nothing of the fork.
    keepers.stop(0, 1, 2);
    keepers.rollBack(0, good.getFirst());
    keepers.start(0, 1, 2);

    KeeperServer kept = keepers.get(0);
    try (Transport transport = new Transport(keepers.node, null, 1);
        Download peer =
            new Download(transport, keepers.endpoints().get(1), keepers.node.fingerprint())) {
      CatchUp catchUp = new CatchUp(kept.vault(), kept.loop(), keepers.node.fingerprint(), peer);
      Keepers.await(
          "it refuses the fork",
          () -> String.valueOf(catchThrowable(catchUp::run)).contains("lacks saves"));
    }
    assertThat(keepers.committed(0).epoch()).isEqualTo(endOf(disk).epoch());
  }

  @Test
  void aGoodDiskIsKeptThoughItsLastEntryIsTheFirstOfARunAndHasLeftItsLog() throws Exception {
    List<Path> old = stopAndBackUp();
    keepers.start(0, 1, 2);
    run(keepers.node, disk, 1);
    try (var _ = new TestNode(keepers.node, keepers.endpoints(), disk)) {
      awaitCommitted(disk);
    }
    run(keepers.otherNode, new MapCache(), 400);
    List<Path> good = stopAndBackUp();
    restartOn(old);
    run(keepers.node, forked, 12);
    keepers.stop(0, 1, 2);
    restartOn(good);
    tryToStart(forked, 2);
    assertKeepersHaveTheGoodLog();
  }

  @Test
  void aCopyThatMayNotBeSavedIsKeptAsideWhenAnotherLogReplacesIt() throws Exception {
    MapCache good = disk.copy();
    List<Path> old = stopAndBackUp();
    keepers.start(0, 1, 2);
    run(keepers.node, good, 3);
    keepers.stop(0, 1, 2);
    restartOn(old);
    run(keepers.node, forked, 12);
    keepers.stop(0, 1, 2);
    keepers.wipe(0);
    keepers.start(0);
    refill(0, keepers.node, good);
    keepers.stop(0);

    keepers.start(0, 1, 2);
    keepers.awaitCounting(0);
    Path replaced = keepers.data(0).resolve("replaced/" + keepers.node.fingerprint().brief());
    try (Stream<Path> sets = Files.list(replaced);
        Vault kept = new Vault(sets.findAny().orElseThrow(), Keepers.SMALL)) {
      assertThat(kept.replica(keepers.node.fingerprint()).committed()).isEqualTo(endOf(good));
    }
  }

  @Test
  void wholeRecordsAreKeptAfterOneFailedRead() throws Exception {
    String message = "While pread offset 0 len 99: 000009.sst: Input/output error";
    keepers.stop(0, 1, 2);
    crash(
        0,
        new RocksDBException(
            message, new Status(Status.Code.IOError, Status.SubCode.None, message)));
    keepers.start(0);
    assertThat(keepers.committed(0)).isNotEqualTo(Position.START);
  }

  @Test
  void anOldDiskDoesNotRefillKeepersThatAllSetTheirFilesAside() throws Exception {
    MapCache old = disk.copy();
    run(keepers.node, disk, 1);
    damageAll();
    assertDoesNotStart(old, 60);
  }

  @Test
  void twoKeepersThatSetTheirFilesAsideWaitThroughARestartUntilTheOperatorAcceptsTheLoss()
      throws Exception {
    keepers.stop(0, 1, 2);
    crash(0, new Damage.Found("a flipped bit"));
    crash(1, new Damage.Found("a flipped bit"));
    keepers.start(0, 1, 2);
    for (int keeper : List.of(0, 1)) {
      Keepers.await("it has copied", () -> keepers.committed(keeper).isSealed());
    }
    keepers.stop(0, 1);
    keepers.start(0, 1);
    assertDoesNotStart(new MapCache(), 6);

    keepers.stop(0);
    PlainFiles.deleteTree(keepers.data(0).resolve("mending"));
    keepers.start(0);
    assertKeepersHaveTheGoodLog();
  }

  @Test
  void aRunningNodeBringsBackTwoKeepersThatSetTheirFilesAside() throws Exception {
    try (TestNode node = new TestNode(keepers.node, keepers.endpoints(), disk)) {
      keepers.stop(0, 1);
      crash(0, new Damage.Found("a flipped bit"));
      crash(1, new Damage.Found("a flipped bit"));
      keepers.start(0, 1);
      node.save(1);
      keepers.awaitCounting(0, 1);
    }
    keepers.stop(0, 1, 2);
    keepers.start(0, 1, 2);
    assertKeepersHaveTheGoodLog();
  }

  @Test
  @ExpectedToFail("disk-2: only a node that is starting sends its keepers a full copy")
  void aRunningNodeBringsBackThreeKeepersThatSetTheirFilesAside() throws Exception {
    try (TestNode node = new TestNode(keepers.node, keepers.endpoints(), disk)) {
      damageAll();
      node.write(1);
      Thread.sleep(6000); // Twice as long as a node leaves its keepers to themselves.
      assertThat(node.unsaved()).isZero();
    }
  }

  @Test
  void aNodeThatRanThroughDamageAtAllThreeRefillsThemOnceTheirMarksAreDeleted() throws Exception {
    try (TestNode node = new TestNode(keepers.node, keepers.endpoints(), disk)) {
      node.save(1);
      damageAll();
    }
    keepers.stop(0, 1, 2);
    for (int keeper = 0; keeper < 3; keeper++) {
      PlainFiles.deleteTree(keepers.data(keeper).resolve("mending"));
    }
    keepers.start(0, 1, 2);
    run(keepers.node, disk, 1);
    assertKeepersHaveTheGoodLog();
  }

  @Test
  void filesThatAreMovedBackByHandCountExceptForNodesThatHaveSavedWithoutThem() throws Exception {
    try (TestNode other = new TestNode(keepers.otherNode, keepers.endpoints(), new MapCache())) {
      keepers.stop(0, 1);
      crash(0, new Damage.Found("a flipped bit"));
      crash(1, new Damage.Found("a flipped bit"));
      keepers.start(0, 1);
      other.save(1);
      for (int keeper : List.of(0, 1)) {
        Keepers.await(
            "it counts", () -> keepers.get(keeper).counts(keepers.otherNode.fingerprint()));
      }
    }
    keepers.stop(0, 1, 2);
    for (int keeper : List.of(0, 1)) {
      putBack(keeper, setsOf(keeper).getFirst());
    }
    keepers.start(0, 1, 2);
    keepers.awaitCounting(0, 1, 2);
    assertKeepersHaveTheGoodLog();
    assertThat(keepers.get(0).counts(keepers.otherNode.fingerprint())).isFalse();
    assertThat(keepers.get(1).counts(keepers.otherNode.fingerprint())).isFalse();
  }

  /** In a long outage of reads, a keeper sets aside its new, empty files too. */
  @Test
  void filesThatAreMovedBackByHandStayThoughALaterSetCanBeReadAgain() throws Exception {
    for (int outage = 0; outage < 2; outage++) {
      keepers.stop(0, 1, 2);
      for (int keeper = 0; keeper < 3; keeper++) {
        Files.createSymbolicLink(keepers.data(keeper).resolve("log/unreadable"), Path.of("none"));
        crash(keeper, new Damage.Found("a file cannot be read"));
      }
      keepers.start(0, 1, 2);
    }
    keepers.stop(0, 1, 2);
    for (int keeper = 0; keeper < 3; keeper++) {
      assertThat(setsOf(keeper)).hasSize(2);
      for (Path set : setsOf(keeper)) {
        Files.delete(set.resolve("log/unreadable"));
      }
      putBack(keeper, setsOf(keeper).getFirst());
    }
    keepers.start(0, 1, 2);
    assertKeepersHaveTheGoodLog();
  }

  @Test
  void filesFromBeforeAnEarlierDamageDoNotCountOnceTheyAreMovedBack() throws Exception {
    try (TestNode node = new TestNode(keepers.node, keepers.endpoints(), disk)) {
      keepers.stop(0, 1);
      crash(0, new Damage.Found("a flipped bit"));
      crash(1, new Damage.Found("a flipped bit"));
      keepers.start(0, 1);
      node.save(1);
      keepers.awaitCounting(0, 1);
    }
    keepers.stop(0, 1, 2);
    crash(0, new Damage.Found("another flipped bit"));
    keepers.start(0);
    keepers.stop(0);
    putBack(0, setsOf(0).getFirst());
    keepers.start(0);
    assertThat(keepers.data(0).resolve("mending/" + keepers.node.fingerprint())).exists();
  }

  @Test
  @ExpectedToFail("disk-1: a keeper that has caught up for any node leaves its files aside")
  void aKeeperTakesBackItsFilesForOneNodeThoughItHasCaughtUpForAnother() throws Exception {
    try (TestNode other = new TestNode(keepers.otherNode, keepers.endpoints(), new MapCache())) {
      keepers.stop(0, 1);
      for (int keeper : List.of(0, 1)) {
        Files.createSymbolicLink(keepers.data(keeper).resolve("log/unreadable"), Path.of("none"));
        crash(keeper, new Damage.Found("a file cannot be read"));
      }
      keepers.start(0, 1);
      other.save(1);
      Keepers.await("it counts", () -> keepers.get(0).counts(keepers.otherNode.fingerprint()));
    }
    try (Stream<Path> files = Files.walk(keepers.data(0))) {
      Files.delete(files.filter(Files::isSymbolicLink).findAny().orElseThrow());
    }
    assertThatThrownBy(new Mending(keepers.data(0))::stopIfReadableAgain)
        .hasMessageContaining("take back");
  }

  @Test
  void keepersTakeBackFilesThatCanBeReadAgain() throws Exception {
    keepers.stop(0, 1, 2);
    for (int keeper = 0; keeper < 3; keeper++) {
      Files.createSymbolicLink(keepers.data(keeper).resolve("log/unreadable"), Path.of("nothing"));
      crash(keeper, new Damage.Found("a file cannot be read"));
    }
    keepers.start(0, 1, 2);
    for (int keeper = 0; keeper < 3; keeper++) {
      assertThat(keepers.committed(keeper)).isEqualTo(Position.START);
      Mending mending = new Mending(keepers.data(keeper));
      mending.stopIfReadableAgain();
      try (Stream<Path> files = Files.walk(keepers.data(keeper))) {
        Files.delete(files.filter(Files::isSymbolicLink).findAny().orElseThrow());
      }
      assertThatThrownBy(mending::stopIfReadableAgain).hasMessageContaining("take back");
    }
    keepers.stop(0, 1, 2);
    keepers.start(0, 1, 2);
    assertKeepersHaveTheGoodLog();
    assertThat(keepers.data(0).resolve("damaged")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChangeOfIdentityGoesOnAfterAStartThatOnlyRefilledTheKeepers(boolean sentItsFirstEntry)
      throws Exception {
    Identity next = keepers.otherNode;
    if (sentItsFirstEntry) {
      run(next, disk.copy(), 0);
    } else {
      for (int keeper = 0; keeper < 3; keeper++) {
        refill(keeper, next, disk);
      }
    }
    run(keepers.node, disk, 1);
    try (Transport previous = new Transport(keepers.node, null, 1)) {
      new Succession(keepers::endpoints, disk).catchUp(previous);
    }

    assertThatCode(() -> run(next, disk, 1)).doesNotThrowAnyException();
  }

  /** Gives a keeper a disk's records, as a start does that then dies. */
  private void refill(int keeper, Identity node, MapCache from) {
    Restore state = new Restore(node, from.copy());
    RecordCipher cipher = new RecordCipher(node);
    List<Write> sealed = new ArrayList<>();
    sealed.add(new Notary(node).copy(state.reached(), state.originOr(0), state.digest()));
    from.scan(
        new byte[0], new byte[0], (key, value) -> sealed.add(cipher.seal(new Write(key, value))));
    KeeperServer server = keepers.get(keeper);
    try (IncomingCopy copy = server.vault().beginCopy()) {
      copy.add(Writes.encode(sealed));
      copy.finish();
      server.loop().call(() -> server.vault().install(node.fingerprint(), copy, state.reached()));
    }
  }

  /** Runs the node on an empty disk and old keepers, stops those, and returns their good disks. */
  private List<Path> fork(int saves) throws Exception {
    List<Path> old = stopAndBackUp();
    keepers.start(0, 1, 2);
    run(keepers.node, disk, 5);
    List<Path> good = stopAndBackUp();
    restartOn(old);
    run(keepers.node, forked, saves);
    keepers.stop(0, 1, 2);
    return good;
  }

  private List<Path> stopAndBackUp() throws IOException {
    keepers.stop(0, 1, 2);
    return List.of(keepers.backUp(0), keepers.backUp(1), keepers.backUp(2));
  }

  private void restartOn(List<Path> disks) throws IOException {
    for (int keeper = 0; keeper < 3; keeper++) {
      keepers.rollBack(keeper, disks.get(keeper));
    }
    keepers.start(0, 1, 2);
  }

  private void damageAll() throws IOException {
    keepers.stop(0, 1, 2);
    for (int keeper = 0; keeper < 3; keeper++) {
      crash(keeper, new Damage.Found("a flipped bit"));
    }
    keepers.start(0, 1, 2);
  }

  private List<Path> setsOf(int keeper) throws IOException {
    try (Stream<Path> sets = Files.list(keepers.data(keeper).resolve("damaged"))) {
      return sets.sorted().toList();
    }
  }

  private void putBack(int keeper, Path set) throws IOException {
    for (String part : List.of("log", "records")) {
      PlainFiles.deleteTree(keepers.data(keeper).resolve(part));
      Files.move(set.resolve(part), keepers.data(keeper).resolve(part));
    }
  }

  /** What a keeper's process does to its files when it dies of this failure. */
  private void crash(int keeper, Throwable failure) {
    new Damage(keepers.data(keeper)).note(failure);
  }

  /** A start on keepers that count takes a fraction of six seconds. */
  private void assertDoesNotStart(MapCache cache, int seconds) throws InterruptedException {
    FutureTask<Void> start = startOf(cache);
    Thread thread = Thread.ofPlatform().daemon().start(start);
    assertThatThrownBy(() -> start.get(seconds, SECONDS)).isInstanceOf(TimeoutException.class);
    thread.interrupt();
    thread.join();
    assertThat(IntStream.range(0, 3).filter(keepers::counts)).isEmpty();
  }

  /** Lets a start run until it ends, or has tried so many epochs. */
  private void tryToStart(MapCache cache, int epochs) throws InterruptedException {
    Set<Long> seen = new HashSet<>(Set.of(cache.lastEpoch()));
    FutureTask<Void> start = startOf(cache);
    Thread thread = Thread.ofPlatform().daemon().start(start);
    Keepers.await(
        "the start ends or begins again",
        () -> start.isDone() || (seen.add(cache.lastEpoch()) && seen.size() > epochs));
    thread.interrupt();
    thread.join();
  }

  private void assertKeepersHaveTheGoodLog() throws InterruptedException {
    MapCache empty = new MapCache();
    run(keepers.node, empty, 0);
    assertThat(empty.records).isEqualTo(disk.records);
  }

  private Position endOf(MapCache cache) {
    return new Restore(keepers.node, cache).reached();
  }

  private FutureTask<Void> startOf(MapCache cache) {
    return new FutureTask<>(
        () -> {
          run(keepers.node, cache, 0);
          return null;
        });
  }

  private void run(Identity identity, MapCache cache, int saves) throws InterruptedException {
    try (TestNode node = new TestNode(identity, keepers.endpoints(), cache)) {
      for (int save = 0; save < saves; save++) {
        node.save(1);
      }
      if (saves > 0 && identity.equals(keepers.node)) {
        awaitCommitted(cache);
      }
    }
  }

  private void awaitCommitted(MapCache cache) throws InterruptedException {
    Position end = endOf(cache);
    for (int keeper : List.of(0, 1, 2)) {
      Keepers.await("it is committed", () -> !end.isAfter(keepers.committed(keeper)));
    }
  }
}
