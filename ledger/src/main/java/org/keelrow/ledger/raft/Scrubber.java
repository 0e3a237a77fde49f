package org.keelrow.ledger.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Problem;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds in a running replica's files whatever a start would call damage, and has it replaced. The
 * state in memory is whole, so a new snapshot replaces any closed file. A new term closes the open
 * one, and writes the term's own file again.
 */
final class Scrubber {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
  private static final Duration LEAST_PAUSE = Duration.ofSeconds(3);

  /** The pause is so many times as long as the reading took. */
  private static final int PAUSE_PER_READING = 200;

  /** With the readings, this is within the five minutes that the manual gives. */
  private static final Duration LONGEST_PAUSE = Duration.ofMinutes(4);

  /** Files that Ratis is moving can look damaged for a moment. */
  private static final Duration SECOND_LOOK = Duration.ofMillis(500);

  /** A disk that spoils every file must not keep the others electing. */
  private static final Duration BETWEEN_TERMS = Duration.ofSeconds(30);

  private final RaftServer.Division division;
  private final RaftLog log;
  private final Standing standing;
  private final Checkpoints checkpoints;
  private final StoredLog files;
  private volatile boolean damaged;
  private Duration pause = LEAST_PAUSE;
  private long endedTermNanos = System.nanoTime() - BETWEEN_TERMS.toNanos();

  Scrubber(
      RaftServer.Division division, Standing standing, Checkpoints checkpoints, StoredLog files)
      throws IOException {
    this.division = division;
    this.log = division.getRaftLog();
    this.standing = standing;
    this.checkpoints = checkpoints;
    this.files = files;
  }

  void scrub() throws InterruptedException {
    Thread.sleep(pause);
    long started = System.nanoTime();
    if (damage() == null) {
      damaged = false;
      long nanos = (System.nanoTime() - started) * PAUSE_PER_READING;
      pause = Duration.ofNanos(Math.clamp(nanos, LEAST_PAUSE.toNanos(), LONGEST_PAUSE.toNanos()));
      return;
    }
    Thread.sleep(SECOND_LOOK);
    pause = LEAST_PAUSE;
    Exception damage = damage();
    damaged = damage != null;
    if (damage instanceof StoredLog.DamageInUse) {
      LOG.warn("A file is damaged, so a new term will close it: {}", damage.getMessage());
      endTerm();
    } else if (damage != null) {
      LOG.warn("A file is damaged, so a new snapshot will replace it: {}", damage.getMessage());
      checkpoints.want();
    }
  }

  /** A restart now would lose its files, so nobody may count on it. */
  @Nullable Problem problem() {
    return damaged
        ? Problem.waitingFor("mending", "a damaged file of its log to be replaced")
        : null;
  }

  private @Nullable Exception damage() {
    try {
      SnapshotInfo latest = division.getStateMachine().getLatestSnapshot();
      if (latest != null
          && !Files.exists(latest.getFiles().getFirst().getPath())
          && latest.equals(division.getStateMachine().getLatestSnapshot())) {
        throw new StoredLog.Damage("the snapshot at entry " + latest.getIndex() + " is missing");
      }
      // Later entries may yet be cut off.
      files.scrub(Math.min(log.getFlushIndex(), log.getLastCommittedIndex()));
      return null;
    } catch (IOException | StoredLog.Damage e) {
      return e;
    }
  }

  private void endTerm() {
    if (System.nanoTime() - endedTermNanos < BETWEEN_TERMS.toNanos()) {
      return;
    }
    endedTermNanos = System.nanoTime();
    try {
      files.provideOpenFile(log.getStartIndex());
    } catch (IOException e) {
      LOG.warn("Cannot make the log's open file again", e);
    }
    if (!division.getInfo().isLeader()) {
      standing.refuseTerm(division.getInfo().getCurrentTerm());
      return;
    }
    RaftServer server = division.getRaftServer();
    var toNobody =
        new TransferLeadershipRequest(
            ClientId.randomId(),
            server.getId(),
            division.getGroup().getGroupId(),
            0,
            null,
            LEAST_PAUSE.toMillis());
    try {
      server.transferLeadership(toNobody);
    } catch (IOException e) {
      LOG.warn("Cannot end the term", e);
    }
  }
}
