package org.keelrow.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.nio.file.Path;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;

/** A follower's entries that were never committed reach past a snapshot that it is then sent. */
@Execution(CONCURRENT)
@Timeout(180)
class OverruledEntriesTest {
  private static final TermIndex SNAPSHOT = TermIndex.valueOf(100, 5);

  @TempDir Path folder;

  @Test
  void itKeepsNoneThatItCouldHandOnAsALeader() throws Exception {
    try (var leaders = new PlayedLeaders(folder)) {
      overrule(leaders);
      assertThat(leaders.holds(100, TermIndex.valueOf(99, 3))).isFalse();
    }
  }

  @Test
  void whatItAcknowledgesAfterwardsOutlastsARestart() throws Exception {
    try (var leaders = new PlayedLeaders(folder)) {
      overrule(leaders);
      leaders.restartFollower();
      assertThat(leaders.holds(100, TermIndex.valueOf(100, 8))).isTrue();
    }
  }

  private static void overrule(PlayedLeaders leaders) throws Exception {
    assertThat(leaders.append(99, PlayedLeaders.FIRST, 10).join()).isTrue();
    leaders.sendSnapshot(SNAPSHOT);
    assertThat(leaders.append(100, SNAPSHOT, 3).join()).isTrue();
  }
}
