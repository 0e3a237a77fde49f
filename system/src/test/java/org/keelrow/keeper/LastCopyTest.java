package org.keelrow.keeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.keeper.disk.Vault;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.keeper.seal.StateDigest;
import org.keelrow.protocol.store.Write;

/** A disk that holds the only copy of some saves is neither overwritten nor passed over. */
@Timeout(120)
@Execution(CONCURRENT)
class LastCopyTest {
  @TempDir Path folder;
  private Keepers keepers;
  private long origin;
  private final MapCache disk = new MapCache();
  private final MapCache forked = new MapCache();

  @BeforeEach
  void start() throws Exception {
    keepers = new Keepers(folder);
    keepers.run(disk, 1);
    origin = disk.end().epoch();
  }

  @AfterEach
  void stop() throws IOException {
    keepers.close();
  }

  @Test
  void aNodeThatRanOnOldKeepersDoesNotRefillTheirGoodDisks() throws Exception {
    keepers.restartOn(fork(0));
    tryToStart(forked, 2);
    keepers.assertRestores(disk);
  }

  @Test
  void norDoesOneWhoseLogHasGrownLongerThanTheirs() throws Exception {
    keepers.restartOn(fork(12));
    tryToStart(forked, 4);
    keepers.assertRestores(disk);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 12})
  void aGoodDiskDoesNotCopyFromKeepersThatHaveForked(int saves) throws Exception {
    List<Path> good = fork(saves);
    keepers.startAll();
    keepers.run(new MapCache(), saves); // A later run, which knows nothing of the fork.
    keepers.stopAll();
    keepers.rollBack(0, good.getFirst());
    keepers.startAll();

    Keepers.await(
        "it refuses the fork",
        () -> String.valueOf(catchThrowable(() -> keepers.catchUp(0, 1))).contains("lacks saves"));
    assertThat(keepers.committed(0).epoch()).isEqualTo(disk.end().epoch());
  }

  @Test
  void aGoodDiskIsKeptThoughItsLastEntryIsTheFirstOfARunAndHasLeftItsLog() throws Exception {
    List<Path> old = keepers.stopAndBackUp();
    keepers.startAll();
    keepers.run(disk, 1);
    try (var _ = keepers.startNode(disk)) {
      keepers.awaitCommitted(disk.end());
    }
    try (TestNode other = keepers.startNode(keepers.otherNode, new MapCache())) {
      for (int save = 0; save < 400; save++) {
        other.save(1);
      }
    }
    List<Path> good = keepers.stopAndBackUp();
    keepers.restartOn(old);
    keepers.run(forked, 12);
    keepers.stopAll();
    keepers.restartOn(good);
    tryToStart(forked, 2);
    keepers.assertRestores(disk);
  }

  @Test
  void aCopyThatMayNotBeSavedIsKeptAsideWhenAnotherLogReplacesIt() throws Exception {
    MapCache good = disk.copy();
    List<Path> old = keepers.stopAndBackUp();
    keepers.startAll();
    keepers.run(good, 3);
    keepers.stopAll();
    keepers.restartOn(old);
    keepers.run(forked, 12);
    keepers.stopAll();
    keepers.wipe(0);
    keepers.start(0);
    refill(0, good);
    keepers.stop(0);

    keepers.startAll();
    keepers.awaitCurrent(0);
    Path replaced = keepers.data(0).resolve("replaced/" + keepers.node.fingerprint().brief());
    try (Stream<Path> sets = Files.list(replaced);
        Vault kept = new Vault(sets.findAny().orElseThrow(), Keepers.SMALL)) {
      assertThat(kept.replica(keepers.node.fingerprint()).committed()).isEqualTo(good.end());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRefillGoesOnAfterAStartThatDiedInIt(boolean sentItsFirstEntry) throws Exception {
    keepers.startNode(disk).stopInGoodOrder();
    keepers.wipeAll();
    MapCache died = disk.copy();
    if (sentItsFirstEntry) {
      keepers.startNode(disk).close();
      died.noteLastSave(disk.notes.get(disk.notes.size() - 2));
    } else {
      for (int keeper : keepers.all()) {
        refill(keeper, disk);
      }
    }
    keepers.startNode(died).close();
    keepers.assertRestores(disk);
  }

  /** Gives a keeper a disk's records, as a start does that then dies. */
  private void refill(int keeper, MapCache from) {
    LogKey key = new LogKey(keepers.node);
    List<Write> sealed = from.sealed(key);
    StateDigest digest = new StateDigest();
    sealed.forEach(digest::add);
    sealed.add(key.notary().copy(from.end(), new Membership(keepers.endpoints()), origin, digest));
    keepers.install(keeper, from.end(), sealed);
  }

  /** Runs the node on an empty disk and old keepers, stops those, and returns their good disks. */
  private List<Path> fork(int saves) throws Exception {
    List<Path> old = keepers.stopAndBackUp();
    keepers.startAll();
    keepers.run(disk, 5);
    List<Path> good = keepers.stopAndBackUp();
    keepers.restartOn(old);
    keepers.run(forked, saves);
    keepers.stopAll();
    return good;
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

  private FutureTask<Void> startOf(MapCache cache) {
    return new FutureTask<>(
        () -> {
          keepers.startNode(cache).close();
          return null;
        });
  }
}
