package org.keelrow.protocol.party.contract;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.party.seam.ContractToLease;
import org.keelrow.protocol.rules.Refusal;

/** A contract on the ledger: settling without the other end, and answering a stale claim. */
final class ContractClaims {
  static final String ALONE = "this end chose to settle alone";

  private ContractClaims() {}

  static void onStatus(ContractContext c, Status.Contract status) {
    ContractState contract = c.contracts.get(status.address());
    if (contract == null || status.equals(contract.dispute().status())) {
      return;
    }
    contract.inFlight.notice = status.thawed() && status.window() != null ? status : null;
    contract.inFlight.leasesBehind |= contract.inFlight.isHaltedByANotice;
    contract.inFlight.isHaltedByANotice = false;
    // Only a thaw changes a frozen contract, and this end has signed nothing above its floor.
    if (contract.dispute() instanceof Dispute.Frozen(Status.Contract was, _)
        && c.directory.edition().hasThaws()
        && status.shown().base() == was.shown().number()) {
      ContractThaws.landed(c, contract, status.shown());
    }
    if (status.thawed()) {
      if (contract.thaws.isBarred()) {
        claim(c, contract, ALONE);
      }
      if (status.noticed() != null) {
        onNotice(c, contract, status, status.noticed());
      }
      return;
    }
    boolean news = !contract.isDisputed();
    contract.onLedger(status, c.height());
    if (news) {
      boolean stale = status.shown().number() < contract.versions.held().number();
      dispute(
          c,
          contract,
          "claimed on the ledger"
              + (stale ? " with the stale version " + status.shown().number() : ""));
    }
    contract.inFlight.leasesBehind = true;
    tellOfClaim(c, contract);
    answer(c, contract);
    if (contract.isFrozen()) {
      frozen(c, contract, status.shown());
    }
  }

  /**
   * An end goes on through a notice that it can answer in good time, since that will lapse. Any
   * other may freeze the contract, so the end signs nothing while it is open. It needs no claim of
   * its own for that.
   */
  private static void onNotice(
      ContractContext c, ContractState contract, Status.Contract status, Status.Noticed noticed) {
    contract.markReady();
    if (!noticed.mayFreeze()) {
      Proposal<ContractVersion, Step> signed = contract.versions.awaited(status.shown().number());
      if (!contract.isDisputed()
          && signed != null
          && signed.version().equals(status.shown())
          && contract.versions.draft() == null) {
        adoptOwn(c, contract, signed);
      }
    }
    answer(c, contract);
    contract.inFlight.isHaltedByANotice =
        noticed.mayFreeze()
            && status.window() instanceof Status.Window window
            && (!contract.isSaved(noticed.awaited())
                || c.height() > window.opened() + c.margins.window() / 3);
  }

  /** Ends the requests to settle alone, unless a thaw that this end has signed could undo that. */
  static void tellOfClaim(ContractContext c, ContractState contract) {
    if (contract.dispute().status() instanceof Status.Contract status
        && !ContractThaws.isOut(contract, c.height())) {
      c.requests.succeedAll(
          contract.address, new Reply.Done(contract.address, status.shown().number(), null));
    }
  }

  /** Decides to freeze the contract, unless it is claimed already. */
  static void claim(ContractContext c, ContractState contract, String reason) {
    if (!contract.isDisputed()) {
      contract.claim(c.height());
      dispute(c, contract, reason);
      advance(c, contract, true);
    }
  }

  static void advance(ContractContext c, ContractState contract, boolean repeat) {
    if (contract.dispute() instanceof Dispute.Claiming) {
      if (repeat) {
        c.submit(claimOf(c, contract));
      }
      contract.wakeBy(c.margins.retry(contract.waits.since(), c.height()));
    }
    if (owedAnswer(contract) != null) {
      if (repeat) {
        answer(c, contract);
      }
      contract.wakeBy(c.height() + 2 - c.height() % 2);
    }
  }

  static void answer(ContractContext c, ContractState contract) {
    if (owedAnswer(contract) instanceof Answer answer) {
      c.outbox.answer(answer);
    }
  }

  /** A held version that has no signatures is version 0, or the floor of a thaw. */
  private static Item claimOf(ContractContext c, ContractState contract) {
    var signed = contract.versions.complete();
    long floor = signed == null && c.directory.edition().itemsActOnce() ? contract.heldRank() : 0;
    return new Item.ClaimContract(contract.terms, signed, floor);
  }

  private static @Nullable Answer owedAnswer(ContractState contract) {
    Status.Contract notice = contract.inFlight.notice;
    return contract.answerTo(notice == null ? contract.dispute().status() : notice);
  }

  private static void dispute(ContractContext c, ContractState contract, String reason) {
    if (contract.phase().endedAt().isEmpty()) {
      contract.explain(reason);
    }

    c.journal.note(Event.Kind.CONTRACT_DISPUTED, contract.address, 0, reason);
    handOff(c, contract, contract.versions.held());
  }

  private static void frozen(ContractContext c, ContractState contract, ContractVersion stood) {
    ContractVersion before = contract.versions.held();
    Proposal<ContractVersion, Step> signed = contract.versions.signed(stood.number());
    if (signed != null) {
      adoptOwn(c, contract, signed);
    } else if (contract.versions.draft() instanceof Proposal<ContractVersion, Step> draft
        && draft.version().equals(stood)) {
      contract.adopt(stood);
    }
    if (!contract.standing().state().equals(contract.versions.held().state())) {
      MarginEvents.onNewState(contract);
    }
    boolean neverOpened = !contract.isOpened() || contract.untold.opensAfter(stood.number());
    StepEvents.tell(c, contract);
    for (Proposal<ContractVersion, Step> overtaken : contract.overtaken()) {
      if (overtaken.version().equals(stood)) {
        ContractOutcomes.stood(c, contract, overtaken);
        long signedAt = StepDates.ofOwn(c, contract, overtaken.changes());
        if (stood.settled()) {
          contract.waits.settled(signedAt);
        }
        StepEvents.of(
                c, contract, stood, overtaken.changes(), before.state(), neverOpened, signedAt)
            .forEach(event -> StepEvents.note(c, contract, event));
      }
    }
    Reply.Failed frozen = new Reply.Failed(Refusal.DISPUTED, "the contract is frozen");
    if (neverOpened && contract.isOpened() && stood.lease().isZero()) {
      contract.fail(frozen);
      StepEvents.openFailed(c, contract, frozen);
    }
    takeStakes(c, contract, stood);
    contract.dropProposals();
    ContractOutcomes.dropAll(c, contract, frozen);
    handOff(c, contract, stood);
  }

  private static void adoptOwn(
      ContractContext c, ContractState contract, Proposal<ContractVersion, Step> signed) {
    ContractVersion before = contract.versions.held();
    long signedAt = StepDates.ofOwn(c, contract, signed.changes());
    contract.adopt(signed.version());
    ContractOutcomes.completed(c, contract, before, signed.changes(), signedAt);
  }

  /** If the version that stood names no lease that still has money, the held one's is refunded. */
  private static void takeStakes(ContractContext c, ContractState contract, ContractVersion stood) {
    if (contract.funding.has(stood.lease())) {
      contract.funding.standOn(c.lease(stood.lease()).terms());
    } else if (contract.funding.has(contract.versions.held().lease())) {
      contract.funding.paid(contract.funding.stakes().of(contract.side));
    }
  }

  /** Only a pot pays a frozen contract. */
  private static void handOff(ContractContext c, ContractState contract, ContractVersion version) {
    if (contract.funding.has(version.lease())) {
      c.port.send(new ContractToLease.ContractClaimed(version.lease()));
    }
  }
}
