package org.keelrow.protocol.party.contract;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.party.Context;
import org.keelrow.protocol.party.account.Requests;
import org.keelrow.protocol.party.lease.LeaseExit;
import org.keelrow.protocol.party.lease.LeaseState;
import org.keelrow.protocol.party.lease.PotClaims;
import org.keelrow.protocol.rules.Refusal;

/** A contract on the ledger: settling without the other end, and answering a stale claim. */
public final class ContractClaims {
  private ContractClaims() {}

  public static long waitId(Hash contract) {
    return Requests.idOf("freeze", contract);
  }

  public static void onStatus(Context c, Status.Contract status) {
    ContractState contract = c.contracts.get(status.address());
    if (contract == null) {
      return;
    }
    if (status.equals(contract.status)) {
      return;
    }
    if (!contract.isDisputed()) {
      boolean stale = status.shown().number() < contract.versions.held.number();
      dispute(
          c,
          contract,
          "claimed on the ledger"
              + (stale ? " with the stale version " + status.shown().number() : ""));
    }
    contract.status = status;
    contract.since = c.height;
    contract.leasesBehind = true;
    c.changed(contract);
    c.requests.succeedAll(
        waitId(contract.address), new Reply.Done(contract.address, status.shown().number(), null));
    answer(c, contract);
    if (contract.isFrozen()) {
      frozen(c, contract, status.shown());
    }
  }

  /**
   * Decides to freeze the contract. That is saved before the claim leaves, and ends all signing.
   */
  public static void claim(Context c, ContractState contract, String reason) {
    if (!contract.isDisputed()) {
      contract.claimed = true;
      dispute(c, contract, reason);
      advance(c, contract, true);
    }
  }

  static void advance(Context c, ContractState contract, boolean repeat) {
    if (contract.claimed && contract.status == null) {
      if (repeat) {
        c.submit(new Item.ClaimContract(contract.terms, contract.versions.complete));
      }
      contract.wakeBy(c.margins.retry(contract.since, c.height));
    } else if (isBehind(c, contract)) {
      if (repeat) {
        answer(c, contract);
      }
      contract.wakeBy(c.height + 2 - c.height % 2);
    }
  }

  /** Rule 8. An end does not answer its own claim: nothing has counted for it since. */
  static void answer(Context c, ContractState contract) {
    if (isBehind(c, contract)) {
      c.outbox.answer(requireNonNull(contract.answer()));
    }
  }

  private static boolean isBehind(Context c, ContractState contract) {
    Status.Contract status = contract.status;
    Status.Window window = status == null ? null : status.window();
    Answer answer = window == null ? null : contract.answer();
    return status != null
        && window != null
        && window.sender() != c.account
        && answer != null
        && answer.beats(status);
  }

  private static void dispute(Context c, ContractState contract, String reason) {
    if (contract.endedAt == 0) {
      contract.reason = reason;
    }
    contract.since = c.height;
    c.journal.note(Event.Kind.CONTRACT_DISPUTED, contract.address, 0, reason);
    c.changed(contract);
    handOff(c, contract, contract.versions.held);
  }

  private static void frozen(Context c, ContractState contract, ContractVersion stood) {
    ContractVersion before = contract.versions.held;
    Proposal<ContractVersion, Step> signed = contract.versions.signed(stood.number());
    if (signed != null) {
      contract.versions.adopt(stood);
      ContractOutcomes.completed(c, contract, before, signed.changes());
    }
    for (ContractState.Overtaken overtaken : contract.overtaken) {
      if (overtaken.proposal().version().equals(stood)) {
        ContractOutcomes.stood(c, contract, overtaken.proposal());
      }
    }
    contract.overtaken = List.of();
    takeStakes(c, contract, stood);
    contract.versions.pending.clear();
    contract.versions.awaiting = false;
    ContractOutcomes.dropAll(
        c, contract, new Reply.Failed(Refusal.DISPUTED, "the contract is frozen"));
    handOff(c, contract, stood);
  }

  /** If the version that stood names no lease that still has money, the held one's is refunded. */
  private static void takeStakes(Context c, ContractState contract, ContractVersion stood) {
    if (contract.leases.contains(stood.lease())) {
      contract.stakes = requireNonNull(c.lease(stood.lease())).terms.stakes();
    } else if (contract.leases.contains(contract.versions.held.lease())) {
      contract.payout = contract.stakes.of(contract.side);
    }
  }

  /** Only a pot pays a frozen contract. */
  private static void handOff(Context c, ContractState contract, ContractVersion version) {
    LeaseState backing =
        contract.leases.contains(version.lease()) ? c.lease(version.lease()) : null;
    if (backing != null) {
      LeaseExit.now(c, backing, "its contract is claimed on the ledger");
      PotClaims.want(c, backing);
    }
  }
}
