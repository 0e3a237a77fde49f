package org.keelrow.protocol.party.lease;

import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Verdict;

/** The money that a party has in one lease, which is what the lease adds to its totals. */
record Exposure(
    LeaseView.Stage stage,
    long principal,
    long reserve,
    long deadline,
    boolean atRisk,
    boolean mayNeedTheLedger,
    long inPot,
    int unjudgedPots,
    int potBonds) {
  static final Exposure NONE = new Exposure(LeaseView.Stage.ENDED, 0, 0, 0, false, false, 0, 0, 0);

  private Exposure(
      LeaseView.Stage stage,
      long principal,
      long reserve,
      long deadline,
      boolean atRisk,
      long inPot) {
    this(stage, principal, reserve, deadline, atRisk, true, inPot, 0, 0);
  }

  static Exposure of(LeaseState lease, Params params) {
    Status.Unjudged pot = lease.unjudged();
    Verdict verdict = Grounds.likelyVerdict(lease, params);
    Exposure money = verdict == null ? whileRunning(lease) : after(lease, verdict);
    return pot == null
        ? money
        : money.withUnjudgedPot(pot.sender() == lease.partyAt(lease.position));
  }

  private static Exposure whileRunning(LeaseState lease) {
    long principal = lease.isHub() ? lease.terms.total() : lease.terms.stakes().of(lease.endSide());
    Placed right = lease.proxies.on(lease.position);
    long reserve = right == null ? 0 : right.proxy().reserve();
    LeaseVersion.Active active = lease.active();
    if (active == null) {
      return new Exposure(LeaseView.Stage.INSTALLING, principal, reserve, 0, false, 0);
    }
    boolean atRisk =
        !(lease.ending.exit() instanceof Exit.None) || lease.ending.handOffUntil().isPresent();
    LeaseView.Stage stage =
        atRisk || lease.isLeaving() || lease.ending.isClosing()
            ? LeaseView.Stage.LEAVING
            : LeaseView.Stage.ACTIVE;
    return new Exposure(stage, principal, reserve, active.deadline(), atRisk, 0);
  }

  private static Exposure after(LeaseState lease, Verdict verdict) {
    long owed = 0;
    boolean any = false;
    for (int hop : lease.hops()) {
      if (lease.proxy(hop) != null) {
        any = true;
        owed += verdict.principalOn(lease.terms, hop).of(lease.sideOn(hop));
      }
    }
    boolean unpaidEnd = !lease.isHub() && !lease.isCollected();
    long inPot =
        unpaidEnd && verdict instanceof Verdict.HandedOff
            ? lease.terms.stakes().of(lease.endSide())
            : 0;
    if (any) {
      return new Exposure(LeaseView.Stage.RECOVERING, owed, 0, 0, false, inPot);
    }
    return unpaidEnd ? new Exposure(LeaseView.Stage.ENDED, 0, 0, 0, false, inPot) : NONE;
  }

  /** The sender's reserve stays until the pot is judged, since its bond is out until then. */
  private Exposure withUnjudgedPot(boolean own) {
    return new Exposure(
        stage,
        principal,
        reserve,
        deadline,
        atRisk,
        mayNeedTheLedger || own,
        inPot,
        1,
        own ? 1 : 0);
  }
}
