package org.keelrow.keeper.quorum;

import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Message.Summary;
import org.keelrow.net.Endpoint;

/** What an {@link Acceptor} has learnt of one other keeper since its own start. */
final class Peer {
  /** How seldom a peer may cause a new session, or have a forged proof checked. */
  private static final int REST_TICKS = 10;

  /** After about so many sessions in a row, a peer gets only one in each long rest. */
  private static final int QUICK_SESSIONS = 15;

  private static final int LONG_REST_TICKS = 100;

  /** It is probed at least three times in so long. */
  private static final int SILENT_TICKS = 30;

  private static final int DIALLING_TICKS = 100;

  Endpoint endpoint;
  boolean connected = true;

  /** Its head, if it has told that since it was last probed. */
  @Nullable Position offered;

  /**
   * The heads in its answers that began a session. Any of them covers what we may have lost. The
   * lowest is a target that stands still under load, and that drops if the peer loses its disk.
   */
  private final Map<Status, Position> lowestHeads = new EnumMap<>(Status.class);

  private boolean hasBetterAnswer = true;
  private int sessionRest;
  private int restOwed;
  private int ignoredTicks;
  private int unheardTicks;
  private int unconnectedTicks;
  private int votingTicks = SILENT_TICKS;

  Peer(Endpoint endpoint) {
    this.endpoint = endpoint;
  }

  void tick() {
    sessionRest = Math.max(0, sessionRest - 1);
    restOwed = Math.max(0, restOwed - 1);
    ignoredTicks = Math.max(0, ignoredTicks - 1);
    votingTicks = Math.max(0, votingTicks - 1);
    unheardTicks = Math.min(unheardTicks + 1, SILENT_TICKS);
    unconnectedTicks = connected ? 0 : Math.min(unconnectedTicks + 1, DIALLING_TICKS);
  }

  boolean isSilent() {
    return unheardTicks == SILENT_TICKS;
  }

  /** True once for each stretch in which it was dialled in vain. */
  boolean takeFailure() {
    boolean failed = unconnectedTicks == DIALLING_TICKS;
    unconnectedTicks %= DIALLING_TICKS;
    return failed;
  }

  /** False once it has said that it is not current, or has been silent. */
  boolean seemsToVote() {
    return votingTicks > 0;
  }

  /** A new session voids the votes on their way, so without a limit a liar could stop all saves. */
  boolean takeSession() {
    if (sessionRest > 0 || restOwed >= QUICK_SESSIONS * LONG_REST_TICKS) {
      return false;
    }
    sessionRest = REST_TICKS;
    restOwed += LONG_REST_TICKS;
    return true;
  }

  boolean proves(Promise promise, Witness witness) {
    if (ignoredTicks == 0 && !witness.isGenuine(promise)) {
      ignoredTicks = REST_TICKS;
    }
    return ignoredTicks == 0;
  }

  void onSummary(Summary summary, boolean beganSession) {
    offered = summary.head();
    unheardTicks = 0;
    votingTicks = summary.status() == Status.CURRENT ? SILENT_TICKS : 0;
    Position lowest = lowestHeads.get(summary.status());
    hasBetterAnswer = lowest == null || lowest.isAfter(summary.head());
    if (hasBetterAnswer && beganSession) {
      lowestHeads.put(summary.status(), summary.head());
      hasBetterAnswer = false;
    }
  }

  /** Whether it is worth a new session of the peer's to ask it again. */
  boolean hasBetterAnswer() {
    return hasBetterAnswer;
  }

  /** Whether a log that ends here has reached a head that the peer gave with this status. */
  boolean isReachedAs(Status status, Position head) {
    Position lowest = lowestHeads.get(status);
    return lowest != null && !lowest.isAfter(head);
  }

  boolean isReachedWithFiles(Position head) {
    return isReachedAs(Status.CURRENT, head) || isReachedAs(Status.CATCHING_UP, head);
  }

  boolean isReached(Position head) {
    return isReachedWithFiles(head) || isReachedAs(Status.BLANK, head);
  }

  Holdup holdup(Position head) {
    Holdup.Reason unreached =
        lowestHeads.isEmpty() || !connected ? Holdup.Reason.SILENT : Holdup.Reason.CLAIMS_MORE;
    return new Holdup(endpoint, isReached(head) ? Holdup.Reason.BLANK : unreached);
  }
}
