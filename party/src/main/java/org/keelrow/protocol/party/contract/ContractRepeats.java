package org.keelrow.protocol.party.contract;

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
 * ids. One that is pushed out while it can still be repeated is filed for a short time. One that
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

  private static boolean isPayment(ContractContext c, ContractState contract, Step step) {
    return step.kind() == Step.Kind.APPLY
        && !c.lacksRules(contract)
        && c.rulesOf(contract).manner(step.operation()) == ContractRules.Manner.PAYMENT;
  }

  /**
   * If the command's id is that of a different mark with no record, gives that mark one. The
   * command is then refused like any other that reuses an id. So it does for another step whose
   * record has expired, which a repeat then hears of.
   */
  static void guardMark(ContractContext c, ContractState contract, long id, Command.Once command) {
    StepId stepId = new StepId(contract.side, id);
    RecentSteps.Done recent = contract.recent.get(stepId);
    Step waiting = contract.inFlight.queue.getOrDefault(stepId, contract.overtaken(stepId));
    if (recent != null) {
      if ((recent.height() == 0 || recent.mark() != Requests.digestOf(command))
          && c.requests.table.get(id) == null) {
        file(c, contract, recent);
      }
      Refusal.TOO_OLD.unless(
          !mayHaveExpired(c, contract, recent) || asksForAMark(c, contract, command),
          "too old to tell whether this is the request that made version " + recent.number());
    } else if (waiting != null
        && Requests.digestOf(commandOf(contract, waiting)) != Requests.digestOf(command)) {
      track(c, contract, waiting);
    }
  }

  /** Whether nothing tells which command an earlier release's step was, and it need be no mark. */
  private static boolean mayHaveExpired(
      ContractContext c, ContractState contract, RecentSteps.Done recent) {
    return recent.mark() == RequestState.SOME_MARK
        && c.height() > c.margins.retention()
        && c.requests.table.get(recent.step().id()) instanceof RequestState filed
        && filed.command == Requests.someMarkOn(contract.address);
  }

  private static boolean asksForAMark(ContractContext c, ContractState contract, Command command) {
    return command instanceof Command.Update update
        && c.rulesOf(contract).manner(update.operation()) == ContractRules.Manner.MARK;
  }

  /**
   * A mark's record. Refuses a new mark under another request's id, but not one that came first.
   */
  static @Nullable RequestState findMark(
      ContractContext c, ContractState contract, Step step, Command.Update mark) {
    RequestState known = c.requests.table.get(step.id());
    if (known == null || known.command == Requests.someMarkOn(contract.address)) {
      return known;
    }
    long digest = Requests.digestOf(mark);
    StepId id = StepId.of(step);
    RecentSteps.Done recent = contract.recent.get(id);
    if (known.command == RequestState.SOME_MARK
        && (recent == null ? !contract.recent.hasOverflowed() : recent.mark() == digest)) {
      // An earlier release filed it with no digest, and for another contract than this.
      return null;
    }
    // Nor does such a record say which of the contracts with many steps it was for.
    Refusal.TOO_OLD.unless(
        known.command != RequestState.SOME_MARK || recent != null || known.done() == null, TOO_OLD);
    RequestState own = c.requests.findMark(step.id(), digest);
    if (own == null) {
      own = c.requests.findMark(step.id(), Requests.someMarkOn(contract.address));
    }
    if (own != null
        || (recent != null && (recent.mark() == digest || isDisplaced(c, contract, recent)))
        || step.equals(contract.inFlight.queue.getOrDefault(id, contract.overtaken(id)))) {
      return own;
    }
    Refusal.TOO_OLD.unless(
        !contract.recent.hasOverflowed() || mark.ageMs() <= c.margins.oldestRepeatMs(), TOO_OLD);
    return c.requests.find(step.id(), mark);
  }

  /**
   * Whether this is an earlier release's mark, which has no digest, and its id's record is not
   * known to be its own. The first step is the open, and any other that is no mark has a record
   * with its version. Once a contract files its marks, their records have their numbers.
   */
  private static boolean isDisplaced(
      ContractContext c, ContractState contract, RecentSteps.Done recent) {
    if (recent.mark() != RequestState.SOME_MARK
        || recent.step().by() != contract.side
        || recent.number() == 1) {
      return false;
    }
    RequestState known = c.requests.table.get(recent.step().id());
    if (known == null || known.command == RequestState.SOME_MARK) {
      return false;
    }
    Reply.Done done = known.done();
    return done == null
        || !((done.version() != null && done.subject().equals(contract.address))
            || (contract.recent.hasOverflowed() && done.number() == recent.number()));
  }

  private static void fileIfDisplaced(
      ContractContext c, ContractState contract, RecentSteps.Done recent) {
    if (isDisplaced(c, contract, recent)) {
      c.requests.file(recent.step().id(), Requests.someMarkOn(contract.address), recent.number());
    }
  }

  /** Whether the request has ended or is under way. Its reply is then thrown, or is to come. */
  static boolean isRepeat(
      ContractContext c,
      ContractState contract,
      long id,
      boolean mark,
      @Nullable RequestState request) {
    StepId stepId = new StepId(contract.side, id);
    RecentSteps.Done recent = contract.recent.get(stepId);
    Step overtaken = contract.overtaken(stepId);
    Reply.Done done = request == null ? null : request.done();
    if (request != null && done == null && contract.recent.hasOverflowed()) {
      done = c.requests.filedStep(request, contract.address);
    }
    if (done != null) {
      JointVersions.onRepeat(c, contract, done.number());
      repeatDone(contract, id, mark, done);
    } else if (recent != null) {
      JointVersions.onRepeat(c, contract, recent.number());
      repeatDone(contract, id, mark, Reply.Done.with(recent.number()));
    } else if (request != null && request.failed() != null) {
      if (overtaken == null) {
        throw request.failed().code().because(request.failed().detail());
      }
      replyLater(contract, id, mark, contract.versions.held().number(), request.failed());
    } else if (overtaken != null && contract.isHalted()) {
      // A restart has emptied the queue. The version that stands will decide it.
      contract.inFlight.queue.putIfAbsent(stepId, overtaken);
    } else {
      return contract.inFlight.queue.containsKey(stepId)
          || contract.asks.get(stepId) != null
          || contract.inFlight.unconfirmed.stream().anyMatch(waiting -> waiting.id() == id);
    }
    return true;
  }

  static void repeatDone(ContractState contract, long id, boolean mark, Reply.Done first) {
    long number = first.number();
    ContractVersion held = contract.versions.held();
    Reply.Done done =
        new Reply.Done(
            contract.address,
            number,
            number == held.number() ? held : first.version(),
            first.applied());
    replyLater(contract, id, mark, number, done);
  }

  /** Notes that a complete version has this step: this end's, or one that it was asked for. */
  static void done(
      ContractContext c, ContractState contract, Step step, Reply.Done done, boolean open) {
    if (contract.recent.isFull()) {
      startFiling(c, contract);
      pushOut(c, contract, contract.recent.all().getFirst());
    }
    boolean ownMark = step.by() == contract.side && isMark(c, contract, step);
    if (step.by() == contract.side && isPayment(c, contract, step)) {
      // Releases up to 0.8.0 swept out the record of one that had waited for 90 days.
      c.requests.track(step.id(), commandOf(contract, step));
    }
    long mark = ownMark ? Requests.digestOf(commandOf(contract, step)) : RequestState.SOME_MARK;
    if (ownMark
        && contract.inFlight.takeFirstTryBefore(step.id(), c.height() - c.margins.window())) {
      // The record of its first try, which stands in for its own, would expire too soon.
      track(c, contract, step);
      c.requests.file(step.id(), mark, done.number());
    }
    if (step.by() == contract.side
        && !ownMark
        && !open
        && c.requests.table.get(step.id()) instanceof RequestState request) {
      mark = request.command;
    }
    contract.recent.add(
        StepId.of(step), done.number(), mark, ownMark ? Math.max(1, c.height()) : 0);
    if (step.by() == contract.side && !ownMark && (!open || contract.recent.hasOverflowed())) {
      c.requests.remember(step.id(), done);
    }
  }

  /** A record that a mark already has would otherwise stay pending, and let a repeat through. */
  private static void pushOut(ContractContext c, ContractState contract, RecentSteps.Done oldest) {
    if (oldest.height() == 0) {
      fileIfDisplaced(c, contract, oldest);
    } else if (c.height() <= oldest.height() + c.margins.markRetention()
        || c.requests.table.get(oldest.step().id()) != null) {
      file(c, contract, oldest);
    }
  }

  /** Gives a mark of this end's that has not gone through a record, to hold how it ends. */
  static void track(ContractContext c, ContractState contract, Step step) {
    if (step.by() == contract.side && isMark(c, contract, step)) {
      c.requests.trackMark(step.id(), Requests.digestOf(commandOf(contract, step)), null);
    }
  }

  /** Saves the failure of one of this end's steps. */
  static void remember(ContractContext c, ContractState contract, Step step, Reply.Failed failed) {
    if (isMark(c, contract, step)) {
      c.requests.trackMark(step.id(), Requests.digestOf(commandOf(contract, step)), failed);
    } else {
      c.requests.remember(step.id(), failed);
    }
  }

  /** Tells those who wait for one of this end's steps, once this flush is saved. */
  static void resolve(ContractContext c, ContractState contract, Step step, Reply reply) {
    if (isMark(c, contract, step)) {
      c.requests.resolveMark(step.id(), contract.address, reply, false);
    } else {
      TokenDeals.resolve(c, contract, step.id(), reply);
    }
  }

  /**
   * Files this end's ids that only the contract's record has, before the first is pushed out. Marks
   * that have a height wait until they are.
   */
  static void startFiling(ContractContext c, ContractState contract) {
    if (contract.recent.hasOverflowed()) {
      return;
    }
    contract.recent.all().forEach(recent -> fileIfDisplaced(c, contract, recent));
    contract.recent.overflow();
    for (RecentSteps.Done recent : contract.recent.all()) {
      if (recent.step().by() == contract.side && recent.height() == 0) {
        file(c, contract, recent);
      }
    }
  }

  private static void file(ContractContext c, ContractState contract, RecentSteps.Done recent) {
    if (recent.mark() == RequestState.SOME_MARK) {
      c.requests.fileWithoutDigest(recent.step().id(), contract.address, recent.number());
    } else {
      c.requests.file(recent.step().id(), recent.mark(), recent.number());
    }
  }

  private static Command.Once commandOf(ContractState contract, Step step) {
    return new Command.Update(contract.address, step.operation());
  }

  private static void replyLater(
      ContractState contract, long id, boolean mark, long number, Reply reply) {
    ContractOutcomes.confirmLater(contract, id, mark, number, reply);
    contract.markReady();
  }
}
