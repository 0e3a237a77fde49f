package org.keelrow.protocol.party.lease;

import java.util.Objects;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.party.seam.ChannelFacts;
import org.keelrow.protocol.party.seam.LeaseToContract;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/**
 * Whether a party takes part in a lease, and whether it may sign a version of it (rules 5 to 7).
 */
final class LeaseChecks {

  /**
   * Each renewal leaves events, so a lease has this many, and one more for each window of its age.
   */
  private static final int RENEWALS_AT_ONCE = 64;

  private LeaseChecks() {}

  /** Refuses a new lease unless its first term is sound and this party can and will carry it. */
  static void admit(LeaseContext c, LeaseState lease, LeaseVersion.Active draft) {
    LeaseTerms terms = lease.terms;
    Refusal.EXPIRED.unless(c.height() <= terms.armBy(), "arm-by has passed");
    Refusal.INVALID.unless(
        terms.armBy() <= c.margins.armBy(c.height())
            && draft.number() == 1
            && isInTheEdition(c, draft)
            && draft.from() <= c.height()
            && draft.deadline() >= c.margins.earliestDeadline(terms)
            && draft.deadline() <= c.height() + c.params.lease()
            && draft.deadline() - draft.from() <= c.params.lease()
            && draft.loans().stream().allMatch(loan -> loan.accrued() == 0),
        "the first term must end over three windows from now and within the lease length");
    // The ledger would give it no verdict, so a proxy in a closed channel could never be paid.
    Refusal.NOT_FOUND.unless(
        terms.parties().stream().allMatch(party -> c.directory.listing(party) != null),
        "the path names an account that does not exist");
    for (int hop : lease.hops()) {
      ChannelFacts channel = c.port.channel(terms.channels().get(hop));
      if (channel == null || !channel.status().joins(lease.partyAt(hop), lease.partyAt(hop + 1))) {
        throw Refusal.INVALID.because("a hop names the wrong channel");
      }
      Refusal.DISPUTED.unless(channel.isUsable(), "a channel is closing");
      Amounts locks = firstProxy(c, lease, draft, hop).locks(terms);
      Refusal.NO_CAPACITY.unless(
          channel
              .freeNow()
              .covers(Amounts.seenBy(lease.sideOn(hop), locks.first(), locks.second())),
          "a channel has too little free");
    }
    // After such a claim the ledger may have dealt with the lease, unseen by this party.
    Refusal.DISPUTED.unless(
        !c.directory.edition().hasTail()
            || terms.channels().stream()
                .map(c.directory::channel)
                .allMatch(channel -> channel != null && channel.isUsable()),
        "a channel of the path is closing");
    if (lease.isHub()) {
      admitAsHub(c, lease, draft);
      return;
    }
    passTheGate(c, lease, draft);
    if (lease.isLast()) {
      // It would not know of a fast hand-off from before it had the lease. Hubs stop sooner.
      Refusal.EXPIRED.unless(
          c.height() <= c.params.lastJoin(terms.armBy()), "it came too late to arm in time");
      c.port.send(new LeaseToContract.Offered(terms.contract(), terms));
    }
  }

  /** Whether a draft continues the held term, with all the interest earned so far. */
  static boolean continues(LeaseContext c, LeaseState lease, LeaseVersion.Active draft) {
    LeaseVersion.Active term = lease.active();
    if (term == null
        || LeaseInterest.hasStopped(lease)
        || draft.rank() < lease.nextRank()
        || !isInTheEdition(c, draft)
        || !isNumberInBounds(c, lease, draft)
        || draft.from() < term.from()
        || draft.from() > Math.min(c.height(), term.deadline())
        || draft.deadline()
            < Math.max(lease.round.greatestDeadline(), c.margins.shortestRenewal(c.height()))
        || draft.deadline() > c.height() + c.params.lease()) {
      return false;
    }
    return (!lease.isHub() || lease.round.hasRoomForARenewal())
        && !LeaseInterest.couldBeRepriced(c, lease, term, draft)
        && (draft.isSameRound(term)
            ? Extensions.isSound(c, lease, term, draft)
            : draft.number() > term.number()
                && lease.round.unfinished().stream()
                    .allMatch(other -> other.number() <= draft.number())
                && LeaseInterest.isRight(c, lease, term, draft));
  }

  static boolean isNumberInBounds(LeaseContext c, LeaseState lease, LeaseVersion.Active term) {
    return term.number()
        <= RENEWALS_AT_ONCE + (c.height() - lease.terms.armBy()) / c.margins.window();
  }

  /**
   * Whether a hub's published price is met, from when it has had that price. An end is paid
   * nothing.
   */
  static boolean paysEnough(LeaseContext c, LeaseState lease, LeaseVersion.Active draft) {
    Profile.Offer offer = c.offers.of(c.account);
    return !lease.isHub()
        || offer == null
        || (draft.loans().get(lease.position - 1).ratePpm() >= offer.ratePpm()
            && !LeaseInterest.isBackdated(c, lease, draft));
  }

  /** Whether a hub declines this renewal or extension. */
  static boolean declines(LeaseContext c, LeaseState lease, LeaseVersion.Active draft) {
    return declinesRenewal(c, lease)
        || (continues(c, lease, draft) && Extensions.needsTooMuch(c, lease, draft));
  }

  static boolean declinesRenewal(LeaseContext c, LeaseState lease) {
    Policy.Lending lending = c.policy().lending();
    return lease.isHub()
        && (lease.isLeaving()
            || lending.draining()
            || !lending.renew()
            || c.offers.of(c.account) == null);
  }

  /** Moves a hub's deadline earlier, a window at a time, out of spans too full to exit in time. */
  static LeaseVersion.Active flatten(LeaseContext c, LeaseState lease, LeaseVersion.Active draft) {
    // A restart may have lost a renewal that it passed on, and others may have signed it as it was.
    if (lease.isRenewedBy(draft)
        && draft.from() <= c.startedAt()
        && c.height() <= c.startedAt() + 2L * c.margins.window()) {
      return draft;
    }
    long signed = lease.round.greatestDeadline();
    long earliest =
        Math.max(
            Math.max(
                draft.mandated() ? c.margins.leastExtension(signed) : signed,
                c.margins.earliestDeadline(lease.terms)),
            Math.max(
                c.height() + c.params.lease() / 2,
                c.margins.shortestRenewal(c.height()) + c.margins.window()));
    long crowded = c.margins.handOffsPerBlock() * c.margins.window() / 8;
    long deadline = draft.deadline();
    while (lease.isHub()
        && c.totals.endingAround(deadline) > crowded
        && deadline - c.margins.window() >= earliest) {
      deadline -= c.margins.window();
    }
    return draft.endingAt(deadline);
  }

  /** Whether this party may still sign any version at all. */
  static boolean isOpenToSigning(LeaseContext c, LeaseState lease) {
    return !lease.isAbandoned()
        && !lease.ending.hasSeenAPot()
        && !lease.hasSignedClose()
        && lease.verdict() == null
        && !lease.ending.isDue()
        && !lease.ending.mayLandAfter(c.height());
  }

  static boolean maySign(LeaseContext c, LeaseState lease, LeaseVersion version) {
    return isOpenToSigning(c, lease)
        && Grounds.counts(lease)
        && switch (version) {
          case LeaseVersion.Active active -> maySignTerm(c, lease, active);
          case LeaseVersion.Closed closed ->
              agreesToClose(c, lease, closed) && isReserved(c, lease, closed);
        };
  }

  /** Whether the interest is right and up to date and, for an end, the split is the contract's. */
  static boolean agreesToClose(LeaseContext c, LeaseState lease, LeaseVersion.Closed closed) {
    LeaseVersion.Active term = lease.active();
    return term != null
        && closed.asOf() >= term.from()
        && !isTooOld(c, lease, closed)
        && (!lease.isFirst() || closed.asOf() <= c.height())
        && LeaseInterest.isRight(c, lease, term, closed)
        && (lease.isHub() || Objects.equals(Pots.leftShare(c, lease), closed.leftShare()));
  }

  /** A hub earns nothing after a close's date, so it signs none that is over three windows old. */
  static boolean isTooOld(LeaseContext c, LeaseState lease, LeaseVersion.Closed closed) {
    return lease.isHub() && closed.asOf() < c.height() - 3L * c.margins.window();
  }

  /** A close after a torn renewal may owe more than the held term's reserve. */
  private static boolean isReserved(LeaseContext c, LeaseState lease, LeaseVersion.Closed closed) {
    if (!lease.isHub()) {
      return true;
    }
    Proxy left = lease.proxy(lease.position - 1);
    return (left == null ? 0 : left.funded()) >= closed.verdict().interestOn(lease.position - 1)
        && !c.channelOf(lease, lease.position - 1).neighbourIsInDebt();
  }

  private static boolean maySignTerm(
      LeaseContext c, LeaseState lease, LeaseVersion.Active version) {
    boolean again = lease.round.isPresumed(version);
    if (!isWanted(c, lease, version)
        || (version.rank() <= lease.round.signedRank() && !again)
        || version.deadline() < c.margins.earliestDeadline(lease.terms)) {
      return false;
    }
    boolean renews = lease.isRenewedBy(version);
    boolean inTime =
        renews
            ? continues(c, lease, version)
            : c.height() <= lease.terms.armBy() && (again || !lease.round.hasSigned());
    // The second end does not let a lease that backs nothing go on locking its stake.
    if (!inTime || (lease.isLast() && renews && Pots.leftShare(c, lease) != null)) {
      return false;
    }
    for (int hop : lease.hops()) {
      Proxy proxy = lease.proxy(hop);
      if (proxy == null
          || !c.channelOf(lease, hop).isUsable()
          || c.channelOf(lease, hop).neighbourIsInDebt()
          || (hop < lease.position
              && proxy.funded() < LeaseInterest.reserveFor(lease.terms, version, hop, c.params))
          || (lease.isFirst()
              && version.mandated()
              && proxy.funded() < EndMandates.reserveFor(c, lease, version))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Whether a term is the draft, perhaps shortened. An extension need not be, since the first end's
   * renewal may have taken its place as the draft after later hubs had signed it.
   */
  private static boolean isWanted(LeaseContext c, LeaseState lease, LeaseVersion.Active version) {
    if (lease.round.draft() instanceof LeaseVersion.Active draft) {
      LeaseVersion.Active held = lease.active();
      return draft.isSameRound(version)
          ? version.deadline() <= draft.deadline()
          : lease.isHub()
              && held != null
              && held.isSameRound(version)
              && paysEnough(c, lease, version)
              && !declines(c, lease, version);
    }
    return false;
  }

  private static boolean isInTheEdition(LeaseContext c, LeaseVersion.Active draft) {
    return !draft.mandated() || c.directory.edition().hasMandates();
  }

  private static Proxy firstProxy(
      LeaseContext c, LeaseState lease, LeaseVersion.Active draft, int hop) {
    return new Proxy(lease.address, LeaseInterest.reserveFor(lease.terms, draft, hop, c.params), 0);
  }

  private static void passTheGate(LeaseContext c, LeaseState lease, LeaseVersion.Active draft) {
    for (int hop : lease.hops()) {
      LockGate.require(c, lease, hop, firstProxy(c, lease, draft, hop));
    }
  }

  private static void admitAsHub(LeaseContext c, LeaseState lease, LeaseVersion.Active draft) {
    long total = lease.terms.total();
    Profile.Offer offer = c.offers.of(c.account);
    Policy.Lending lending = c.policy().lending();
    Refusal.DECLINED.unless(
        offer != null && offer.lends(total) && !lending.draining(), "not lending this");
    Refusal.RATE_TOO_LOW.unless(paysEnough(c, lease, draft), "the rate is below the offer");
    passTheGate(c, lease, draft);
    Refusal.OVERLOADED.unless(
        c.height() <= c.margins.lastOffer(lease.terms), "it came too late to arm in time");
    // Hand-offs start by the last quarter of a term at the latest.
    Refusal.NO_CAPACITY.unless(
        c.totals.openLeases() < c.margins.handOffsPerBlock() * c.params.lease() / 4,
        "the ledger could not hand off more in time");
    try {
      Refusal.NO_CAPACITY.unless(!c.overQuota.getAsBoolean(), "over the keepers' quota");
      c.totals.unpaid.check(c, lease);
      c.totals.unarmed.admit(c, lease);
    } catch (Refused noRoom) {
      if (!c.totals.successors.admit(c, lease)) {
        throw noRoom;
      }
    }
    c.totals.unarmed.holdBackUnlessOnCredit(lease);
    c.totals.unpaid.admitted(c, lease);
  }
}
