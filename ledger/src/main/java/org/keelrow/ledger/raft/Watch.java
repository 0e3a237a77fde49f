package org.keelrow.ledger.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Looks for the ways in which Ratis runs on without being able to do its work. */
final class Watch {
  private static final Logger LOG = LoggerFactory.getLogger(Watch.class);
  private static final Duration GLANCE = Duration.ofMillis(250);

  /** Five seconds. Glances are counted, so that a process that was frozen blames no disk. */
  private static final int STALLED_GLANCES = 20;

  private static final Duration LEAST_PAUSE = Duration.ofSeconds(3);

  /** The pause is so many times as long as the reading took. */
  private static final int PAUSE_PER_READING = 200;

  private static final Duration LONGEST_PAUSE = Duration.ofMinutes(5);

  private final RaftServer.Division division;
  private final RaftLog log;
  private final Standing standing;
  private final Checkpoints checkpoints;
  private final StoredLog files;
  private long synced;
  private int unsyncedGlances;
  private Duration pause = LEAST_PAUSE;

  Watch(RaftServer.Division division, Standing standing, Checkpoints checkpoints, StoredLog files)
      throws IOException {
    this.division = division;
    this.log = division.getRaftLog();
    this.standing = standing;
    this.checkpoints = checkpoints;
    this.files = files;
  }

  /** A leader whose disk stands still commits nothing, yet its heartbeats keep it in office. */
  void glanceAtDisk() throws InterruptedException {
    Thread.sleep(GLANCE);
    long now = log.getFlushIndex();
    unsyncedGlances = now == synced && now < log.getNextIndex() - 1 ? unsyncedGlances + 1 : 0;
    synced = now;
    standing.diskStalled(unsyncedGlances >= STALLED_GLANCES);
  }

  /** The state in memory is whole, so a new snapshot replaces any file that has gone bad. */
  void scrub() throws InterruptedException {
    Thread.sleep(pause);
    long started = System.nanoTime();
    try {
      SnapshotInfo latest = division.getStateMachine().getLatestSnapshot();
      files.scrub();
      if (latest != null
          && !Files.exists(latest.getFiles().getFirst().getPath())
          && latest.equals(division.getStateMachine().getLatestSnapshot())) {
        throw new StoredLog.Damage("the snapshot at entry " + latest.getIndex() + " is missing");
      }
    } catch (IOException | StoredLog.Damage e) {
      LOG.warn("A file is damaged, so a new snapshot will replace it: {}", e.getMessage());
      checkpoints.want();
    }
    long nanos = (System.nanoTime() - started) * PAUSE_PER_READING;
    pause = Duration.ofNanos(Math.clamp(nanos, LEAST_PAUSE.toNanos(), LONGEST_PAUSE.toNanos()));
  }
}
