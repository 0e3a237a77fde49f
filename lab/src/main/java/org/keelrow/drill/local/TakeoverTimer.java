package org.keelrow.drill.local;

import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.function.BooleanSupplier;
import org.keelrow.api.v1.NodeStatus;
import org.keelrow.api.v1.PartyQuery;
import org.keelrow.drill.run.Run;
import org.keelrow.drill.run.Threads;
import org.keelrow.drill.scenario.Scenario;
import org.keelrow.rig.Member;
import org.keelrow.rig.Pair;

/** Times a hub's takeover. It is made just before the fault that hits the copy which serves. */
final class TakeoverTimer {
  private static final Duration POLL = Duration.ofMillis(10);

  private final Run run;
  private final int hub;
  private final Pair pair;
  private final Member other;
  private final long signedBefore;
  private final long began;

  TakeoverTimer(Run run, int hub, Pair pair, Member serving) {
    this.run = run;
    this.hub = hub;
    this.pair = pair;
    this.other = pair.otherThan(serving);
    this.signedBefore = pair.statusOf(other).getSignaturesMade();
    this.began = System.nanoTime();
  }

  /**
   * Waits until the other copy serves, has signed for an open if the phase sends those through the
   * hub, and has saved all that it signed.
   *
   * @param isOver whether the fault has passed with no takeover
   * @return the seconds since the fault
   */
  OptionalDouble await(BooleanSupplier isOver) {
    for (; ; Threads.sleep(POLL)) {
      boolean wasOver = isOver.getAsBoolean();
      NodeStatus now = pair.statusOf(other);
      if (now.getReady()
          && (now.getSignaturesMade() != signedBefore || !hasOpens())
          && hasSaved()) {
        return OptionalDouble.of((System.nanoTime() - began) / 1e9);
      } else if (wasOver && !now.getReady()) {
        return OptionalDouble.empty();
      }
    }
  }

  private boolean hasOpens() {
    double end = 0;
    for (Scenario.Phase phase : run.scenario().phases()) {
      end += phase.seconds();
      if (System.nanoTime() - run.nanosAt(end) < 0) {
        return phase.opens() >= 1 && Objects.equals(phase.opensThroughHub(), hub);
      }
    }
    return false;
  }

  /** A party's summary is given once all of its earlier writes are saved. */
  private boolean hasSaved() {
    try {
      String party = run.market().roster().name(hub);
      var _ = pair.api(other).calls().getSummary(PartyQuery.newBuilder().setParty(party).build());
      return true;
    } catch (StatusRuntimeException notYet) {
      return false;
    }
  }
}
