package org.keelrow.protocol.party.contract;

import static java.util.Objects.requireNonNull;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.party.seam.ContractToLease;
import org.keelrow.protocol.rules.Refusal;

/**
 * What becomes of steps, and when their clients are told. A signature cannot be taken back, so a
 * step is done, or refused, only once a complete version that says so counts (rules 2 and 3).
 */
final class ContractOutcomes {
  private ContractOutcomes() {}

  /** Takes in the version that has just become the held one. */
  static void completed(
      ContractContext c,
      ContractState contract,
      ContractVersion before,
      List<Step> steps,
      long signedAt) {
    ContractVersion version = contract.versions.held();
    if (version.settled()) {
      contract.waits.settled(signedAt);
    }
    c.batches.count(steps.size());
    if (!version.lease().equals(before.lease())) {
      contract.funding.standOn(c.lease(version.lease()).terms());
      c.port.send(new ContractToLease.Named(version.lease()));
      if (contract.funding.has(before.lease())) {
        c.port.send(new ContractToLease.Replaced(before.lease()));
      }
    }
    contract.untold.add(
        StepEvents.of(
            c, contract, version, steps, before.state(), before.lease().isZero(), signedAt));
    for (Step step : steps) {
      record(c, contract, before, step);
    }
    for (Map.Entry<StepId, Reply.Failed> dead : List.copyOf(contract.inFlight.givenUp.entrySet())) {
      end(
          c,
          contract,
          requireNonNull(contract.inFlight.queue.get(dead.getKey())),
          dead.getValue(),
          true);
    }
    contract.inFlight.leasesBehind |=
        version.settled() || contract.funding.leases().size() > 1 || !contract.isOpened();
    if (version.settled()) {
      dropAll(c, contract, new Reply.Failed(Refusal.CONTRACT_ENDED, "the contract is settled"));
    }
  }

  /** Gives up a step. If it is signed, its client hears so only when a higher version counts. */
  static void drop(ContractContext c, ContractState contract, Step step, Reply.Failed cause) {
    StepId id = StepId.of(step);
    // A repeat could not revive a failed open, and would ask for any other approval all over again.
    Ask ask = contract.asks.get(id);
    boolean approved = ask != null && ContractAsks.needsApproval(contract, ask.step());
    Reply.Failed failed =
        approved && cause.code().isTransient()
            ? new Reply.Failed(Refusal.NO_CAPACITY, cause.detail())
            : cause;
    giveUp(c, contract, step, failed, !contract.isSaved() || contract.overtaken(id) != null);
  }

  /** Ends those of these steps that were given up while their version could still stand. */
  static void dropGivenUp(ContractContext c, ContractState contract, List<Step> steps) {
    for (Step step : steps) {
      Reply.Failed failed = contract.inFlight.givenUp.get(StepId.of(step));
      if (failed != null) {
        end(c, contract, step, failed, false);
      }
    }
  }

  /** Gives up every step and ask, now that the contract can take none. */
  static void dropAll(ContractContext c, ContractState contract, Reply.Failed failed) {
    List.copyOf(contract.inFlight.queue.values())
        .forEach(step -> giveUp(c, contract, step, failed, true));
    contract.asks.all().forEach(ask -> giveUp(c, contract, ask.step(), failed, true));
  }

  /** A proposal that was overtaken has stood after all: its steps are done, and no later one is. */
  static void stood(
      ContractContext c, ContractState contract, Proposal<ContractVersion, Step> proposal) {
    ContractVersion version = proposal.version();
    Reply.Done done = new Reply.Done(contract.address, version.number(), version);
    ContractRepeats.startFiling(c, contract);
    for (Step step : proposal.changes()) {
      StepId id = StepId.of(step);
      contract.asks.remove(id);
      contract.inFlight.queue.remove(id);
      contract.inFlight.givenUp.remove(id);
      if (AskBases.isChange(c, contract, step)) {
        contract.positionChanged(version.number());
      }
      Portfolios.onStep(c, contract, step, version.number());
      if (step.by() == contract.side) {
        contract.inFlight.unconfirmed.removeIf(waiting -> waiting.id() == step.id());
        ContractRepeats.done(c, contract, step, done, false);
        ContractRepeats.resolve(c, contract, step, done);
      } else {
        c.requests.remember(AskBases.recordOf(contract, step.id()), done);
      }
    }
    if (!version.lease().isZero()) {
      contract.openedAfterAll();
    }
  }

  /** Tells the owner that the contract is settled at this gain for its first end. */
  static void noteSettled(ContractContext c, ContractState contract, String how, long gain) {
    contract.explain(how);
    c.journal.note(
        Event.Kind.CONTRACT_SETTLED, contract.address, contract.side.pick(gain, -gain), how);
  }

  /** Replies once the held version counts. */
  static void confirmLater(
      ContractState contract, long id, boolean mark, long number, Reply reply) {
    contract.inFlight.unconfirmed.add(
        new ContractInFlight.Unconfirmed(contract.heldRank(), number, id, mark, reply));
  }

  /** Rule 3, for the replies that wait. */
  static void confirm(ContractContext c, ContractState contract) {
    contract.forgetOvertaken();
    StepEvents.tell(c, contract);
    Iterator<ContractInFlight.Unconfirmed> all = contract.inFlight.unconfirmed.iterator();
    while (all.hasNext()) {
      ContractInFlight.Unconfirmed next = all.next();
      if (!contract.isSaved(next.held())) {
        return;
      }
      Reply reply = confirmed(contract, next.number(), next.reply());
      if (reply == null || JointVersions.isUnaccepted(contract, next.number())) {
        continue;
      } else if (next.mark()) {
        c.requests.resolveMark(next.id(), contract.address, reply, needsNoSave(reply));
      } else {
        // It waits for this batch, which has the step's event.
        TokenDeals.resolve(c, contract, next.id(), reply);
      }
      all.remove();
    }
  }

  /** A joint version is done only once its acceptance is saved, or a repeat could not tell. */
  private static boolean needsNoSave(Reply reply) {
    return reply instanceof Reply.Done done && (done.version() == null || !done.version().joint());
  }

  /** What becomes of a reply that rests on a saved version. Null while a dispute is undecided. */
  private static @Nullable Reply confirmed(ContractState contract, long number, Reply reply) {
    Status.Contract status = contract.dispute().status();
    long shown = status == null ? -1 : status.shown().number();
    if (contract.thaws.undid(number) && reply instanceof Reply.Done) {
      return new Reply.Failed(Refusal.DISPUTED, "the contract froze at an earlier version");
    } else if (!contract.isHalted() || shown >= number) {
      return reply;
    } else if (!contract.isFrozen()) {
      return null;
    }
    return reply instanceof Reply.Failed
        ? reply
        : new Reply.Failed(Refusal.DISPUTED, "the contract froze at version " + shown);
  }

  /** Notes one step of a complete version. */
  private static void record(
      ContractContext c, ContractState contract, ContractVersion before, Step step) {
    ContractVersion version = contract.versions.held();
    StepId id = StepId.of(step);
    boolean open = before.lease().isZero();
    if (step.kind() == Step.Kind.MOVE) {
      ContractMoves.onDone(c, contract, step, open);
    } else {
      ContractMoves.onEnding(contract, id); // The other end may use a move's id for another step.
    }
    boolean mark = ContractRepeats.isMark(c, contract, step);
    boolean mayRestart = Consents.coverARestart(contract, step);
    Ask ask = contract.asks.get(id);
    if (ask != null && !open) {
      AskOutcomes.mayBeUndone(c, contract, before, ask, step);
      c.askLimits.onSigned(c, contract, step);
    }
    boolean asked = contract.asks.remove(id);
    contract.inFlight.queue.remove(id);
    contract.inFlight.givenUp.remove(id);
    if (asked || step.by() == contract.side) {
      Reply.Applied applied =
          asked && !mark && step.kind() == Step.Kind.APPLY
              ? new Reply.Applied(before.state(), step.operation(), contract.funding.stakes())
              : null;
      Reply.Done done = new Reply.Done(contract.address, version.number(), version, applied);
      ContractRepeats.done(c, contract, step, done, open);
      if (step.by() == contract.side) {
        confirmLater(contract, step.id(), mark, version.number(), done);
      } else if (ask != null) {
        AskOutcomes.signed(c, contract, ask, step, done);
      }
    }
    if (mark) {
      return;
    }
    contract.waits.progressed(c.height());
    if (!step.isPathOnly()) {
      contract.positionChanged(version.number());
    }
    Portfolios.onStep(c, contract, step, version.number());
    if (Side.proposerOf(version.number()) == contract.side) {
      contract.waits.optionEnded();
    }
    if (step.kind() == Step.Kind.SETTLE) {
      contract.explain(StepEvents.howSettled(c, contract, step, asked));
    }
    if (!version.settled()) {
      Resizes.onStep(c, contract, before, step, mayRestart);
    }
  }

  private static void giveUp(
      ContractContext c,
      ContractState contract,
      Step step,
      Reply.Failed failed,
      boolean onceItCounts) {
    StepId id = StepId.of(step);
    if (contract.isPending(id)) {
      contract.inFlight.queue.putIfAbsent(id, step);
      contract.inFlight.givenUp.putIfAbsent(id, failed);
    } else {
      end(c, contract, step, failed, onceItCounts);
    }
  }

  private static void end(
      ContractContext c,
      ContractState contract,
      Step step,
      Reply.Failed failed,
      boolean onceItCounts) {
    StepId id = StepId.of(step);
    contract.inFlight.queue.remove(id);
    contract.inFlight.givenUp.remove(id);
    ContractRepeats.track(c, contract, step);
    Ask ask = contract.asks.get(id);
    if (ask == null
        && failed.code() == Refusal.NEEDS_APPROVAL
        && step.kind() == Step.Kind.APPLY
        && c.askLimits.hasRoom(c, contract, step)) {
      ContractAsks.ask(c, contract, step, Route.ANY);
      return;
    }
    if (ask != null) {
      ContractAsks.close(c, contract, ask, failed);
    }
    if (step.by() != contract.side) {
      return;
    }
    // In the same write, so that no restart comes between the step's end and the memory of it.
    ContractRepeats.remember(c, contract, step, failed);
    if (onceItCounts && !contract.isFrozen()) {
      confirmLater(
          contract,
          step.id(),
          ContractRepeats.isMark(c, contract, step),
          contract.versions.held().number(),
          failed);
    } else {
      ContractRepeats.resolve(c, contract, step, failed);
    }
  }
}
