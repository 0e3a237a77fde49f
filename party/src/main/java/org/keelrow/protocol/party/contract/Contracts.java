package org.keelrow.protocol.party.contract;

import java.util.OptionalLong;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.core.Credit;
import org.keelrow.protocol.party.seam.ContractToLease;
import org.keelrow.protocol.party.seam.LeaseToContract;

/** Takes a contract as far as its stored facts allow, and settles it at maturity. */
final class Contracts {
  private Contracts() {}

  /**
   * Does what is due and puts the contract back on the agenda.
   *
   * @param repeat whether a wait has run out, so that what went unanswered is sent again
   */
  static void advance(ContractContext c, ContractState contract, boolean repeat) {
    HeldProposals.advance(c, contract);
    if (!contract.asks.isEmpty()) {
      ContractAsks.advance(c, contract, repeat);
    }
    Resizes.advance(c, contract);
    ContractMoves.advance(c, contract);
    long maturity = Maturities.of(c, contract);
    Maturities.tellOfDelay(c, contract, maturity);
    MarginEvents.advance(c, contract);
    if (contract.isLive()) {
      settleAtMaturity(c, contract, maturity, repeat);
      MarginSteps.advance(c, contract);
      DueOperations.advance(c, contract);
    } else if (!contract.versions.pending().isEmpty() && !contract.isDisputed()) {
      giveUpWaiting(c, contract);
    }
    ContractVersions.advance(c, contract);
    JointVersions.advance(c, contract, repeat);
    Unanswered.advance(c, contract);
    SpareStakes.watch(c, contract);
    ContractClaims.advance(c, contract, repeat);
    ContractThaws.advance(c, contract, repeat);
    ContractOutcomes.confirm(c, contract);
    ContractNotices.advance(c, contract);
    if (contract.inFlight.leasesBehind || repeat) {
      tellLeases(c, contract, maturity);
    }
    if (contract.funding.leases().isEmpty()) {
      end(c, contract);
    }
    contract.schedule(
        c,
        c.agenda,
        contract.address,
        !contract.isDisputed() && contract.waits.since() == c.height());
  }

  static boolean isAtMaturity(Step step) {
    return step.kind() == Step.Kind.SETTLE && step.id() == Maturities.STEP_ID;
  }

  static void onPaid(ContractContext c, ContractState contract, LeaseToContract.Paid paid) {
    contract.funding.remove(paid.lease());
    Pacing.onPaid(c, contract);
    if (paid.lease().equals(contract.standing().lease())) {
      if (paid.inDoubt()) {
        contract.explain(ContractView.PAYOUT_IN_DOUBT);
      } else if (paid.arrived() != paid.share()) {
        contract.explain(
            "its share was %s, but a stale version of its channel stood"
                .formatted(Amounts.dollars(paid.share())));
      }
      contract.funding.paid(paid.arrived());
      ContractAsks.onPaid(c, contract, paid.terms());
    } else {
      MarginEvents.onPaid(c, contract, paid);
    }
  }

  /** The first end proposes at once, and the second only if that has come to nothing. */
  private static void settleAtMaturity(
      ContractContext c, ContractState contract, long maturity, boolean repeat) {
    if (c.height() < maturity) {
      contract.waits.notSettling();
      contract.wakeBy(maturity);
      return;
    }
    if (repeat && (contract.side == Side.FIRST || c.height() > maturity)) {
      if (!Pacing.maySettleAtMaturity(c, contract, maturity)) {
        return;
      }
      Step step = Maturities.settlement(contract.side, new ContractSteps(c, contract));
      contract.inFlight.queue.putIfAbsent(StepId.of(step), step);
      contract.waits.offeredToSettle(c.height());
    }
    contract.wakeBy(c.margins.retry(maturity, c.height()));
    OptionalLong offered = contract.waits.settlingSince();
    if (c.height() >= c.outOfPatience(maturity)
        || (offered.isPresent()
            && c.waitForATurn(contract, contract.address, offered.getAsLong()))) {
      ContractClaims.claim(c, contract, "the other end did not settle at maturity");
    }
  }

  /**
   * An open, or a contract whose lease is gone, has no maturity to force an answer. The other end
   * may hold the proposal complete, so only a freeze can decide its steps and free its lease.
   */
  private static void giveUpWaiting(ContractContext c, ContractState contract) {
    long at = c.outOfPatience(contract.waits.since() + c.params.lease() / 2);
    if (c.height() < at) {
      contract.wakeBy(at);
    } else {
      String what = contract.isOpened() ? "a proposal" : "the open";
      ContractClaims.claim(c, contract, "the other end never answered " + what);
    }
  }

  private static void tellLeases(ContractContext c, ContractState contract, long maturity) {
    if (!contract.isFundingSaved()) {
      contract.wakeBy(c.margins.retry(contract.waits.since(), c.height()));
      return;
    }
    contract.inFlight.leasesBehind = false;
    for (Hash lease : contract.funding.leases()) {
      if (contract.isFrozen() || Endings.isDoneWith(contract, lease)) {
        c.port.send(new ContractToLease.PayoutDue(lease));
      }
    }
    if (contract.isFrozen() && c.height() < maturity) {
      contract.wakeBy(maturity);
    }
  }

  private static void end(ContractContext c, ContractState contract) {
    if (contract.phase().endedAt().isEmpty()) {
      if (contract.phase() instanceof Phase.Opening && contract.standing().lease().isZero()) {
        return;
      }
      contract.end(c.height());
      Trust.ended(c, contract);
      c.credit.ended(Credit.Subject.contract(contract.address));
      if (contract.phase() instanceof Phase.Ended) {
        StepEvents.ended(c, contract);
      }
    }
    long forget = EndedContract.keptUntil(contract, c.rulesOf(contract), c.margins);
    if (c.height() > forget && !contract.isPinned()) {
      c.contracts.delete(contract);
    } else if (forget < In.MAX_CENTS) {
      contract.wakeBy(forget + 1);
    }
  }
}
