package org.keelrow.protocol.party.contract;

import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.party.core.RequestState;
import org.keelrow.protocol.party.core.Requests;
import org.keelrow.protocol.rules.Refusal;

/**
 * Promise 8: an ask is good only on the state that its maker saw, and its id never comes to mean
 * anything else to the owner who was shown it.
 */
final class AskBases {
  static final Reply.Failed STALE =
      new Reply.Failed(
          Refusal.STALE, "the contract has changed since this was asked; look at it and ask again");

  private AskBases() {}

  /** Whether the step changes what an end can win or lose. A mark or a new path does not. */
  static boolean isChange(ContractContext c, ContractState contract, Step step) {
    return !step.isPathOnly() && !ContractRepeats.isMark(c, contract, step);
  }

  /** The basis for a new ask of this end's. Refuses it if the owner saw an outdated version. */
  static long basisFor(ContractState contract, Step step, Ask.Scope scope) {
    if (step.isPathOnly()) {
      return 0;
    }
    long now = contract.standing().number();
    long seen = scope.seenVersion();
    Refusal.INVALID.unless(seen <= now || contract.isFrozen(), "there is no such version yet");
    // A record from 0.4.0 counts its last version as a change, and version 1 is always the open.
    Refusal.STALE.unless(
        seen != Ask.Scope.AS_OPENED || contract.changedIn() <= 1,
        "the contract has changed since it opened; read it, and give its version as seen_version");
    if (seen > 0 && !isCurrent(contract, seen)) {
      throw Refusal.STALE.because(
          "the contract has changed since version %d; look at it and ask again".formatted(seen));
    }
    return now;
  }

  /** Whether the ask is on a version that this end has signed and not yet got back. */
  static boolean isEarly(ContractState contract, Ask ask) {
    return !contract.isFrozen() && ask.basis() > contract.versions.held().number();
  }

  static boolean isStale(ContractState contract, Ask ask) {
    return !ask.step().isPathOnly() && !isCurrent(contract, ask.basis());
  }

  static void requireCurrent(boolean current) {
    STALE.code().unless(current, STALE.detail());
  }

  /** Notes that the other end's ask is put to the owner. An open's terms are in its address. */
  static void shown(ContractContext c, ContractState contract, long ask) {
    if (contract.isOpened() || contract.isFrozen()) {
      spend(c, contract, ask);
    }
  }

  /** Keeps the id from later asks, which a second approval of this one would otherwise grant. */
  static void spend(ContractContext c, ContractState contract, long ask) {
    c.requests.track(recordOf(contract, ask), new Command.Decide(contract.address, ask, true));
  }

  /** Keeps why such an ask has ended, for an approval that comes too late. */
  static void ended(ContractContext c, ContractState contract, long ask, Reply.Failed failed) {
    if (contract.isOpened() || contract.isFrozen()) {
      c.requests.remember(recordOf(contract, ask), failed);
    }
  }

  /** Refuses the id of an ask that was put to the owner and is no longer open. */
  static void requireUnused(ContractContext c, ContractState contract, long ask) {
    RequestState used =
        contract.isOpened() || contract.isFrozen()
            ? c.requests.table.get(recordOf(contract, ask))
            : null;
    if (used != null) {
      throw used.failed() == null
          ? Refusal.ALREADY_DONE.because("that ask has ended")
          : used.failed().code().because("that ask has ended: " + used.failed().detail());
    }
  }

  /** Whether the other end's ask was rejected or withdrawn, which outlasts the ask itself. */
  static boolean wasRejected(ContractContext c, ContractState contract, long ask) {
    if (!contract.isOpened() && !contract.isFrozen()) {
      return contract.phase() instanceof Phase.Failed(Refusal why, _) && why == Refusal.REJECTED;
    }
    RequestState used = c.requests.table.get(recordOf(contract, ask));
    return used != null && used.failed() != null && used.failed().code() == Refusal.REJECTED;
  }

  /** The saved words for how the other end's ask ended. */
  static String ending(ContractContext c, ContractState contract, long ask) {
    if (!contract.isOpened() && !contract.isFrozen()) {
      return contract.reason();
    }
    RequestState used = c.requests.table.get(recordOf(contract, ask));
    return used == null || used.failed() == null ? "" : used.failed().detail();
  }

  /** A freeze can go back to any version, so then only the one that stood will do. */
  private static boolean isCurrent(ContractState contract, long version) {
    return contract.isFrozen()
        ? version == contract.standing().number()
        : version >= contract.changedIn();
  }

  static long recordOf(ContractState contract, long ask) {
    return Requests.idOf("ask", out -> out.put(contract.address).i64(ask));
  }
}
