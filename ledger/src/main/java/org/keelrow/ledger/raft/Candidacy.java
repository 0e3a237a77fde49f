package org.keelrow.ledger.raft;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.LifeCycle;

/**
 * Runs Ratis's election timer exactly while its group names this replica. Left alone, Ratis shuts a
 * leaver down at its first timeout, though the change may need its vote, and lets no newcomer stand
 * until a leader has said so, though its log may be the longest. It has no call for either.
 */
final class Candidacy {
  private final RaftServer.Division division;
  private final LifeCycle lifeCycle;
  private final Method startAsPeer;

  /** Whether it has a timer, which does nothing for now. Guarded by the division. */
  private boolean suspended;

  Candidacy(RaftServer.Division division) {
    this.division = division;
    try {
      Field field = division.getClass().getDeclaredField("lifeCycle");
      field.setAccessible(true);
      this.lifeCycle = (LifeCycle) field.get(division);
      this.startAsPeer = division.getClass().getDeclaredMethod("startAsPeer", RaftPeerRole.class);
      startAsPeer.setAccessible(true);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("this release of Ratis starts in another way", e);
    }
  }

  /** An election that cannot write its term ends, and leaves a candidate with no timer. */
  static void withdraw(RaftServer.Division candidate) {
    try {
      Method follow =
          candidate
              .getClass()
              .getDeclaredMethod(
                  "changeToFollowerAndPersistMetadata", long.class, boolean.class, Object.class);
      follow.setAccessible(true);
      follow.invoke(candidate, candidate.getInfo().getCurrentTerm(), false, "its election failed");
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot end a failed election", e);
    }
  }

  void followGroup() {
    synchronized (division) {
      boolean named =
          division.getRaftConf().getCurrentPeers().stream()
              .anyMatch(peer -> peer.getId().equals(division.getId()));
      if (!named
          && lifeCycle.compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
        lifeCycle.transition(LifeCycle.State.PAUSED);
        lifeCycle.transition(LifeCycle.State.STARTING);
        suspended = true;
      } else if (named && lifeCycle.getCurrentState() == LifeCycle.State.STARTING) {
        resume();
      }
    }
  }

  private void resume() {
    if (suspended) {
      lifeCycle.transition(LifeCycle.State.RUNNING);
      return;
    }
    try {
      startAsPeer.invoke(division, RaftPeerRole.FOLLOWER);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot start the election timer", e);
    }
  }
}
