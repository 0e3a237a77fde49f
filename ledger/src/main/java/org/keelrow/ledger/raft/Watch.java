package org.keelrow.ledger.raft;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;

/** Looks for disks and links with which Ratis runs on without being able to do its work. */
final class Watch {
  private static final Duration GLANCE = Duration.ofMillis(250);
  static final Duration PULSE = Duration.ofSeconds(1);

  /** Five seconds. Glances are counted, so that a process that was frozen blames no disk. */
  private static final int STALLED_GLANCES = 20;

  /** A new file of the log takes several syncs before its first entry counts. */
  private static final int SYNCS_PER_STALL = 5;

  /** Of the last 32, which is two seconds of eight. */
  private static final int HELD_UP_GLANCES = 8;

  private final RaftServer.Division division;
  private final RaftLog log;
  private final Standing standing;
  private final Peers peers;
  private final Delays delays;
  private final ElectionTimeout timeout;
  private final SavedTerm term;
  private final Path pulse;

  // Used by the glances only.
  private long synced;
  private int unsyncedGlances;
  private long othersHadLastGlance = -1;
  private long othersHadBefore = -1;

  /** A bit for each of the latest glances. */
  private int heldUp;

  /** Whether the sync for which it gave up the lead is still under way. */
  private boolean gaveWay;

  Watch(RaftServer.Division division, Standing standing, Peers peers, Delays delays, Path storage)
      throws IOException {
    this.division = division;
    this.log = division.getRaftLog();
    this.standing = standing;
    this.peers = peers;
    this.delays = delays;
    this.timeout = new ElectionTimeout(division);
    this.term = new SavedTerm(division.getRaftStorage().getMetadataFile(), division.getId());
    this.pulse = storage.resolve("pulse");
  }

  /** A leader commits nothing before its own sync, yet its heartbeats keep it in office. */
  void glance() throws InterruptedException {
    Thread.sleep(GLANCE);
    timeout.allowFor(delays.longest());
    long now = log.getFlushIndex();
    unsyncedGlances = now == synced && now < log.getNextIndex() - 1 ? unsyncedGlances + 1 : 0;
    synced = now;

    heldUp = heldUp << 1 | (now < othersHadBefore ? 1 : 0);
    othersHadBefore = othersHadLastGlance;
    othersHadLastGlance = syncedByEnoughOthers();
    if (Integer.bitCount(heldUp) >= HELD_UP_GLANCES) {
      heldUp = 0;
      gaveWay = true;
      standing.resign("its disk holds up entries that the others have synced");
    }
    gaveWay &= unsyncedGlances > 0;
    long usual = delays.sync().multipliedBy(SYNCS_PER_STALL).dividedBy(GLANCE);
    standing.diskStalled(
        gaveWay || unsyncedGlances >= Math.clamp(usual, STALLED_GLANCES, 3 * STALLED_GLANCES));
  }

  /** The last entry that a majority without this replica holds, if it leads. */
  private long syncedByEnoughOthers() {
    long[] held = division.getInfo().getFollowerMatchIndices();
    int majority = peers.members().size() / 2 + 1;
    return held == null || held.length < majority
        ? -1
        : Arrays.stream(held).sorted().toArray()[held.length - majority];
  }

  /** Times a sync, whether or not there is a leader. */
  void takePulse() throws InterruptedException {
    try (var file = new RandomAccessFile(pulse.toFile(), "rw")) {
      long started = System.nanoTime();
      file.write(0);
      file.getFD().sync();
      delays.synced(started);
      synchronized (division) {
        if (term.keepUpWith(division.getInfo().getCurrentTerm())
            && division.getInfo().isCandidate()) {
          Candidacy.withdraw(division);
        }
      }
    } catch (IOException e) {
      standing.diskFailed(e);
    }
    Thread.sleep(PULSE);
  }
}
