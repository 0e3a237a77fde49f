package org.keelrow.keeper.quorum;

import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Message.Pledge;
import org.keelrow.keeper.quorum.Message.Probe;
import org.keelrow.keeper.quorum.Message.Summary;

/**
 * What a {@link Replica} has learnt of one other keeper since its own start.
 *
 * <p>A restarted keeper may have forgotten that it fenced its node for a newer copy, and the third
 * keeper may be the only other one that knows. So it would have to wait for the third, even if that
 * is dead. To avoid this, a keeper that misses the third gives this peer a <em>pledge</em>: it will
 * count for no epoch that the peer has not promised too. While the peer holds the pledge it knows
 * of every fencing, and after a restart its word alone is enough. A pledge serves for one restart,
 * and binds only the life that gave it, so a peer that falsely claims one binds nobody.
 *
 * <p>The restarted keeper must still learn what it saved with the third, which only its node can
 * say. So while the node is silent and this peer's log equals its own, it makes the pledge
 * <em>idle</em>: it takes no entry until it has taken the pledge back. The peer then holds every
 * save, and <em>covers</em> it. A keeper that is about to stop does so too, node or no node.
 */
final class Peer {
  /** After this many unanswered probes it is taken to be away. */
  private static final int AWAY_PROBES = 5;

  /** How the replica stands with its node. */
  enum Activity {
    FED,
    SILENT,
    LEAVING
  }

  long incarnation;

  /** Its head, if it has answered the latest probe. */
  @Nullable Position head;

  /** Its head when it last answered. */
  @Nullable Position lastHead;

  /** Whether it has answered since the replica's start, or the last change of keepers. */
  boolean hasAnswered;

  /** The lowest of those heads that proved anything. */
  private @Nullable Position lowestHead;

  /** Whether we hold a pledge of its. */
  boolean hasPledged;

  /** Whether we held one when it last restarted. */
  boolean hadPledged;

  /** Whether it says that it holds a pledge from this life of ours or the one before. */
  boolean vouches;

  final Allowance allowance = new Allowance();

  /** Whether the pledge that we hold is idle. */
  boolean isIdle;

  /** Whether the one that we held when it last restarted was. */
  boolean wasIdle;

  /** Whether it says that it holds an idle pledge from this life of ours or the one before. */
  boolean covers;

  /** Whether it would still need the third keeper to let a node start. */
  boolean waitsForThird;

  private long promised;
  private long view;
  private boolean holdsOurPledge;

  /** The view in which a pledge of ours may yet reach it, or 0. */
  private long pledgedInView;

  /** Whether it may hold an idle pledge from this life of ours. */
  private boolean keepsUsIdle;

  private int unanswered;

  /** Until its first answer, whether it may be a former peer that still has a pledge of ours. */
  private boolean mayBeFormerHolder;

  Peer(boolean mayBeFormerHolder) {
    this.mayBeFormerHolder = mayBeFormerHolder;
  }

  void onSummary(Summary summary) {
    unanswered = 0;
    promised = summary.promise().epoch();
    head = summary.head();
    lastHead = head;
    vouches = summary.holdsPledge();
    holdsOurPledge = vouches && (mayHoldOurPledge() || mayBeFormerHolder);
    covers = summary.covers();
    keepsUsIdle |= covers && mayBeFormerHolder;
    mayBeFormerHolder = false;
    waitsForThird = summary.waitsForThird();
    if (summary.view() != 0 && summary.view() != view) {
      view = summary.view();
      pledgedInView = 0;
    }
    keepsUsIdle &= mayHoldOurPledge();
    hasAnswered = true;
    // Any such answer since our start covers what we may have lost. The lowest is a target that
    // stands still under load, and that drops if the peer loses a tail that was never saved.
    if ((covers || !waitsForThird) && (lowestHead == null || lowestHead.isAfter(summary.head()))) {
      lowestHead = summary.head();
    }
  }

  void forgetAnswers() {
    hasAnswered = false;
    lowestHead = null;
  }

  /** Whether a log that ends here falls short of a head that this peer has stood by. */
  boolean claimsMoreThan(Position ourHead) {
    return lowestHead != null && lowestHead.isAfter(ourHead);
  }

  /** One that no longer answers is no source. */
  Probe probe(long ourIncarnation, Position ourHead, Pledge pledge) {
    head = null;
    unanswered = Math.min(unanswered + 1, AWAY_PROBES);
    boolean gives = pledge == Pledge.GIVE || pledge == Pledge.IDLE;
    if (gives) {
      pledgedInView = view;
    }
    keepsUsIdle |= pledge == Pledge.IDLE;
    return new Probe(ourIncarnation, ourHead, pledge, gives ? view : 0);
  }

  /** What to do about our pledge to this peer, if we have promised this epoch. */
  Pledge pledgeDue(Peer third, long ourPromise, Position ourHead, Activity activity) {
    boolean isAhead = head != null && head.isAfter(ourHead);
    boolean wantsEntries = activity == Activity.FED || (activity == Activity.SILENT && isAhead);
    if (third.unanswered == 0 || (keepsUsIdle && wantsEntries)) {
      return mayHoldOurPledge() ? Pledge.TAKE_BACK : Pledge.KEEP;
    }
    // With two pledges out, a later life could go on by one and leave the other standing.
    if (third.unanswered < AWAY_PROBES
        || third.mayHoldOurPledge()
        || unanswered > 0
        || promised < ourPromise) {
      return Pledge.KEEP;
    }
    if (!holdsOurPledge) {
      return Pledge.GIVE;
    }
    boolean hasAll = head != null && !ourHead.isAfter(head);
    return !wantsEntries && hasAll && !isCovering() ? Pledge.IDLE : Pledge.KEEP;
  }

  void onRestarted(long newIncarnation) {
    incarnation = newIncarnation;
    hadPledged = hasPledged;
    hasPledged = false;
    wasIdle = isIdle;
    isIdle = false;
  }

  void onPledge(boolean taken, boolean idle) {
    hasPledged |= taken;
    isIdle |= taken && idle;
    wasIdle = false;
  }

  void onPledgeTakenBack() {
    hasPledged = false;
    hadPledged = false;
    isIdle = false;
    wasIdle = false;
  }

  /** Whether a log that ends here has come as far as this peer's was. */
  boolean isMergedInto(Position ourHead) {
    return lowestHead != null && !lowestHead.isAfter(ourHead);
  }

  boolean isAway() {
    return unanswered == AWAY_PROBES;
  }

  boolean keepsUsIdle() {
    return keepsUsIdle;
  }

  boolean isCovering() {
    return keepsUsIdle && covers;
  }

  /** Whether it has missed a probe, and is not yet taken to be away. */
  boolean isInDoubt() {
    return unanswered > 0 && unanswered < AWAY_PROBES;
  }

  boolean holdsOurPledge() {
    return holdsOurPledge;
  }

  /** Whether our pledge, if we gave one, lets us count for this epoch. */
  boolean allows(long epoch) {
    return !mayHoldOurPledge() || promised >= epoch;
  }

  boolean mayHoldOurPledge() {
    return holdsOurPledge || pledgedInView != 0;
  }
}
