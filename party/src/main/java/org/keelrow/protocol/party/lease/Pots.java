package org.keelrow.protocol.party.lease;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Release;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.party.seam.ContractFacts;
import org.keelrow.protocol.party.seam.LeaseToContract;

/** How an end gets its money out of a lease: from its proxy, or from the pot after a hand-off. */
final class Pots {
  private Pots() {}

  static void advance(LeaseContext c, LeaseState lease, @Nullable Verdict verdict, boolean repeat) {
    lease.inFlight.contractKnowsOfPot &= !repeat;
    if (verdict instanceof Verdict.HandedOff
        && lease.verdict() == null
        && contractNeedsNothing(c, lease)) {
      // A mass exit comes by here several times a lease, and the contract has nothing to do yet.
      return;
    }
    ContractFacts contract = c.contractOf(lease);
    boolean waits = contract.waitsFor(lease.address);
    lease.inFlight.contractKnowsOfPot =
        lease.inFlight.repaying && !waits && contract.standsOn(lease.address);
    if (waits) {
      c.port.send(new LeaseToContract.Progressed(lease.terms.contract()));
    }
    Amounts paid = lease.status() == null ? null : lease.status().potPaid();
    if (paid == null && (verdict == null || verdict instanceof Verdict.HandedOff)) {
      SpareLeases.advance(c, lease, contract);
    }
    if (verdict instanceof Verdict.HandedOff) {
      c.port.send(new LeaseToContract.HandedOff(lease.terms.contract(), lease.address));
      if (paid != null) {
        Bookings.note(c, Event.Kind.POT_PAID, lease, paid.of(lease.endSide()), "");
        collected(c, lease, paid.of(lease.endSide()), paid.of(lease.endSide()));
      } else if (lease.verdict() != null) {
        empty(c, lease, contract, repeat);
      }
    } else if (verdict != null && Leases.areProxiesGone(c, lease)) {
      long share = verdict.principalOn(lease.terms, 0).of(lease.endSide());
      collected(c, lease, share, lease.inFlight.recovered.orElse(share));
    }
  }

  /** Whether an end's contract has nothing to do about a pot until that is judged. */
  static boolean contractNeedsNothing(LeaseContext c, LeaseState lease) {
    return lease.inFlight.contractKnowsOfPot
        || (c.height() > lease.terms.armBy() + c.margins.window() && !mayAwaitConsent(c, lease));
  }

  /** Whether its owner may have been asked to accept a higher price, which a pot makes needless. */
  private static boolean mayAwaitConsent(LeaseContext c, LeaseState lease) {
    LeaseVersion.Active term = lease.active();
    return lease.isFirst()
        && (lease.round.isDeclined()
            || (term != null && c.height() >= LeaseDrafts.draftAt(c, lease, term)));
  }

  static void onRelease(
      LeaseContext c, int from, LeaseState lease, LeaseMessage.Releasing message) {
    if (lease.isHub() || !(lease.verdict() instanceof Verdict.HandedOff)) {
      return;
    }
    Release release = message.release();
    Hash digest = release.digest(c.network);
    if (from == lease.otherEnd()
        && release.expiry() <= c.margins.expiry(c.height())
        && agrees(c, lease, release)
        && c.isBy(from, message.signature(), digest)) {
      lease.release();
      SpareLeases.onRelease(c, lease, release);
      c.submit(
          new Item.ReleasePot(
              Cosigned.of(release, lease.endSide(), c.sign(digest), message.signature())));
    }
  }

  /** Signs a release, and sends it to the other end. */
  static void offer(LeaseContext c, LeaseState lease, long leftShare) {
    lease.release();
    Release release = new Release(lease.address, leftShare, c.margins.expiry(c.height()));
    c.outbox.send(
        lease.otherEnd(),
        new LeaseMessage.Releasing(c.height(), release, c.sign(release.digest(c.network))));
  }

  /**
   * Rule 6: the left end's share if the contract is done with this lease; null while it may be
   * needed.
   */
  static @Nullable Long leftShare(LeaseContext c, LeaseState lease) {
    return lease.isCollected() ? null : c.contractOf(lease).leftShare(lease.address, lease.terms);
  }

  private static boolean agrees(LeaseContext c, LeaseState lease, Release release) {
    if (LatePots.isUnpaid(lease)) {
      return release.leftShare() == LatePots.leftShare(lease);
    }
    ContractFacts contract = lease.isCollected() ? null : c.contractOf(lease);
    return contract != null
        && contract.releaseShares(lease.address, lease.terms).contains(release.leftShare());
  }

  /** The first end goes at once, and the second only if that has come to nothing. */
  private static void empty(
      LeaseContext c, LeaseState lease, ContractFacts contract, boolean repeat) {
    boolean act = lease.isFirst() || repeat;
    List<Long> shares = contract.releaseShares(lease.address, lease.terms);
    long since = Math.max(lease.since(), contract.since());
    if (contract.isFrozen() && (Pots.leftShare(c, lease) != null || contract.mayBeMature())) {
      if (act) {
        c.submit(new Item.CollectPot(lease.address));
      }
    } else if (!shares.isEmpty()) {
      if (act) {
        offer(c, lease, shares.getFirst());
      }
      // A contract that goes on elsewhere is claimed for an old pot only by SpareLeases.
      if (!contract.isLive() && c.height() >= c.outOfPatience(since)) {
        c.port.send(new LeaseToContract.ReleaseOverdue(lease.terms.contract(), lease.address));
      }
    } else {
      return;
    }
    lease.wakeBy(c.margins.retry(since, c.height()));
  }

  private static void collected(LeaseContext c, LeaseState lease, long share, long arrived) {
    lease.collect();
    c.port.send(
        new LeaseToContract.Paid(
            lease.terms.contract(),
            lease.address,
            lease.terms,
            share,
            arrived,
            lease.inFlight.isRecoveryInDoubt));
  }
}
