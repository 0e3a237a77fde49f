package org.keelrow.protocol.party.lease;

import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.doc.Verdict;

/**
 * The money that a party has in one lease, which is what the lease adds to its totals.
 *
 * @param placed the part of the principal that proxies hold, while the lease is being installed
 * @param reserve after a verdict, its unspent reserve and the interest that it is still owed
 * @param hops a bit for each hop whose channel carries it, or is about to
 * @param reserveLacking what a first end with a short mandate has asked its owner to deposit
 * @param coversNoFee whether a hub's interest by the end of the term would not pay for a hand-off
 * @param gains after a verdict, by how much its left and right proxy pay it more than it locked
 */
record Exposure(
    LeaseView.Stage stage,
    long principal,
    long placed,
    long reserve,
    long deadline,
    boolean atRisk,
    boolean mayNeedTheLedger,
    long inPot,
    int unjudgedPots,
    int potBonds,
    int hops,
    boolean coversNoFee,
    long reserveLacking,
    Amounts gains) {
  static final Exposure NONE =
      new Exposure(
          LeaseView.Stage.ENDED, 0, 0, 0, 0, false, false, 0, 0, 0, 0, false, 0, Amounts.NONE);

  private static final int EVERY_HOP = -1;

  private Exposure(
      LeaseView.Stage stage,
      long principal,
      long reserve,
      long deadline,
      boolean atRisk,
      long inPot,
      int hops,
      boolean coversNoFee,
      long reserveLacking) {
    this(
        stage,
        principal,
        0,
        reserve,
        deadline,
        atRisk,
        true,
        inPot,
        0,
        0,
        hops,
        coversNoFee,
        reserveLacking,
        Amounts.NONE);
  }

  static Exposure of(LeaseState lease, Params params) {
    Status.Unjudged pot = lease.unjudged();
    Verdict verdict = Grounds.likelyVerdict(lease, params);
    Exposure money = verdict == null ? whileRunning(lease, params) : after(lease, verdict);
    return pot == null
        ? money
        : money.withUnjudgedPot(pot.sender() == lease.partyAt(lease.position));
  }

  boolean crosses(int hop) {
    return (hops & 1 << hop) != 0;
  }

  private static Exposure whileRunning(LeaseState lease, Params params) {
    long principal = lease.isHub() ? lease.terms.total() : lease.terms.stakes().of(lease.endSide());
    Placed right = lease.proxies.on(lease.position);
    long reserve = right == null ? 0 : right.proxy().reserve();
    LeaseVersion.Active active = lease.active();
    LeaseVersion term = active != null ? active : lease.round.draft();
    boolean coversNoFee =
        lease.isHub()
            && term instanceof LeaseVersion.Active known
            && !UnpaidWork.earnsAFee(params, lease, known, known.deadline());
    if (active == null) {
      long placed = 0;
      for (int hop : lease.hops()) {
        placed += lease.proxy(hop) == null ? 0 : lease.terms.stakes().of(lease.sideOn(hop));
      }
      return new Exposure(
          LeaseView.Stage.INSTALLING,
          principal,
          placed,
          reserve,
          0,
          false,
          true,
          0,
          0,
          0,
          EVERY_HOP,
          coversNoFee,
          0,
          Amounts.NONE);
    }
    boolean atRisk =
        !(lease.ending.exit() instanceof Exit.None) || lease.ending.handOffUntil().isPresent();
    LeaseView.Stage stage =
        atRisk || lease.isLeaving() || lease.ending.isClosing()
            ? LeaseView.Stage.LEAVING
            : LeaseView.Stage.ACTIVE;
    return new Exposure(
        stage,
        principal,
        reserve,
        active.deadline(),
        atRisk,
        0,
        EVERY_HOP,
        coversNoFee,
        right == null ? 0 : Math.max(0, lease.mandates.reserveWanted() - right.proxy().funded()));
  }

  static Exposure after(Holding lease, Verdict verdict) {
    long owed = 0;
    long withInterest = 0;
    int hops = 0;
    Amounts gains = Amounts.NONE;
    for (int hop : lease.hops()) {
      Proxy proxy = lease.proxy(hop);
      if (proxy != null) {
        hops |= 1 << hop;
        long pays = ProxyMoney.lockedIn(proxy, lease, hop, verdict);
        long gain = pays - ProxyMoney.lockedIn(proxy, lease, hop, null);
        gains = gains.plus(Amounts.seenBy(lease.sideOn(hop), 0, gain));
        withInterest += pays;
        owed += lease.principalDue(hop, verdict);
      }
    }
    boolean unpaidEnd = !lease.isHub() && !lease.isCollected();
    long inPot =
        unpaidEnd && verdict instanceof Verdict.HandedOff
            ? lease.terms().stakes().of(lease.endSide())
            : 0;
    if (hops != 0) {
      return new Exposure(
          LeaseView.Stage.RECOVERING,
          owed,
          0,
          withInterest - owed,
          0,
          false,
          true,
          inPot,
          0,
          0,
          hops,
          false,
          0,
          gains);
    }
    return unpaidEnd
        ? new Exposure(LeaseView.Stage.ENDED, 0, 0, 0, false, inPot, 0, false, 0)
        : NONE;
  }

  /** The sender's reserve stays until the pot is judged, since its bond is out until then. */
  Exposure withUnjudgedPot(boolean own) {
    return new Exposure(
        stage,
        principal,
        placed,
        reserve,
        deadline,
        atRisk,
        mayNeedTheLedger || own,
        inPot,
        1,
        own ? 1 : 0,
        hops,
        coversNoFee,
        reserveLacking,
        gains);
  }
}
