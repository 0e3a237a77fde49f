package org.keelrow.protocol.party;

import static java.util.Objects.requireNonNull;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.Refusal;

/**
 * What becomes of steps, and when their clients are told. A signature cannot be taken back, so a
 * step is done, or refused, only once a complete version that says so counts (rules 2 and 3).
 */
final class ContractOutcomes {
  private ContractOutcomes() {}

  /** Takes in the version that has just become the held one. */
  static void completed(
      Context c, ContractState contract, ContractVersion before, List<Step> steps) {
    ContractVersion version = contract.versions.held;
    contract.completedIn = c.batch;
    c.changesInBatch += steps.size();
    if (!version.lease().equals(before.lease())) {
      contract.stakes = requireNonNull(c.lease(version.lease())).terms.stakes();
    }
    boolean resized = false;
    for (Step step : steps) {
      resized |= record(c, contract, before, step);
    }
    for (Map.Entry<ContractState.StepId, Reply.Failed> dead :
        List.copyOf(contract.doomed.entrySet())) {
      end(c, contract, requireNonNull(contract.queue.get(dead.getKey())), dead.getValue(), true);
    }
    contract.leasesBehind |=
        version.settled() || contract.leases.size() > 1 || !contract.isOpened();
    if (version.settled()) {
      dropAll(c, contract, new Reply.Failed(Refusal.CONTRACT_ENDED, "the contract is settled"));
    } else if (resized) {
      ContractMoves.shrink(c, contract);
    }
    c.changed(contract);
  }

  /** Gives up a step. If it is signed, its client hears so only when a higher version counts. */
  static void drop(Context c, ContractState contract, Step step, Reply.Failed cause) {
    ContractState.StepId id = ContractState.StepId.of(step);
    // A repeat could not revive a failed open, and would ask for any other approval all over again.
    Ask ask = contract.ask(id);
    boolean approved = ask != null && ContractAsks.needsApproval(contract, ask);
    Reply.Failed failed =
        approved && cause.code().isTransient()
            ? new Reply.Failed(Refusal.NO_CAPACITY, cause.detail())
            : cause;
    if (contract.versions.anyPending(signed -> ContractState.StepId.of(signed).equals(id))) {
      contract.queue.putIfAbsent(id, step);
      contract.doomed.putIfAbsent(id, failed);
    } else {
      end(c, contract, step, failed, !c.isSaved(contract));
      // In the same write, so that no restart comes between the ask's end and the memory of it.
      if (step.by() == contract.side && contract.ask(id) == null) {
        c.requests.remember(step.id(), failed);
      }
    }
  }

  /** Gives up every step and ask, now that no further version will be signed. */
  static void dropAll(Context c, ContractState contract, Reply.Failed failed) {
    List.copyOf(contract.queue.values()).forEach(step -> end(c, contract, step, failed, true));
    List.copyOf(contract.asks).forEach(ask -> end(c, contract, ask.step(), failed, true));
  }

  /** Replies once the held version counts. */
  static void confirmLater(ContractState contract, long id, long number, Reply reply) {
    ContractVersion held = contract.versions.held;
    long base = number == held.number() ? held.base() : 0;
    contract.unconfirmed.add(
        new ContractState.Unconfirmed(contract.completedIn, number, base, id, reply));
  }

  /** Rule 3, for the replies that wait. */
  static void confirm(Context c, ContractState contract) {
    long shown = contract.status == null ? -1 : contract.status.shown().number();
    Iterator<ContractState.Unconfirmed> all = contract.unconfirmed.iterator();
    while (all.hasNext()) {
      ContractState.Unconfirmed next = all.next();
      if (next.batch() > c.savedBatch) {
        return;
      }
      if (!contract.isDisputed() || shown >= next.number()) {
        c.requests.resolve(next.id(), next.reply(), next.reply() instanceof Reply.Done);
      } else if (!contract.isFrozen()) {
        continue;
      } else if (shown <= next.base()) {
        c.requests.resolve(
            next.id(),
            new Reply.Failed(Refusal.DISPUTED, "the contract froze at version " + shown));
      } else {
        c.requests.resolve(
            next.id(), new Reply.Pending("nothing more: the contract froze at version " + shown));
      }
      all.remove();
    }
  }

  /**
   * Notes one step of a complete version, and says whether it may have changed the stakes needed.
   */
  private static boolean record(
      Context c, ContractState contract, ContractVersion before, Step step) {
    ContractVersion version = contract.versions.held;
    ContractState.StepId id = ContractState.StepId.of(step);
    boolean mark =
        step.kind() == Step.Kind.APPLY
            && c.rulesOf(contract).manner(step.operation()) == ContractRules.Manner.MARK;
    boolean asked = contract.asks.remove(contract.ask(id));
    contract.queue.remove(id);
    contract.doomed.remove(id);
    if (asked || step.by() == contract.side) {
      if (contract.recent.size() == ContractState.MOST_RECENT) {
        contract.recent.removeFirst();
      }
      contract.recent.add(new ContractState.Recent(id, version.number()));
    }
    boolean open = before.lease().isZero();
    if (step.by() == contract.side) {
      Reply.Done done = new Reply.Done(contract.address, version.number(), version);
      if (!mark && !open) {
        c.requests.remember(step.id(), done);
      }
      confirmLater(contract, step.id(), version.number(), done);
    }
    if (mark) {
      return false;
    }
    contract.since = c.height;
    switch (step.kind()) {
      case APPLY ->
          c.journal.note(Event.Kind.CONTRACT_UPDATED, contract.address, version.number(), "");
      case MOVE -> {
        ContractMoves.finished(contract);
        Event.Kind kind = open ? Event.Kind.CONTRACT_OPENED : Event.Kind.CONTRACT_MOVED;
        c.journal.note(kind, contract.address, version.number(), "");
      }
      case SETTLE -> {
        contract.reason = asked ? "settled by agreement" : "settled at maturity";
        long gain = contract.side.pick(version.gain(), -version.gain());
        c.journal.note(Event.Kind.CONTRACT_SETTLED, contract.address, gain, contract.reason);
      }
    }
    return step.kind() == Step.Kind.APPLY;
  }

  private static void end(
      Context c, ContractState contract, Step step, Reply.Failed failed, boolean onceItCounts) {
    ContractState.StepId id = ContractState.StepId.of(step);
    contract.queue.remove(id);
    contract.doomed.remove(id);
    Ask ask = contract.ask(id);
    if (ask == null
        && failed.code() == Refusal.NEEDS_APPROVAL
        && step.kind() == Step.Kind.APPLY
        && ContractAsks.hasRoom(contract, contract.side)) {
      ContractAsks.ask(c, contract, step, Route.ANY);
      return;
    }
    if (ask != null) {
      ContractAsks.close(c, contract, ask, failed);
    }
    if (step.by() != contract.side) {
      return;
    }
    if (onceItCounts && !contract.isFrozen()) {
      confirmLater(contract, step.id(), contract.versions.held.number(), failed);
    } else {
      c.requests.resolve(step.id(), failed);
    }
  }
}
