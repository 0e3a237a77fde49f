package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.keelrow.node.NodeData;

/** A node's first start comes a day after its folder was made. */
class LateFirstStartTest extends OnOneNodeTestBase {
  @Override
  void startForTheFirstTime() {
    new NodeData(node().data()).renewLeave(Instant.now().minus(Duration.ofDays(1)));
  }

  @Test
  void aPlannedNodeWaitsForItsOperatorsWord() throws Exception {
    assertThat(keelrow("up").out()).contains("[start_refused]", "keelrow up --begin");

    keelrow("up --begin").done();

    awaitWholeWith(save());
  }

  @Test
  void soDoesOneThatHasJoined() throws Exception {
    Files.createFile(node().registrationFile());
    assertThat(keelrow("up").out()).contains("[start_refused]", "keelrow up --begin");

    keelrow("up --begin").done();

    awaitWholeWith(save());
  }
}
