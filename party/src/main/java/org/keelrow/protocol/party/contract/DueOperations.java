package org.keelrow.protocol.party.contract;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.core.Requests;
import org.keelrow.protocol.rules.ContractRules.Due;

/**
 * Frees the collateral of a part of a contract that has matured before the rest, such as a strip's
 * month, and settles a contract whose other parts are empty. The first end asks, so a second end
 * that is away is left holding no signature.
 */
final class DueOperations {
  /** The next such step. Until it is ready, only the height at which to look again counts. */
  private record Next(long height, boolean isReady, Step.Kind kind, Blob operation, long gain) {}

  private DueOperations() {}

  /** For a live contract. It waits a window, so that the other end has seen the same fixings. */
  static void advance(ContractContext c, ContractState contract) {
    long window = c.margins.window();
    Next due = contract.side == Side.FIRST ? due(c, contract, c.height() - window) : null;
    if (due == null) {
      return;
    }
    // A whole month's strips are due together.
    long from = due.height() + window + contract.address.spread(c.params.lease() / 16 + 1);
    long at = Math.max(from, contract.inFlight.dueAskAt);
    if (c.height() < at || !due.isReady()) {
      contract.wakeBy(Math.max(at, c.height() + 1));
      return;
    }
    contract.inFlight.dueAskAt = c.height() + c.params.lease() / 4;
    contract.wakeBy(contract.inFlight.dueAskAt);
    // Two months can be asked for in one block, so the height alone does not tell them apart.
    long id =
        Requests.idOf(
            "due", out -> out.put(contract.address).count(c.height()).put(due.operation()));
    Step step = new Step(Side.FIRST, id, due.kind(), due.operation(), due.gain(), Hash.ZERO);
    if (c.backing(contract) != null
        && !ContractSteps.isMature(c, contract)
        && c.askLimits.hasRoom(c, contract, step)
        && contract.asks.all().stream().noneMatch(ask -> isDue(c, contract, ask.step()))
        && !AskBases.wasRejected(c, contract, id)) {
      ContractAsks.ask(c, contract, step, Route.ANY);
    }
  }

  /** Such a step changes no payout, so it needs no approval. */
  static boolean isDue(ContractContext c, ContractState contract, Step step) {
    return isDueOn(c, contract, contract.versions.held(), step);
  }

  static boolean isDueOn(
      ContractContext c, ContractState contract, ContractVersion version, Step step) {
    Next due =
        contract.isOpened() && !c.lacksRules(contract)
            ? due(c, contract, version, c.height())
            : null;
    return due != null
        && due.isReady()
        && due.kind() == step.kind()
        && due.operation().equals(step.operation())
        && due.gain() == step.gain();
  }

  private static @Nullable Next due(ContractContext c, ContractState contract, long height) {
    return due(c, contract, contract.versions.held(), height);
  }

  private static @Nullable Next due(
      ContractContext c, ContractState contract, ContractVersion version, long height) {
    Due due =
        c.rulesOf(contract)
            .due(contract.terms.params(), version.state(), c.directory.fixings(), height);
    if (due != null) {
      return new Next(
          due.height(), due.operation().size() > 0, Step.Kind.APPLY, due.operation(), 0);
    }
    OptionalLong decided = Maturities.ofThePartsLeft(c, contract, height);
    if (decided.isEmpty()) {
      return null;
    }
    boolean ready = height >= decided.getAsLong();
    long gain = ready ? new ContractSteps(c, contract).outcome() : 0;
    return new Next(decided.getAsLong(), ready, Step.Kind.SETTLE, Blob.EMPTY, gain);
  }
}
