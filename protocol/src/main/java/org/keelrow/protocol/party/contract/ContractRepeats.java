package org.keelrow.protocol.party.contract;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.party.core.RequestState;
import org.keelrow.protocol.party.core.Requests;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.Refusal;

/**
 * Remembers the requests made on a contract, so that a repeat hears how the first try ended.
 *
 * <p>Marks are most of all requests, so they have no record while the contract's own can hold their
 * ids. Once that is full it keeps the latest, and each is also filed for a short time. One that
 * fails is kept like any other request.
 */
final class ContractRepeats {
  static final String TOO_OLD =
      "too old to tell whether this mark was applied; read the contract, and mark it under a new id";

  private ContractRepeats() {}

  static boolean isMark(ContractContext c, ContractState contract, Step step) {
    return step.kind() == Step.Kind.APPLY
        && !c.lacksRules(contract)
        && c.rulesOf(contract).manner(step.operation()) == ContractRules.Manner.MARK;
  }

  /**
   * If the command's id is that of a different mark with no record, gives that mark one. The
   * command is then refused like any other that reuses an id.
   */
  static void guardMark(ContractContext c, ContractState contract, long id, Command.Once command) {
    StepId stepId = new StepId(contract.side, id);
    RecentSteps.Done recent = contract.recent.get(stepId);
    Step waiting = contract.inFlight.queue.getOrDefault(stepId, contract.overtaken(stepId));
    if (recent != null) {
      if (recent.mark() != Requests.digestOf(command) && c.requests.table.get(id) == null) {
        c.requests.file(id, recent.mark(), recent.number());
      }
    } else if (waiting != null
        && Requests.digestOf(commandOf(contract, waiting)) != Requests.digestOf(command)) {
      track(c, contract, waiting);
    }
  }

  /**
   * The reply to a mark whose id a request elsewhere has taken since, or else null. It cannot wait
   * under that id, since the two would hear each other's replies.
   */
  static @Nullable Reply displaced(
      ContractContext c, ContractState contract, long id, Command.Update mark) {
    RequestState other = c.requests.table.get(id);
    if (other == null || other.command == RequestState.SOME_MARK) {
      return null;
    }
    long digest = Requests.digestOf(mark);
    if (other.command == digest) {
      return null;
    }
    RecentSteps.Done recent = contract.recent.get(new StepId(contract.side, id));
    Reply.Done done =
        recent != null && recent.mark() == digest
            ? Reply.Done.with(recent.number())
            : c.requests.displacedMark(id, digest);
    if (done == null) {
      return contract.recent.hasOverflowed() && mark.ageMs() > c.margins.oldestRepeatMs()
          ? new Reply.Failed(Refusal.TOO_OLD, TOO_OLD)
          : null;
    }
    return Objects.requireNonNullElse(
        ContractOutcomes.confirmed(
            contract, done.number(), new Reply.Done(contract.address, done.number(), null)),
        new Reply.Pending("the end of a dispute"));
  }

  /** Whether the request has ended or is under way. Its reply is then thrown, or is to come. */
  static boolean isRepeat(ContractState contract, long id, @Nullable RequestState request) {
    StepId stepId = new StepId(contract.side, id);
    RecentSteps.Done recent = contract.recent.get(stepId);
    Step overtaken = contract.overtaken(stepId);
    if (request != null && request.done() != null) {
      repeatDone(contract, id, request.done().number(), request.done().version());
    } else if (recent != null) {
      repeatDone(contract, id, recent.number(), null);
    } else if (request != null && request.failed() != null) {
      if (overtaken == null) {
        throw request.failed().code().because(request.failed().detail());
      }
      replyLater(contract, id, contract.versions.held().number(), request.failed());
    } else if (overtaken != null && contract.isDisputed()) {
      // A restart has emptied the queue. The version that stands will decide it.
      contract.inFlight.queue.putIfAbsent(stepId, overtaken);
    } else {
      return contract.inFlight.queue.containsKey(stepId)
          || contract.asks.get(stepId) != null
          || contract.inFlight.unconfirmed.stream().anyMatch(waiting -> waiting.id() == id);
    }
    return true;
  }

  static void repeatDone(
      ContractState contract, long id, long number, @Nullable ContractVersion version) {
    ContractVersion held = contract.versions.held();
    Reply.Done done =
        new Reply.Done(contract.address, number, number == held.number() ? held : version);
    replyLater(contract, id, number, done);
  }

  /** Notes that a complete version has this step: this end's, or one that it was asked for. */
  static void done(
      ContractContext c, ContractState contract, Step step, Reply.Done done, boolean open) {
    if (contract.recent.isFull()) {
      startFiling(c, contract);
    }
    boolean ownMark = step.by() == contract.side && isMark(c, contract, step);
    long mark = ownMark ? Requests.digestOf(commandOf(contract, step)) : RequestState.SOME_MARK;
    contract.recent.add(StepId.of(step), done.number(), mark);
    if (step.by() != contract.side) {
      return;
    }
    if (!ownMark) {
      if (!open || contract.recent.hasOverflowed()) {
        c.requests.remember(step.id(), done);
      }
    } else if (contract.recent.hasOverflowed()) {
      c.requests.file(step.id(), mark, done.number());
    }
  }

  /** Gives a mark of this end's that has not gone through a record, to hold how it ends. */
  static void track(ContractContext c, ContractState contract, Step step) {
    if (step.by() == contract.side && isMark(c, contract, step)) {
      c.requests.track(step.id(), commandOf(contract, step));
    }
  }

  /** Files this end's ids that only the contract's record has, before the first is pushed out. */
  static void startFiling(ContractContext c, ContractState contract) {
    if (contract.recent.hasOverflowed()) {
      return;
    }
    contract.recent.overflow();
    for (RecentSteps.Done recent : contract.recent.all()) {
      if (recent.step().by() == contract.side) {
        c.requests.fileIfNew(recent.step().id(), recent.mark(), recent.number());
      }
    }
  }

  private static Command.Once commandOf(ContractState contract, Step mark) {
    return new Command.Update(contract.address, mark.operation());
  }

  private static void replyLater(ContractState contract, long id, long number, Reply reply) {
    ContractOutcomes.confirmLater(contract, id, number, reply);
    contract.markReady();
  }
}
