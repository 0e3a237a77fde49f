package org.keelrow.node;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.keelrow.keeper.client.FollowedLog;
import org.keelrow.keeper.client.StandbyState;
import org.keelrow.keeper.quorum.Backoff;
import org.keelrow.net.DiskSpace;

/** What a serving copy does when it cannot work, so that another copy can. */
final class GivingWay {
  private static final int TURNS_FOR_DOUBT = 3;

  private final Host host;
  private final Saver saver;
  private final Peers peers;
  private final Backoff backoff;
  private final BooleanSupplier lacksKeyOrRules;
  private int turnsUnfit;
  private int turnsWithNoQuorum;
  private boolean hasNotedIsolation;

  GivingWay(Host host, Saver saver, Peers peers, Backoff backoff, BooleanSupplier lacksKeyOrRules) {
    this.lacksKeyOrRules = lacksKeyOrRules;
    this.host = host;
    this.saver = saver;
    this.peers = peers;
    this.backoff = backoff;
  }

  /** One thread calls it, about once a second. It does not block. */
  void turn() {
    Host.State state = host.health().state();
    if (state != Host.State.LOADING && state != Host.State.SERVING) {
      return;
    }
    // Only its keepers could tell it that it has been replaced.
    turnsWithNoQuorum = saver.hasQuorum() ? 0 : turnsWithNoQuorum + 1;
    peers.doubt(turnsWithNoQuorum >= TURNS_FOR_DOUBT);

    boolean hasRelief = saver.standby() == StandbyState.READY;
    boolean isUnfit =
        hasRelief
            && (!saver.seesLedger()
                || lacksKeyOrRules.getAsBoolean()
                || DiskSpace.isFull(host.config()));
    if (isUnfit && turnsUnfit * 1000L >= backoff.waitMillis(FollowedLog.steadyMillis())) {
      // It goes on until it is fenced, since the standby may yet fail.
      saver.resign();
    }
    turnsUnfit = isUnfit ? turnsUnfit + 1 : 0;

    boolean isIsolated =
        hasRelief && state == Host.State.SERVING && !host.accounts().isEmpty() && peers.isAlone();
    if (isIsolated != hasNotedIsolation) {
      hasNotedIsolation = isIsolated;
      saver.append(List.of(Isolation.note(saver.epoch(), isIsolated)));
    }
  }
}
