package org.keelrow.protocol.party.lease;

import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.rules.Refusal;

/**
 * Takes a lease as far as its stored facts allow. Messages and statuses only add to those facts.
 */
final class Leases {
  private Leases() {}

  /**
   * Does what is due and puts the lease back on the agenda.
   *
   * @param repeat whether a wait has run out, so that what went unanswered is sent again
   */
  static void advance(LeaseContext c, LeaseState lease, boolean repeat) {
    if (!lease.round.hasSigned() && !lease.isAbandoned()) {
      watchArming(c, lease);
    }
    if (repeat) {
      LeaseClaims.answer(c, lease);
    }
    Verdict verdict = Grounds.toRemove(c, lease);
    if (lease.isHub() && (lease.isArmed() || verdict != null)) {
      c.totals.unarmed.decided(c, lease);
      c.totals.successors.decided(c, lease);
    }
    if (verdict == null) {
      if (lease.isFirst()) {
        LeaseDrafts.advance(c, lease, repeat);
      }
      LeaseVersion.Active held = lease.active();
      if (held != null && !lease.isHub()) {
        EndMandates.advance(c, lease, held, repeat);
      } else if (held != null && lease.position == 1) {
        Extensions.advance(c, lease, held, repeat);
      }
      LeaseRounds.advance(c, lease, repeat);
      LeaseVersion.Active term = lease.active();
      if (term != null && c.fastHandOffs.awaitsItsClaim(c, lease)) {
        lease.wakeBy(c.height() + 1);
      } else if (term != null) {
        LeaseExit.advance(c, lease, term, repeat);
      }
    }
    LeaseProxies.advance(c, lease, verdict, repeat);
    if (verdict != null) {
      Arrears.collect(c, lease, verdict, repeat);
    }
    LeaseClaims.advance(c, lease, repeat);
    Status.Unjudged pot = lease.unjudged();
    if (pot != null) {
      c.potClaims.advance(c, lease, pot, verdict);
    }
    if (!lease.isHub() && !lease.isCollected()) {
      Pots.advance(c, lease, verdict, repeat);
    } else if (LatePots.isUnpaid(lease)) {
      LatePots.advance(c, lease, repeat);
    }
    SpareLeases.leaveNotice(c, lease);
    if (!lease.ending.requests().isEmpty() && Grounds.likelyVerdict(lease, c.params) != null) {
      answerHandOffRequests(c, lease);
    }
    if (verdict != null) {
      forgetInTime(c, lease);
    }
    Repayments.advance(c, lease, repeat);
    if (!lease.isSaved() || (!repeat && lease.answerTo(lease.status()) != null)) {
      // In case of a restart before the save is heard of, or of an answer that is lost.
      lease.wakeBy(c.margins.retry(lease.since(), c.height()));
    }
    boolean justMoved =
        lease.inFlight.repaying || (lease.status() == null && lease.since() == c.height());
    lease.schedule(c, c.agenda, lease.address, justMoved);
  }

  private static void answerHandOffRequests(LeaseContext c, LeaseState lease) {
    Status.Pot pot = lease.pot();
    for (long id : lease.ending.requests()) {
      if (pot != null) {
        c.requests.succeed(id, new Reply.Done(lease.address, pot.height(), null));
      } else {
        c.requests.resolve(
            id, new Reply.Failed(Refusal.CONTRACT_ENDED, "the lease has ended without a hand-off"));
      }
    }
    lease.ending.answered();
  }

  /** Whether no proxy of this party is in any channel version that could still stand. */
  static boolean areProxiesGone(LeaseContext c, LeaseState lease) {
    for (int hop : lease.hops()) {
      if (lease.proxy(hop) != null) {
        return false;
      }
      // Only an add that was refused or crossed can put it back.
      if (!lease.round.hasSigned() && c.channelOf(lease, hop).mayChange(lease.address)) {
        lease.wakeBy(c.margins.retry(lease.since(), c.height()));
        Arrears.countUptime(c, lease);
        return false;
      }
    }
    return true;
  }

  private static void watchArming(LeaseContext c, LeaseState lease) {
    boolean usable = true;
    for (int hop : lease.hops()) {
      usable &= c.channelOf(lease, hop).isUsable();
    }
    if (!usable || lease.status() != null || c.height() > lease.terms.armBy()) {
      LeaseRounds.decline(c, lease, 1, lease.position, usable ? Refusal.EXPIRED : Refusal.DISPUTED);
      lease.abandonIfUnsigned("not armed in time", c.height());
    }
    lease.wakeBy(lease.terms.armBy() + 1);
  }

  /** Rule 8: the record stays until no hand-off that it would have to answer can be taken. */
  private static void forgetInTime(LeaseContext c, LeaseState lease) {
    if (!areProxiesGone(c, lease) || !EndedLeases.isDecided(lease)) {
      return;
    }
    long horizon = EndedLeases.horizon(lease, c.margins);
    // The first end paid the interest, so it keeps the papers for as long as its statement.
    long safe = lease.isFirst() ? c.margins.papersUntil(horizon) : horizon;
    if (c.height() <= safe) {
      lease.wakeBy(safe + 1);
    } else if (EndedLeases.mayLeave(c, lease)) {
      c.leases.delete(lease);
    } else {
      lease.wakeBy(c.height() + c.margins.patience());
    }
  }
}
