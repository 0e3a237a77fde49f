package org.keelrow.ledger.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.nio.file.Path;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.SlowDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.keelrow.ledger.Await;
import org.keelrow.net.Problem;

@Execution(CONCURRENT)
@Timeout(180)
class SlowDiskTest {
  private static final int NO_SNAPSHOTS = 1_000_000;

  @TempDir Path folder;

  @Test
  void aFollowerHoldsWhatItAcknowledgedWhileAnEarlierAppendWasSyncing() throws Exception {
    try (var leaders = new PlayedLeaders(folder)) {
      var stall = leaders.stallDisk();
      var first = leaders.append(100, PlayedLeaders.FIRST, 1);
      Thread.sleep(300);
      var second = leaders.append(101, PlayedLeaders.FIRST, 2);
      Thread.sleep(300);
      assertThat(second.isDone() && second.join()).as("acknowledged before a sync").isFalse();
      stall.complete(true);
      first.join();

      // A leader sends again what was not taken.
      assertThat(second.join() || leaders.append(101, PlayedLeaders.FIRST, 2).join()).isTrue();
      TermIndex acknowledged = TermIndex.valueOf(101, 2);
      assertThat(leaders.append(101, acknowledged, 0).join()).as("holds it").isTrue();
    }
  }

  /** Ratis checks the term before it writes, and a vote can fall between the two. */
  @Test
  void aFollowerThatHasVotedSinceDoesNotHelpTheOldLeaderToCommit() throws Exception {
    try (var leaders = new PlayedLeaders(folder)) {
      var stall = leaders.stallDisk();
      var old = leaders.append(100, PlayedLeaders.FIRST, 1);
      Thread.sleep(300);
      leaders.askForVote(101);
      stall.complete(true);

      assertThat(old.join()).isFalse();
    }
  }

  @Test
  void aFirstEntryThatNeverReachedTheOthersIsReplaced() throws Exception {
    try (var leaders = new PlayedLeaders(folder)) {
      leaders.committed = 5;
      assertThat(leaders.append(100, null, 0).join()).isTrue();

      leaders.committed = -1;
      assertThat(leaders.append(100, null, 2).join()).isTrue();
      assertThat(leaders.append(100, TermIndex.valueOf(100, 1), 0).join()).isTrue();
    }
  }

  @Test
  void aLeaderGivesWayIfItsDiskIsSlowerThanTheOthers() throws Exception {
    try (var group = new LogGroup(folder, 3, NO_SNAPSHOTS)) {
      int leader = group.settle();

      Await.until(
          "it gives way",
          () -> {
            SlowDisk.stall(group.network(), leader).completeOnTimeout(true, 1500, MILLISECONDS);
            return group.answers(leader) && !group.log(leader).leads();
          });

      assertThat(group.write((leader + 1) % 3, "meanwhile")).containsExactly("meanwhile");
    }
  }

  @Test
  void replicasWhoseVotesTakeOverASecondElectALeaderAndSayWhatIsSlow() throws Exception {
    try (var group = new LogGroup(folder, 3, NO_SNAPSHOTS)) {
      group.lag(550);

      assertThat(group.write(0, "slowly")).containsExactly("slowly");
      Await.until("a warning", () -> group.log(0).slowness() != null);
      assertThat(group.log(0).slowness()).extracting(Problem::cause).isIn("link_slow", "disk_slow");
    }
  }

  @Test
  void theOthersGoOnWhenTheLeadersDiskStandsStill() throws Exception {
    try (var group = new LogGroup(folder, 3, NO_SNAPSHOTS)) {
      int leader = group.settle();
      group.stallDisk(leader);

      assertThat(group.write((leader + 1) % 3, "meanwhile")).containsExactly("meanwhile");
      assertThat(group.cause(leader)).isEqualTo("disk_stalled");

      group.resumeDisk(leader);
      assertThat(group.read(leader)).containsExactly("meanwhile");
    }
  }
}
