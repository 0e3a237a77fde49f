package org.keelrow.protocol.party.contract;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.Thaw;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.party.seam.ContractToLease;

/** Has a frozen contract go on, once both ends are there to sign for that. */
final class ContractThaws {
  /** The ends' numbers may differ, but the other must not be able to use them up. */
  private static final int LONGEST_JUMP = 1024;

  private ContractThaws() {}

  /** Offers a thaw, and less and less often if the other end does not take it. */
  static void advance(ContractContext c, ContractState contract, boolean repeat) {
    Thaws thaws = contract.thaws;
    if (isOut(contract, c.height())) {
      contract.wakeBy(thaws.expiry() + 1);
    } else if (thaws.isBarred() && thaws.expiry() > 0) {
      ContractClaims.tellOfClaim(c, contract);
    }
    if (contract.isFrozen()
        && contract.phase() instanceof Phase.Live
        && !c.directory.edition().hasThaws()) {
      // Nothing else would wake it once the ledger has been upgraded.
      contract.wakeBy(c.height() + c.margins.patience() - c.height() % c.margins.patience());
    }
    if (!mayThaw(c, contract)) {
      return;
    }
    if (isOut(contract, c.height())) {
      if (repeat) {
        offer(c, contract, thaws.expiry());
      }
    } else {
      long pause = Math.clamp(thaws.expiry() - contract.waits.since(), 0, c.margins.patience());
      long due = Math.max(notBefore(c, contract), thaws.expiry() + pause);
      if (c.height() < due) {
        contract.wakeBy(due);
        return;
      }
      offer(c, contract, c.height() + lifetime(c));
    }
    contract.wakeBy(c.margins.retry(thaws.expiry() - lifetime(c), c.height()));
  }

  /** Whether a thaw that this end has signed can still land. */
  static boolean isOut(ContractState contract, long height) {
    return contract.isFrozen() && height <= contract.thaws.expiry();
  }

  static void onOffer(ContractContext c, ContractState contract, ContractMessage.Thawing offer) {
    Thaw thaw = offer.thaw();
    Hash digest = thaw.digest(c.network);
    if (!mayThaw(c, contract)
        || c.height() < notBefore(c, contract)
        || thaw.claimedAt() != claimedAt(contract)
        || thaw.expiry() <= c.height()
        || thaw.expiry() > c.height() + lifetime(c)
        || !c.isBy(contract.peer(), offer.signature(), digest)) {
      return;
    }
    long lowest = contract.versions.aboveAllSigned();
    if (thaw.number() < lowest) {
      offer(c, contract, thaw.expiry());
    } else if (thaw.number() <= lowest + LONGEST_JUMP) {
      contract.thaws.signed(thaw);
      c.submit(
          new Item.ThawContract(
              Cosigned.of(thaw, contract.side, c.sign(digest), offer.signature())));
    }
  }

  /** The ledger has thawed the contract, and this end had seen it frozen. */
  static void landed(ContractContext c, ContractState contract, ContractVersion floor) {
    contract.thaw(floor, c.height(), c.height() + c.params.lease() / 2);
    c.book(
        Event.Kind.CONTRACT_THAWED,
        contract,
        floor.number(),
        "it goes on as it stood at version " + floor.base());
    if (contract.funding.has(floor.lease())) {
      c.port.send(new ContractToLease.Named(floor.lease()));
    }
  }

  private static boolean mayThaw(ContractContext c, ContractState contract) {
    if (!(contract.dispute() instanceof Dispute.Frozen frozen)
        || !c.directory.edition().hasThaws()) {
      return false;
    }
    ContractVersion stood = frozen.status().shown();
    boolean wanted =
        !contract.thaws.isBarred()
            && !contract.reason().equals(ContractClaims.ALONE)
            && !frozen.status().bondLost()
            && !contract.phase().isOver()
            && !stood.settled()
            && !contract.asks.hasOpen();
    // While it is frozen anyone can refund its other leases, so none may be left to be named.
    return wanted
        && contract.funding.leases().equals(List.of(stood.lease()))
        && !c.lease(stood.lease()).isSpent()
        && !ContractSteps.isMature(c, contract);
  }

  /**
   * Edition 3 would take a copy of this end's claim with no version for a claim of the floor, so
   * that claim must have expired.
   */
  private static long notBefore(ContractContext c, ContractState contract) {
    boolean mayActAgain =
        contract.dispute().claimedHere()
            && contract.versions.complete() == null
            && !c.directory.edition().itemsActOnce();
    return Math.max(
        contract.thaws.notBefore(), mayActAgain ? c.margins.expiry(claimedAt(contract)) : 0);
  }

  private static void offer(ContractContext c, ContractState contract, long expiry) {
    Thaw thaw =
        new Thaw(contract.address, claimedAt(contract), contract.versions.aboveAllSigned(), expiry);
    contract.thaws.signed(thaw);
    c.outbox.send(
        contract.peer(),
        new ContractMessage.Thawing(c.height(), thaw, c.sign(thaw.digest(c.network))));
  }

  private static long claimedAt(ContractState contract) {
    return requireNonNull(contract.dispute().status()).claimedAt();
  }

  private static long lifetime(ContractContext c) {
    return 4L * c.margins.window();
  }
}
