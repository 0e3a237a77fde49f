package org.keelrow.protocol.party.core;

import java.util.List;

/**
 * The rule that no wait makes work: nothing is repeated, reread or rewritten because of a delay
 * that this node or a working peer is already serving. That work would only lengthen the delay.
 *
 * <p>A peer can claim to be late, and any member can keep this node's mail old. So silence holds
 * nothing for over {@link Margins#repeatWait}, and what others can stretch has a bound, unless it
 * holds up only mail for the one who stretches it. See journal/no-wait-makes-work.md.
 */
public final class Delays {
  /** Outside a rush a neighbour may put off a pot for two blocks, and needs one to answer. */
  private static final int LEAST_BLOCKS = 3;

  /** An ask, and the ping that follows it, take up to so many blocks to show who is late. */
  private static final int BLOCKS_TO_ASK = 3;

  /** After so many blocks with no rush and no repayment, a party is out of the thick of an exit. */
  private static final int QUIET_BLOCKS = 2;

  private final MachineContext c;
  private long repaidAt = Long.MIN_VALUE;
  private long rushAt = Long.MIN_VALUE;
  private boolean isLateInAnExit;

  Delays(MachineContext c) {
    this.c = c;
  }

  public void onBlock(boolean lateInAnExit) {
    isLateInAnExit = lateInAnExit;
    rushAt = c.isRush() ? c.height() : rushAt;
  }

  /** A removal that a fast hand-off brought has come to count. */
  public void onRepaid() {
    repaidAt = c.height();
  }

  /**
   * Whether this party is in the thick of an exit, and a pot that it took in at that height is so
   * new that its neighbour is most likely only behind, whatever that has said.
   */
  public boolean isEarlyInAnExit(long since) {
    return (c.isRush() || repaidAt >= c.height() - QUIET_BLOCKS)
        && c.height() < since + c.margins.repeatWait();
  }

  /**
   * Whether a mass exit's repayment only waits its turn, here or at the neighbour. Those queues are
   * backlog, which an ask for credit passes, so its answer says whether any is left.
   *
   * @param since when the wait began
   * @param movedAt when this party last had a step of that channel's repayments to take
   */
  public boolean servesRepayment(int neighbour, long since, long movedAt) {
    if (c.height() >= since + c.margins.servedWait()) {
      return false;
    }
    long from = Math.max(since, movedAt);
    long waited = c.height() - from;
    long repeatWait = c.margins.repeatWait();
    // In the thick of it every neighbour is behind, and to ask them all would add to their mail.
    boolean thick = Math.max(rushAt, repaidAt) >= c.height() - QUIET_BLOCKS;
    if (waited < LEAST_BLOCKS || (thick && waited < repeatWait - BLOCKS_TO_ASK)) {
      return true;
    }
    return switch (c.credit.standingOf(neighbour, from + LEAST_BLOCKS)) {
      case LATE -> true;
      case CAUGHT_UP -> c.mailWaited() > 0;
      case SILENT -> waited < repeatWait;
    };
  }

  /** A late neighbour that has not been heard in a channel since this height is pinged there. */
  public long quietSince() {
    return c.height() - 2 * c.margins.repeatWait();
  }

  /**
   * From when its silence counts, if it is pinged now for a payout that it has owed since a height.
   * One that has never answered gains no time by the wait, and one that has gets a whole window.
   */
  public long silentSince(long owedSince, long heardAt) {
    long due = owedSince + LEAST_BLOCKS;
    return heardAt >= due ? c.height() : Math.clamp(due, quietSince(), c.height());
  }

  /** Whether a hand-off's event has waited long enough, and not for this party's own backlog. */
  public boolean isEventDue(long since) {
    return !isLateInAnExit && c.height() >= since + c.margins.repeatWait();
  }

  /** Whether a ping may lie unread at a late neighbour, or its answer here. */
  public boolean servesPing(int neighbour, long sentAt) {
    return c.height() < sentAt + c.margins.repeatWait()
        && (c.mailWaited() > 0 || c.credit.hasSaidItIsLate(neighbour));
  }

  /** Whether the neighbour's node runs, and this one is too far behind to hear it in a channel. */
  public boolean cannotHear(int neighbour) {
    return c.mailWaited() > c.margins.repeatWait()
        && c.credit.standingOf(neighbour, 0) != Credit.Standing.SILENT;
  }

  /**
   * Whether a debt may be unpaid only because the neighbour or this node is overloaded. That
   * excuses minutes, which is longer than the patience only on a fast clock.
   */
  public boolean excusesDebt(int neighbour, long since) {
    return c.height() < since + c.margins.overloadWait()
        && (c.credit.standingOf(neighbour, 0) == Credit.Standing.LATE
            || c.credit.isRecovering(neighbour)
            || cannotHear(neighbour));
  }

  /**
   * Whether any other proposal for a channel, or its answer, may lie unread. It may carry hundreds
   * of changes, so it goes again only once the neighbour has read past it, and this node past where
   * the answer would be.
   *
   * @param overdue for how many blocks its repeat has been due
   */
  public boolean servesProposal(int neighbour, long sentAt, long overdue) {
    boolean unread =
        overdue < c.margins.repeatWait()
            ? !c.credit.hasRead(neighbour, sentAt)
            : c.credit.isStillReading(neighbour, sentAt);
    return unread || overdue < Math.min(c.mailWaited(), c.margins.window());
  }

  /**
   * Whether any other removal, such as a close's, may lie unread here or at a neighbour that is
   * known to be late. It asks nobody, since an ask that is delayed on its way slows opens.
   */
  public boolean servesRemoval(int neighbour, long since) {
    return c.height() < since + c.margins.servedWait()
        && (c.mailWaited() > 0 || c.credit.hasSaidItIsLate(neighbour));
  }

  /** Whether one of these says that it is late. A renewal has hours, so it can wait for that. */
  public boolean servesRenewal(long since, List<Integer> parties) {
    return c.height() < since + c.margins.servedWait()
        && parties.stream()
            .anyMatch(party -> c.credit.standingOf(party, since) == Credit.Standing.LATE);
  }

  /**
   * Whether a lease's round may only be waiting in this node's mail, or in that of one of these.
   * Once it is old, only a peer that is far behind and still reading is spared a repeat.
   */
  public boolean servesRound(Credit.Subject lease, long since, List<Integer> parties) {
    long lately = c.height() - c.margins.repeatWait();
    return since > lately
        ? c.credit.waitsForAny(lease, parties) || c.mailWaited() > 0
        : parties.stream().anyMatch(party -> c.credit.isStillReading(party, lately));
  }
}
