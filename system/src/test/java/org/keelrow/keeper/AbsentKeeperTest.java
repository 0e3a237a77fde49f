package org.keelrow.keeper;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Three keepers start together and agree, and the fourth is absent. They cannot tell these apart.
 */
@Timeout(120)
class AbsentKeeperTest {
  private final Keepers keepers;
  private final MapCache disk = new MapCache();

  AbsentKeeperTest(@TempDir Path folder) throws IOException {
    keepers = new Keepers(folder, Keepers.SMALL, 4);
  }

  @BeforeEach
  void saveAndStopEverything() throws Exception {
    keepers.run(disk, 10);
    keepers.awaitAllCurrent();
    keepers.stopAll();
  }

  @AfterEach
  void stop() throws IOException {
    keepers.close();
  }

  @Test
  @ExpectedToFail(
      value = "limit-8: no rule passes both this and the next",
      withExceptions = TimeoutException.class)
  void theNodeGoesOnIfTheirDisksAreTheLatest() throws Exception {
    keepers.start(0, 1, 2);

    try (TestNode node = keepers.startInBackground(disk).get(5, SECONDS)) {
      node.save(1);
    }
  }

  @Test
  void theNodeWaitsIfOneHadLaggedAndTwoAreOld() throws Exception {
    Path first = keepers.backUp(1);
    Path second = keepers.backUp(2);
    keepers.startAll();
    keepers.awaitAllCurrent();
    keepers.stop(0);
    MapCache later = new MapCache();
    try (TestNode node = keepers.startNode(later)) {
      node.save(20);
    }
    keepers.stop(1, 2, 3);
    keepers.rollBack(1, first);
    keepers.rollBack(2, second);
    assertThat(disk.records).isNotEqualTo(later.records);

    keepers.start(0, 1, 2);
    Future<TestNode> start = keepers.startInBackground(disk);

    Keepers.assertWaits(start, 5);
    keepers.start(3);
    try (TestNode node = start.get()) {
      assertThat(node.cache.records).isEqualTo(later.records);
    }
  }
}
