package org.keelrow.keeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.keelrow.net.Endpoint;

/** Two keepers in each of three sites: 0 and 1, 2 and 3, and 4 and 5. */
@Timeout(120)
@Execution(CONCURRENT)
class SixKeepersTest {
  private final Keepers keepers;
  private final MapCache disk = new MapCache();

  SixKeepersTest(@TempDir Path folder) throws IOException {
    keepers = new Keepers(folder, Keepers.SMALL, 6);
  }

  @BeforeEach
  void begin() throws Exception {
    keepers.begin(disk);
  }

  @AfterEach
  void stop() throws IOException {
    keepers.close();
  }

  @Test
  void fourKeepersSaveAndThreeDoNot() throws Exception {
    try (TestNode node = keepers.startNode(disk)) {
      keepers.stop(0, 1);
      node.save(10);
      keepers.stop(2);
      node.write(1);
      Keepers.await("three have it", () -> keepers.head(3).isAfter(disk.end()));
      Keepers.await("three are left", () -> node.log.keepersInStep() == 3);
      assertThat(node.log.isLatestCopy()).isFalse();
      assertThat(node.unsaved()).isOne();
      keepers.start(2);
      node.awaitSaved();
    }
  }

  @Test
  void aSiteIsLostWithItsNodeWhileAnotherKeeperRestartsOnAnOldDisk() throws Exception {
    keepers.stop(2);
    Path old = keepers.backUp(2);
    keepers.start(2);
    keepers.awaitCurrent(2);
    try (TestNode node = keepers.startNode(disk)) {
      node.save(50);
    }
    keepers.stop(0, 1, 2);
    keepers.rollBack(2, old);
    keepers.start(2);
    keepers.assertRestores(disk);
  }

  @Test
  void afterASiteIsLostTheListIsShortenedAndOneMoreKeeperMayFail() throws Exception {
    keepers.stop(0, 1);
    List<Endpoint> four = keepers.endpoints().subList(2, 6);
    try (TestNode node = new TestNode(keepers.node, four, disk)) {
      node.awaitKeepers(four);
      keepers.stop(2);
      node.save(10);
    }
    try (TestNode wiped = new TestNode(keepers.node, four, new MapCache())) {
      assertThat(wiped.cache.records).isNotEmpty().isEqualTo(disk.records);
    }
  }

  /** The save is at keepers 0 to 3. Of those one lies, two lose their disks, and one is away. */
  @Test
  void aLiarAndTwoLostDisksLoseNoSave() throws Exception {
    keepers.lie(2);
    keepers.stop(4, 5);
    try (TestNode node = keepers.startNode(disk)) {
      node.save(10);
    }
    keepers.stop(0, 1, 3);
    keepers.wipe(0);
    keepers.wipe(1);
    keepers.start(0, 1, 4, 5);

    Future<TestNode> start = keepers.startInBackground(new MapCache());
    Keepers.assertWaits(start, 6);
    keepers.start(3);
    try (TestNode node = start.get()) {
      assertThat(node.cache.records).isNotEmpty().isEqualTo(disk.records);
    }
  }

  @Test
  void anEmptyKeeperCatchesUpWhileItsNodeWritesAndAnotherIsDown() throws Exception {
    try (TestNode node = keepers.startNode(disk)) {
      node.save(500);
      keepers.stop(5, 0);
      keepers.wipe(0);
      node.write(50);
      keepers.start(0);
      node.save(50);
      keepers.awaitCurrent(0);
    }
    keepers.stop(1);
    keepers.assertRestores(disk);
  }

  @Test
  void aKeeperRestartsEmptyWhileItsNodeAndAnotherAreDown() throws Exception {
    try (TestNode node = keepers.startNode(disk)) {
      keepers.stop(5);
      node.save(50);
    }
    keepers.stop(0);
    keepers.wipe(0);
    keepers.start(0);
    keepers.awaitCurrent(0);
    keepers.stop(1);
    keepers.assertRestores(disk);
  }
}
