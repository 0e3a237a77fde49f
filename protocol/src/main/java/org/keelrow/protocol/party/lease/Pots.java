package org.keelrow.protocol.party.lease;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.Release;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.party.Context;
import org.keelrow.protocol.party.contract.ContractAsks;
import org.keelrow.protocol.party.contract.ContractClaims;
import org.keelrow.protocol.party.contract.ContractState;
import org.keelrow.protocol.party.contract.ContractSteps;
import org.keelrow.protocol.party.contract.Endings;
import org.keelrow.protocol.party.contract.HubPrices;

/** How an end gets its money out of a lease: from its proxy, or from the pot after a hand-off. */
final class Pots {
  private Pots() {}

  static void advance(Context c, LeaseState lease, @Nullable Verdict verdict, boolean repeat) {
    if (verdict instanceof Verdict.HandedOff
        && lease.verdict() == null
        && c.height > lease.terms.armBy() + c.margins.window()) {
      // A mass exit comes by here several times a lease, and the contract has nothing to do yet.
      return;
    }
    ContractState contract = c.contractOf(lease);
    if (lease.address.equals(contract.candidate) || contract.parked != null) {
      c.stirredContracts.add(contract.address);
    }
    Amounts paid = lease.status == null ? null : lease.status.potPaid();
    if (paid == null && (verdict == null || verdict instanceof Verdict.HandedOff)) {
      SpareLeases.advance(c, lease, contract);
    }
    if (verdict instanceof Verdict.HandedOff) {
      HubPrices.onHandedOff(c, lease, contract);
      if (paid != null) {
        c.journal.note(Event.Kind.POT_PAID, lease.address, paid.of(contract.side), "");
        collected(c, lease, contract, paid.of(contract.side));
      } else if (lease.verdict() != null) {
        empty(c, lease, contract, repeat);
      }
    } else if (verdict != null && Leases.areProxiesGone(c, lease)) {
      long share = verdict.principalOn(lease.terms, 0).of(contract.side);
      long arrived = requireNonNullElse(lease.recovered, share);
      if (arrived != share && lease.address.equals(contract.standing().lease())) {
        contract.reason =
            "its share was %s, but a stale version of its channel stood"
                .formatted(Amounts.dollars(share));
      }
      collected(c, lease, contract, arrived);
    }
  }

  static void onRelease(Context c, int from, LeaseState lease, LeaseMessage.Releasing message) {
    if (lease.isHub() || lease.collected || !(lease.verdict() instanceof Verdict.HandedOff)) {
      return;
    }
    ContractState contract = c.contractOf(lease);
    Release release = message.release();
    Hash digest = release.digest(c.network);
    if (from == contract.peer()
        && release.expiry() <= c.margins.expiry(c.height)
        && Endings.releaseShares(c, lease).contains(release.leftShare())
        && c.isBy(from, message.signature(), digest)) {
      markReleased(c, lease);
      SpareLeases.onRelease(c, lease, release);
      c.submit(
          new Item.ReleasePot(
              Cosigned.of(release, contract.side, c.sign(digest), message.signature())));
    }
  }

  /** The first end goes at once, and the second only if that has come to nothing. */
  private static void empty(Context c, LeaseState lease, ContractState contract, boolean repeat) {
    boolean act = lease.position == 0 || repeat;
    List<Long> shares = Endings.releaseShares(c, lease);
    long since = Math.max(lease.since, contract.since);
    if (contract.isFrozen()
        && (Endings.leftShare(c, lease) != null || ContractSteps.isMature(c, contract))) {
      if (act) {
        c.submit(new Item.CollectPot(lease.address));
      }
    } else if (!shares.isEmpty()) {
      if (act) {
        markReleased(c, lease);
        Release release = new Release(lease.address, shares.getFirst(), c.margins.expiry(c.height));
        c.outbox.send(
            contract.peer(),
            new LeaseMessage.Releasing(c.height, release, c.sign(release.digest(c.network))));
      }
      // A contract that goes on elsewhere is claimed for an old pot only by SpareLeases.
      if (contract.phase() != ContractView.Phase.LIVE && c.height >= c.outOfPatience(since)) {
        ContractClaims.claim(c, contract, "the other end would not release lease " + lease.address);
      }
    } else {
      return;
    }
    lease.wakeBy(c.margins.retry(since, c.height));
  }

  private static void markReleased(Context c, LeaseState lease) {
    if (!lease.released) {
      lease.released = true;
      c.leases.changed(lease);
    }
  }

  private static void collected(Context c, LeaseState lease, ContractState contract, long arrived) {
    lease.collected = true;
    c.leases.changed(lease);
    contract.leases.remove(lease.address);
    if (lease.address.equals(contract.standing().lease())) {
      contract.payout = arrived;
      ContractAsks.onPaid(c, contract, lease.terms);
    }
    c.changed(contract);
  }
}
