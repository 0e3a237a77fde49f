package org.keelrow.protocol.party.lease;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.party.core.Credit;
import org.keelrow.protocol.party.seam.ContractToLease;
import org.keelrow.protocol.rules.Refusal;

/**
 * The first end's part: it drafts every version, prices it from the hubs' offers, and repeats it.
 */
final class LeaseDrafts {

  private LeaseDrafts() {}

  /** Starts a lease for a contract through the given hubs. */
  static LeaseState open(LeaseContext c, ContractToLease.LeaseWanted wanted) {
    List<Integer> hubs = wanted.hubs();
    Route route = wanted.route();
    List<Integer> parties = new ArrayList<>(hubs);
    parties.addFirst(c.account);
    parties.add(wanted.peer());
    List<Integer> channels = new ArrayList<>();
    for (int hop = 0; hop <= hubs.size(); hop++) {
      Integer channel = c.directory.neighbours(parties.get(hop)).get(parties.get(hop + 1));
      if (channel == null) {
        throw Refusal.NO_PATH.because(
            "parties "
                + parties.get(hop)
                + " and "
                + parties.get(hop + 1)
                + " have no open channel");
      }
      channels.add(channel);
    }
    // This party would not know such a channel, nor would a hub wait for its block.
    Refusal.NOT_READY.unless(
        !c.directory.hasAChannelNewerThan(c.height()), "a channel has just been opened");
    LeaseTerms terms =
        new LeaseTerms(
            wanted.contract(),
            parties,
            channels,
            wanted.stakes(),
            c.margins.armBy(c.height()),
            wanted.nonce());
    LeaseState lease = LeaseState.unarmed(terms.address(), terms, c.account);
    List<LeaseVersion.Loan> loans = new ArrayList<>();
    for (int hub : hubs) {
      long rate = rateOf(c, hub);
      Refusal.DECLINED.unless(
          rate >= 0,
          "party " + hub + " does not lend, or asks more than the policy's highest rate");
      loans.add(new LeaseVersion.Loan(0, rate));
    }
    long deadline =
        route.deadline() > 0 ? route.deadline() : c.margins.deadline(c.height(), lease.address);
    LeaseVersion.Active draft =
        new LeaseVersion.Active(
            1, c.height(), deadline, loans, c.directory.edition().hasMandates());
    LeaseChecks.admit(c, lease, draft);
    if (draft.mandated()) {
      EndMandates.plan(c, lease, draft);
    }

    LeaseRounds.begin(c, lease, draft, route.renewAt());
    return lease;
  }

  /** From when the held term is due to be renewed or extended. */
  static long renewAt(LeaseContext c, LeaseState lease, LeaseVersion.Active term) {
    // An extension keeps the start of the term that it extends.
    long from =
        term.mandated() ? Math.max(term.from(), term.deadline() - c.params.lease()) : term.from();
    return lease.round.renewAt().orElse((from + term.deadline()) / 2);
  }

  /** When the first end renews. If it has been away, its mandate is due before the term is. */
  static long draftAt(LeaseContext c, LeaseState lease, LeaseVersion.Active term) {
    long due = renewAt(c, lease, term);
    return term.mandated() && lease.round.renewAt().isEmpty()
        ? Math.min(
            due,
            Math.max(
                term.from() + c.params.lease() / 2,
                c.margins.wakingTurn(c.resumedAt(), lease.address)))
        : due;
  }

  static void advance(LeaseContext c, LeaseState lease, boolean repeat) {
    if (!LeaseChecks.isOpenToSigning(c, lease)) {
      return;
    }
    LeaseVersion.Active term = lease.active();
    LeaseVersion next = lease.round.draft();
    if (term != null) {
      if (EndMandates.isCatchingUp(c, lease, term)) {
        return;
      }
      Long share = Pots.leftShare(c, lease);
      if (share != null) {
        next = closing(c, lease, term, share);
      } else if (c.height() < draftAt(c, lease, term)) {
        lease.wakeBy(draftAt(c, lease, term));
      } else if (!lease.round.isDeclined()
          && !(next instanceof LeaseVersion.Closed)
          && !c.contractOf(lease).isSettled()
          && !wouldBackdateARise(c, lease, term)) {
        boolean renews =
            RenewalPrices.clear(c, lease, term)
                && (next != null || mayBeginRenewal(c, lease, term));
        next = renews ? renewal(c, lease, term) : null;
      }
    }
    if (next != null) {
      if (next instanceof LeaseVersion.Active draft
          && draft.mandated()
          && !draft.equals(lease.round.draft())) {
        EndMandates.plan(c, lease, draft);
      }
      if (!next.equals(lease.round.draft()) || (repeat && mayRepeat(c, lease, next))) {
        LeaseRounds.pass(c, lease, next);
      }
      lease.wakeBy(c.margins.retry(lease.since(), c.height()));
    }
  }

  /**
   * A renewal starts no later than the held term's deadline. If this end was away then, the hubs
   * may have lent the blocks since at the old rate, so a higher one waits for the present term.
   */
  private static boolean wouldBackdateARise(
      LeaseContext c, LeaseState lease, LeaseVersion.Active term) {
    return c.resumedAt() > term.deadline()
        && EndMandates.mayHaveBeenExtended(lease, term)
        && Extensions.raiser(c, lease, term) > 0;
  }

  private static boolean mayBeginRenewal(
      LeaseContext c, LeaseState lease, LeaseVersion.Active term) {
    return c.waitForCredit(
        lease,
        Credit.Subject.lease(lease.address),
        pacedBy(lease, term),
        lastWait(c, lease, term),
        true);
  }

  /** An open has only a window, and a close frees money, so only a renewal can wait long. */
  private static boolean mayRepeat(LeaseContext c, LeaseState lease, LeaseVersion draft) {
    LeaseVersion.Active term = lease.active();
    if (term == null || draft instanceof LeaseVersion.Closed) {
      // Each party passes a repeat on, so it would reach the slowest.
      List<Integer> path = lease.terms.parties();
      return !LeaseRounds.waitsInAQueue(c, lease, path.subList(1, path.size()));
    }
    List<Integer> path = pacedBy(lease, term);
    return c.height() >= lastWait(c, lease, term)
        || (!c.delays.servesRenewal(lease.since(), path.subList(1, path.size()))
            && c.credit.mayRepeat(Credit.Subject.lease(lease.address), path));
  }

  /** The last end signs nothing in a mandated lease's renewal, and may be away. */
  private static List<Integer> pacedBy(LeaseState lease, LeaseVersion.Active term) {
    return lease.terms.parties().subList(0, lease.terms.hubs() + (term.mandated() ? 1 : 2));
  }

  private static long lastWait(LeaseContext c, LeaseState lease, LeaseVersion.Active term) {
    return c.margins.renewalUnpaced(renewAt(c, lease, term), term.deadline(), c.startedAt());
  }

  private static LeaseVersion closing(
      LeaseContext c, LeaseState lease, LeaseVersion.Active term, long share) {
    if (lease.round.draft() instanceof LeaseVersion.Closed draft
        && draft.leftShare() == share
        && draft.asOf() > c.height() - c.margins.window() / 2) {
      return draft;
    }
    lease.ending.startClosing(c.height());
    return new LeaseVersion.Closed(
        share, c.height(), LeaseInterest.centsOwed(c, lease, term, c.height()));
  }

  /** The draft under way or, if prices have changed or it has grown old, a new one. */
  private static @Nullable LeaseVersion renewal(
      LeaseContext c, LeaseState lease, LeaseVersion.Active term) {
    LeaseVersion.Active draft = (LeaseVersion.Active) lease.round.draft();
    boolean current = draft != null && draft.deadline() > c.height() + c.params.lease() / 2;
    int number = lease.round.greatestNumber() + 1;
    long from = Math.min(c.height(), term.deadline());
    List<LeaseVersion.Loan> loans = new ArrayList<>();
    for (int hub = 0; hub < lease.terms.hubs(); hub++) {
      long rate = rateOf(c, lease.partyAt(hub + 1));
      if (rate < 0) {
        LeaseRounds.decline(c, lease, lease.nextRank(), hub + 1, Refusal.RATE_TOO_LOW);
        return null;
      }
      current = current && requireNonNull(draft).loans().get(hub).ratePpm() == rate;
      loans.add(new LeaseVersion.Loan(LeaseInterest.owed(c, lease, term, hub, from), rate));
    }
    long deadline =
        Math.max(
            Math.max(lease.round.greatestDeadline(), term.deadline()),
            c.margins.deadline(c.height(), lease.address));
    return current || !lease.round.hasRoomForARenewal()
        ? draft
        : new LeaseVersion.Active(
            number, from, deadline, loans, c.directory.edition().hasMandates());
  }

  /** A hub's published rate, or -1 if it has none that this party will pay. */
  private static long rateOf(LeaseContext c, int hub) {
    Profile.Offer offer = c.offers.of(hub);
    return offer == null || offer.ratePpm() > c.policy().trading().maxRatePpm()
        ? -1
        : offer.ratePpm();
  }
}
