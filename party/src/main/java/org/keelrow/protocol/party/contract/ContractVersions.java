package org.keelrow.protocol.party.contract;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.Objection;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.party.core.Credit;
import org.keelrow.protocol.party.core.Versions;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/** Agrees on a contract's next version, which carries every step that has queued up. */
final class ContractVersions {
  /** After so long marks are repeated even to an end that answers no ask for credit. */
  private static final long WINDOWS_FOR_MARKS = 4;

  private ContractVersions() {}

  static void onProposal(
      ContractContext c, ContractState contract, ContractMessage.Propose message) {
    Proposal<ContractVersion, Step> proposal = message.proposal();
    ContractVersion version = proposal.version();
    Versions.Reception reception = contract.versions.receive(version);
    if (reception == Versions.Reception.REPEAT_ACCEPTANCE) {
      repeatAcceptance(c, contract);
    } else if (reception == Versions.Reception.KEEP) {
      contract.inFlight.parked = message;
    } else if (reception == Versions.Reception.IGNORE) {
      JointVersions.onIgnored(c, contract, version);
    } else if (contract.maySign()
        && c.isBy(contract.peer(), proposal.signature(), version.digest(c.network))) {
      consider(c, contract, message, reception == Versions.Reception.CONSIDER);
    }
  }

  static void repeatAcceptance(ContractContext c, ContractState contract) {
    Unanswered.showItSaves(c, contract);
    sendAcceptance(c, contract);
  }

  static void onAccept(ContractContext c, ContractState contract, ContractMessage.Accept accept) {
    completeOwn(c, contract, accept.version().number(), accept.signature());
    JointVersions.onAccept(c, contract, accept.version());
  }

  static void onCountersign(
      ContractContext c, ContractState contract, ContractMessage.Countersign early) {
    long before = contract.heldRank();
    completeOwn(c, contract, early.version().number(), early.signature());
    if (contract.heldRank() > before && contract.versions.held().joint()) {
      JointVersions.awaitAcceptance(contract, c.margins.resend(c.height(), c.height()));
    }
  }

  private static void completeOwn(
      ContractContext c, ContractState contract, long number, Signature others) {
    Proposal<ContractVersion, Step> mine = contract.versions.awaited(number);
    // After a claim it cannot count. Left pending, its steps are decided by the version that
    // stands.
    if (mine != null
        && !contract.isHalted()
        && HeldProposals.mayLeave(c, mine.version())
        && c.isBy(contract.peer(), others, mine.version().digest(c.network))) {
      ContractVersion before = contract.versions.held();
      long signedAt = StepDates.ofOwn(c, contract, mine.changes());
      contract.complete(mine.version(), mine.signature(), others);
      ContractOutcomes.completed(c, contract, before, mine.changes(), signedAt);
    }
  }

  static void onRefuse(ContractContext c, ContractState contract, ContractMessage.Refuse refusal) {
    Proposal<ContractVersion, Step> mine = contract.versions.awaited(refusal.number());
    if (mine == null) {
      return;
    }
    contract.versions.onRefused();
    for (Objection objection : refusal.objections()) {
      if (objection.index() < mine.changes().size()) {
        Reply.Failed failed = new Reply.Failed(objection.code(), "the other end refused it");
        ContractOutcomes.drop(c, contract, mine.changes().get(objection.index()), failed);
      }
    }
  }

  /** Considers a parked proposal again, repeats one that is overdue, or proposes the next. */
  static void advance(ContractContext c, ContractState contract) {
    ContractMessage.Propose parked = contract.inFlight.parked;
    contract.inFlight.parked = null;
    if (!contract.maySign()) {
      return;
    }
    if (parked != null) {
      onProposal(c, contract, parked);
    }
    if (contract.versions.isOverdue(c.height()) && !mayRepeat(c, contract)) {
      return;
    }
    Proposal<ContractVersion, Step> overdue = contract.versions.takeOverdue(c);
    if (overdue != null) {
      send(c, contract, overdue);
    } else if (contract.maySign()
        && contract.versions.mayPropose()
        && !(contract.inFlight.queue.isEmpty() && contract.versions.pending().isEmpty())) {
      boolean heldBack = Unanswered.holdsBack(c, contract);
      // A refused version must be replaced in any case, if only by the unchanged state.
      if (!heldBack || !contract.versions.pending().isEmpty()) {
        propose(c, contract, heldBack || contract.versions.mustProposeNothing());
      }
    }
  }

  /**
   * A repeat waits while its first try may be unread at the other end, or the answer here. Only
   * marks have no deadline, so only they can wait for long.
   */
  private static boolean mayRepeat(ContractContext c, ContractState contract) {
    Versions<ContractVersion, Step> versions = contract.versions;
    long overdue = versions.overdueFor(c.height());
    if (versions.sentAt() == 0
        || overdue >= WINDOWS_FOR_MARKS * c.margins.window()
        || (overdue >= c.margins.repeatWait() && !hasOnlyMarks(c, contract))) {
      return true;
    }
    if (overdue < Math.min(c.mailWaited(), c.margins.repeatWait())
        || (versions.anyPending(Contracts::isAtMaturity) && c.credit.isBehind(contract.peer()))) {
      return false;
    }
    return c.credit.mayRepeatTo(
        Credit.Subject.contract(contract.address), contract.peer(), versions.sentAt());
  }

  private static boolean hasOnlyMarks(ContractContext c, ContractState contract) {
    return !contract.versions.anyPending(step -> !ContractRepeats.isMark(c, contract, step))
        && contract.inFlight.queue.values().stream()
            .allMatch(step -> ContractRepeats.isMark(c, contract, step));
  }

  static void propose(ContractContext c, ContractState contract, boolean nothing) {
    Versions<ContractVersion, Step> versions = contract.versions;
    ContractSteps next = new ContractSteps(c, contract);
    List<Step> steps = new ArrayList<>();
    List<Step> queued =
        contract.inFlight.queue.size() <= Proposal.MAX_CHANGES
            ? new ArrayList<>(contract.inFlight.queue.values())
            : contract.inFlight.queue.values().stream().limit(Proposal.MAX_CHANGES).toList();
    boolean awaitsALease = false;
    for (Step step : nothing ? List.<Step>of() : queued) {
      try {
        if (!contract.inFlight.givenUp.containsKey(StepId.of(step))) {
          Step priced = Maturities.repriced(c, contract, step, next);
          next.apply(priced);
          steps.add(priced);
        }
      } catch (Refused refused) {
        if (refused.code() == Refusal.NOT_READY && step.kind() == Step.Kind.MOVE) {
          // A later term is unsaved, or a status unread. ContractMoves bounds the wait.
          awaitsALease = true;
          contract.wakeBy(c.height() + 1);
        } else {
          ContractOutcomes.drop(c, contract, step, Reply.Failed.of(refused));
        }
      }
    }
    if (!steps.isEmpty() || versions.hasSignedAhead()) {
      ContractVersion version = next.version(versions.nextNumber());
      if (JointVersions.suit(c, contract, steps)) {
        version = version.asJoint();
        c.outbox.send(contract.peer(), new ContractMessage.Draft(version, steps), true);
      }
      contract.inFlight.heldProposalIn = c.batches.current();
      for (Step step : steps) {
        if (step.by() == contract.side) {
          c.proposals.onSigned(step.id());
        }
      }
      send(c, contract, versions.propose(c, contract, version, steps));

    } else if (!contract.inFlight.queue.isEmpty() && !awaitsALease) {
      contract.markReady();
    }
  }

  private static void consider(
      ContractContext c,
      ContractState contract,
      ContractMessage.Propose message,
      boolean mayAccept) {
    Proposal<ContractVersion, Step> proposal = message.proposal();
    ContractSteps next = new ContractSteps(c, contract);
    List<Objection> objections = new ArrayList<>();
    Set<Long> agreed = new HashSet<>();
    for (int i = 0; i < proposal.changes().size(); i++) {
      Step step = proposal.changes().get(i);
      try {
        // One approval is good for one step.
        Refusal.INVALID.unless(contract.asks.isEmpty() || agreed.add(step.id()), "repeated");
        next.requireConsent(step);
        next.apply(step);
      } catch (Refused refused) {
        if (refused.code() == Refusal.NOT_READY && mayAccept) {
          contract.inFlight.parked = message;
          return;
        }
        objections.add(new Objection(i, refused.code()));
      }
    }
    ContractVersion version = proposal.version();
    ContractVersion worked = next.version(version.number());
    boolean paysTheSame = objections.isEmpty() && setNoPayout(c, contract, proposal.changes());
    if (mayAccept
        && objections.isEmpty()
        && version.equals(version.joint() && paysTheSame ? worked.asJoint() : worked)) {
      ContractVersion before = contract.versions.held();
      long signedAt = StepDates.ofOthers(c, contract, message);
      contract.complete(version, JointVersions.accept(c, contract, version), proposal.signature());
      ContractNotices.onAccepted(c, contract, before, proposal.changes());
      ContractOutcomes.completed(c, contract, before, proposal.changes(), signedAt);
      sendAcceptance(c, contract);
    } else {
      contract.versions.refuse(version);

      c.outbox.send(
          contract.peer(),
          new ContractMessage.Refuse(contract.address, version.number(), objections));
    }
  }

  static boolean setNoPayout(ContractContext c, ContractState contract, List<Step> steps) {
    for (Step step : steps) {
      if (c.rulesOf(contract).marksMaySetPayout() || !ContractRepeats.isMark(c, contract, step)) {
        return false;
      }
    }
    return true;
  }

  private static void send(
      ContractContext c, ContractState contract, Proposal<ContractVersion, Step> proposal) {
    if (!HeldProposals.mayLeave(c, proposal.version())) {
      return;
    }
    contract.inFlight.heldProposalIn = 0;
    c.outbox.send(contract.peer(), StepDates.propose(c, contract, proposal));
  }

  private static void sendAcceptance(ContractContext c, ContractState contract) {
    c.outbox.send(
        contract.peer(),
        new ContractMessage.Accept(contract.versions.held(), contract.versions.ownSignature()));
  }
}
