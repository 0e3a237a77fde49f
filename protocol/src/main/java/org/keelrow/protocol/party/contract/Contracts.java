package org.keelrow.protocol.party.contract;

import static java.util.Objects.requireNonNull;

import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.party.Context;
import org.keelrow.protocol.party.lease.PotClaims;
import org.keelrow.protocol.party.lease.SpareLeases;

/** Takes a contract as far as its stored facts allow, and settles it at maturity. */
public final class Contracts {
  private Contracts() {}

  public static void onMessage(Context c, int from, ContractMessage message) {
    if (message instanceof ContractMessage.Request request) {
      ContractAsks.onRequest(c, from, request);
      return;
    }
    ContractState contract = c.contract(message.contract());
    if (contract == null || contract.peer() != from) {
      return;
    }
    contract.heardAt = c.height;
    switch (message) {
      case ContractMessage.Ping m -> Unanswered.onPing(c, contract, m);
      case ContractMessage.Propose m -> ContractVersions.onProposal(c, contract, m.proposal());
      case ContractMessage.Accept m -> ContractVersions.onAccept(c, contract, m);
      case ContractMessage.Refuse m -> ContractVersions.onRefuse(c, contract, m);
      case ContractMessage.Grant m -> ContractAsks.onGrant(c, contract, m.id());
      case ContractMessage.Deny m -> ContractAsks.onDeny(c, contract, m);
      case ContractMessage.Request _ -> throw new AssertionError();
    }
  }

  /** A contract with a proposal out stays in memory, so a mark needs no agenda entry. */
  public static void atBlock(Context c) {
    for (ContractState contract : c.contracts.inMemory()) {
      if ((contract.versions.awaiting && c.height >= contract.versions.resendAt)
          || (contract.pingAt > 0 && c.height >= contract.pingAt && !contract.queue.isEmpty())) {
        c.stirredContracts.add(contract.address);
      }
    }
  }

  /**
   * Does what is due and puts the contract back on the agenda.
   *
   * @param repeat whether a wait has run out, so that what went unanswered is sent again
   */
  public static void advance(Context c, ContractState contract, boolean repeat) {
    if (!contract.asks.isEmpty()) {
      ContractAsks.advance(c, contract, repeat);
    }
    ContractMoves.advance(c, contract);
    long maturity = Maturities.of(c, contract);
    Maturities.tellOfDelay(c, contract, maturity);
    if (contract.phase() == ContractView.Phase.LIVE) {
      settleAtMaturity(c, contract, maturity, repeat);
      DueOperations.advance(c, contract);
    } else if (!contract.versions.pending.isEmpty() && !contract.isDisputed()) {
      giveUpWaiting(c, contract);
    }
    ContractVersions.advance(c, contract);
    Unanswered.advance(c, contract);
    SpareLeases.watch(c, contract);
    ContractClaims.advance(c, contract, repeat);
    ContractOutcomes.confirm(c, contract);
    if (contract.leasesBehind || repeat) {
      tellLeases(c, contract, maturity);
    }
    if (contract.leases.isEmpty()) {
      end(c, contract);
    }
    c.schedule(
        c.contractAgenda,
        contract,
        contract.address,
        !contract.isDisputed() && contract.since == c.height);
  }

  static boolean isAtMaturity(Step step) {
    return step.kind() == Step.Kind.SETTLE && step.id() == Maturities.STEP_ID;
  }

  /** The first end proposes at once, and the second only if that has come to nothing. */
  private static void settleAtMaturity(
      Context c, ContractState contract, long maturity, boolean repeat) {
    if (c.height < maturity) {
      contract.wakeBy(maturity);
      return;
    }
    if (repeat && (contract.side == Side.FIRST || c.height > maturity)) {
      if (!mayBeginSettling(c, contract, maturity)) {
        contract.wakeBy(c.margins.nextTurn(c.height, contract.address));
        return;
      }
      Step step = Maturities.settlement(contract.side, new ContractSteps(c, contract));
      contract.queue.putIfAbsent(ContractState.StepId.of(step), step);
      if (contract.settlingSince == 0) {
        contract.settlingSince = Math.max(1, c.height);
        c.contracts.changed(contract);
      }
    }
    contract.wakeBy(c.margins.retry(maturity, c.height));
    if (c.height >= c.outOfPatience(maturity)
        || (contract.settlingSince > 0
            && Maturities.isOverdue(c, contract, contract.address, contract.settlingSince))) {
      ContractClaims.claim(c, contract, "the other end did not settle at maturity");
    }
  }

  /** It waits for the node's pace only so long that the other end will not lose patience. */
  private static boolean mayBeginSettling(Context c, ContractState contract, long maturity) {
    return c.height >= maturity + c.margins.patience() / 2
        || contract.queue.containsKey(new ContractState.StepId(contract.side, Maturities.STEP_ID))
        || c.setup.pace().tryBegin(c.height);
  }

  /**
   * An open, or a contract whose lease is gone, has no maturity to force an answer. The other end
   * may hold the proposal complete, so only a freeze can decide its steps and free its lease.
   */
  private static void giveUpWaiting(Context c, ContractState contract) {
    long at = c.outOfPatience(contract.since + c.params.lease() / 2);
    if (c.height < at) {
      contract.wakeBy(at);
    } else {
      String what = contract.isOpened() ? "a proposal" : "the open";
      ContractClaims.claim(c, contract, "the other end never answered " + what);
    }
  }

  private static void tellLeases(Context c, ContractState contract, long maturity) {
    if (!c.isSaved(contract)) {
      contract.wakeBy(c.margins.retry(contract.since, c.height));
      return;
    }
    contract.leasesBehind = false;
    for (Hash lease : contract.leases) {
      if (contract.isFrozen() || Endings.isDoneWith(c, contract, lease)) {
        c.stirredLeases.add(lease);
        PotClaims.want(c, requireNonNull(c.lease(lease)));
      }
    }
    if (contract.isFrozen() && c.height < maturity) {
      contract.wakeBy(maturity);
    }
  }

  private static void end(Context c, ContractState contract) {
    if (contract.endedAt == 0) {
      if (contract.failure == null
          && !contract.isOpened()
          && contract.standing().lease().isZero()) {
        return;
      }
      contract.endedAt = Math.max(1, c.height);
      Trust.ended(c, contract);
      if (contract.side == Side.FIRST && contract.versions.held.settled()) {
        c.setup.pace().ended(contract.since, c.height);
      }
      c.contracts.changed(contract);
      if (contract.failure == null) {
        c.journal.note(
            Event.Kind.CONTRACT_ENDED, contract.address, contract.payout, contract.reason);
      }
    }
    // Until maturity the same terms could be opened again, and old versions shown against them.
    long maturity = c.rulesOf(contract).maturity(contract.terms.params());
    long forget =
        Math.max(
            contract.endedAt + c.margins.retention(),
            contract.versions.held.number() > 0 ? maturity : 0);
    if (c.height > forget && !contract.isPinned()) {
      c.contracts.delete(contract);
    } else if (forget < In.MAX_CENTS) {
      contract.wakeBy(forget + 1);
    }
  }
}
