package org.keelrow.keeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.keeper.client.StartRefused;
import org.keelrow.protocol.codec.Blob;

/** A node never starts without a confirmed save, however few of its holders can be reached. */
@Timeout(120)
@Execution(CONCURRENT)
class HiddenSaveTest {
  private static final int LIAR = 0;

  private final Keepers keepers;
  private final MapCache disk = new MapCache();

  HiddenSaveTest(@TempDir Path folder) throws IOException {
    keepers = new Keepers(folder);
  }

  @AfterEach
  void stop() throws IOException {
    keepers.close();
  }

  @Test
  void aLiarCannotHideASaveWhileItsHonestHoldersAreAway() throws Exception {
    hideTheLastSave();

    Future<TestNode> start = keepers.startInBackground(new MapCache());
    Keepers.assertWaits(start, 60);
    keepers.start(1, 2);
    assertStartsWith(start, disk.records);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLiarCannotHideASaveWhileOneHolderIsSlowAndTheOtherStaysAway(boolean onAnEmptyDisk)
      throws Exception {
    keepers.startNode(disk).close();
    MapCache used = onAnEmptyDisk ? new MapCache() : disk.copy();
    hideTheLastSave();

    Future<TestNode> start = keepers.startInBackground(used);
    Keepers.assertWaits(start, 4);
    keepers.start(1);
    assertStartsWith(start, disk.records);
  }

  @Test
  void aLiarCannotHideASaveFromANodeThatLostItInACrash() throws Exception {
    hideTheLastSave();
    Map<Blob, Blob> confirmed = Map.copyOf(disk.records);
    disk.losePower();

    Future<TestNode> start = keepers.startInBackground(disk);
    Keepers.assertWaits(start, 6);
    keepers.start(1);
    assertStartsWith(start, confirmed);
  }

  @Test
  void aNodeDoesNotStartWithoutASaveThatItRemembersConfirming() throws Exception {
    var _ = rollAllBackOverTheLastSave();
    disk.losePower();
    assertIsRefused(disk);
  }

  @Test
  void aNodeWithASlowDiskDoesNotStartWithoutASaveThatAllKeepersLost() throws Exception {
    MapCache crashed;
    try (TestNode node = keepers.startNode(disk)) {
      crashed = disk.copy();
      disk.noteSynced =
          new CompletableFuture<Boolean>().completeOnTimeout(true, 45, TimeUnit.SECONDS);
      node.save(1);
      assertThat(disk.noteSynced.complete(true)).as("the save did not wait for the note").isTrue();
    }
    keepers.wipeAll();
    assertIsRefused(crashed);
  }

  @Test
  void aDiskFromBeforeTheFirstStartBeginsNoSecondLogAtOtherKeepers() throws Exception {
    MapCache planned = MapCache.ofNewLog(keepers.node, keepers.endpoints());
    keepers.run(disk, 1);
    for (int keeper : keepers.all()) {
      keepers.replace(keeper);
    }
    assertIsRefused(planned);
  }

  @Test
  void anOldNoteOfAStopInGoodOrderDoesNotProveThatNoSaveIsLost() throws Exception {
    keepers.startNode(disk).stopInGoodOrder();
    MapCache old = disk.copy();
    keepers.run(disk, 1);
    keepers.stop(2, 3);
    keepers.stop(0, 1);
    keepers.wipe(0);
    keepers.wipe(1);
    keepers.start(0, 1);
    assertThat(keepers.survey(old).mayLoseSaves()).isTrue();
  }

  /** The liar and keeper 3 then say that they are current, and the two honest holders are away. */
  private void hideTheLastSave() throws Exception {
    List<Path> holding = rollAllBackOverTheLastSave();
    keepers.lie(LIAR);
    for (int holder : List.of(1, 2)) {
      keepers.stop(holder);
      keepers.rollBack(holder, holding.get(holder));
    }
  }

  /** Keeper 3 misses that save. Returns the disks as they were after it. */
  private List<Path> rollAllBackOverTheLastSave() throws Exception {
    List<Path> without;
    try (TestNode node = keepers.startNode(disk)) {
      node.save(1);
      keepers.awaitAllCurrent();
      without = keepers.stopAndBackUp();
      keepers.startAll();
      keepers.awaitAllCurrent();
      keepers.stop(3);
      node.save(1);
      node.awaitNoted();
    }
    List<Path> holding = keepers.stopAndBackUp();
    keepers.restartOn(without);
    keepers.awaitAllCurrent();
    return holding;
  }

  private void assertIsRefused(MapCache cache) {
    assertThatThrownBy(() -> keepers.startNode(cache).close())
        .isInstanceOf(StartRefused.class)
        .hasMessageContaining("keelrow recover");
    assertThat(keepers.survey(cache).mayLoseSaves()).isTrue();
  }

  private static void assertStartsWith(Future<TestNode> start, Map<Blob, Blob> records)
      throws Exception {
    try (TestNode node = start.get()) {
      assertThat(Map.copyOf(node.cache.records)).isEqualTo(Map.copyOf(records));
    }
  }
}
