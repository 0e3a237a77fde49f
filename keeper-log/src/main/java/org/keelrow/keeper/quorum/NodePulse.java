package org.keelrow.keeper.quorum;

import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Message.StandbySeen;

/**
 * A keeper's failure detector for one node, which its standby reads. A node shows that it is well
 * by saving. Merely being heard counts only while it starts, or has not been told of a standby.
 */
final class NodePulse {
  /** A lying keeper can hold a start up for about 10 s, which must not start the other copy. */
  private static final int START_TICKS = 150;

  /** A standby asks at every tick, unless it is copying the log or loading it. */
  private static final int WATCHED_TICKS = 20;

  private static final int NOTICE_TICKS = 5;

  private final Replica replica;
  private long ticks;
  private long epoch;
  private Position committed;
  private long epochAt;
  private long progressAt;
  private long heardAt;
  private long watchedAt = -WATCHED_TICKS;
  private long noticedAt = -NOTICE_TICKS;
  private boolean standbyIsReady;
  private long resignedEpoch = -1;

  NodePulse(Replica replica) {
    this.replica = replica;
    this.epoch = replica.promise().epoch();
    this.committed = replica.committed();
  }

  void tick() {
    noteProgress();
    ticks++;
  }

  /** The copy with the promised epoch has spoken. */
  void onNodeHeard() {
    heardAt = ticks;
    noteProgress();
    boolean starts = committed.epoch() < epoch && ticks - epochAt < START_TICKS;
    if (starts || !isWatched()) {
      progressAt = ticks;
    }
  }

  void onWatched(boolean ready) {
    watchedAt = ticks;
    standbyIsReady = ready;
  }

  void onResigned() {
    resignedEpoch = replica.promise().epoch();
  }

  long silentTicks() {
    noteProgress();
    return ticks - progressAt;
  }

  boolean hasResigned() {
    return resignedEpoch == replica.promise().epoch();
  }

  /** What to tell the node of its standby, if that is due. */
  @Nullable StandbySeen takeNotice() {
    // The last to watch before an epoch may be the copy that signed it.
    if (watchedAt <= epochAt + 1
        || ticks - watchedAt >= NOTICE_TICKS
        || ticks - noticedAt < NOTICE_TICKS) {
      return null;
    }
    noticedAt = ticks;
    return new StandbySeen(standbyIsReady);
  }

  private boolean isWatched() {
    return ticks - watchedAt < WATCHED_TICKS;
  }

  private void noteProgress() {
    if (replica.promise().epoch() > epoch) {
      epoch = replica.promise().epoch();
      epochAt = ticks;
      progressAt = ticks;
    }
    if (replica.committed().isAfter(committed)) {
      // What it copies from other keepers may have been saved long ago.
      progressAt = Math.max(progressAt, heardAt);
    }
    committed = replica.committed();
  }
}
