package org.keelrow.protocol.party.contract;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.party.seam.LeaseFacts;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.store.Unshown;

/**
 * What keepers do in place of {@link Unanswered} if this end goes away. It is saved with the
 * signature, and so before that leaves.
 */
final class ContractNotices {
  private ContractNotices() {}

  static void advance(ContractContext c, ContractState contract) {
    if (contract.isDisputed() && !contract.isFrozen()) {
      return;
    }
    List<Item.Notice> notices = new ArrayList<>();
    if (contract.inFlight.acceptedAt.isPresent()
        && (Unshown.rankOf(contract.shownAnswer()) >= contract.heldRank()
            || contract.isDisputed())) {
      contract.inFlight.acceptedAt = OptionalLong.empty();
    }
    claimedAt(c, contract)
        .ifPresentOrElse(
            ownTurn -> addForWhatIsSigned(c, contract, c.outbox.notices.dueAfter(ownTurn), notices),
            () -> addForWhatIsUnshown(c, contract, notices));
    addForAnUnsignedMove(c, contract, notices);
    if (!notices.isEmpty() || !isBeingDecided(contract)) {
      c.outbox.notices.leave(contract.address, notices);
    }
  }

  /**
   * Until keepers are shown an accepted version, its proposer can choose between it and the one
   * before. A payer gains nothing by that, since its payee has not been told of the payment.
   */
  static void onAccepted(
      ContractContext c, ContractState contract, ContractVersion before, List<Step> steps) {
    boolean givesAChoice =
        steps.stream()
                .anyMatch(
                    step ->
                        (before.lease().isZero() || Unanswered.isAnOption(c, contract, step))
                            && !isPayment(c, contract, step))
            || contract.overtaken().stream()
                .flatMap(signed -> signed.changes().stream())
                .anyMatch(step -> Unanswered.isAnOption(c, contract, step));
    if (givesAChoice && contract.inFlight.acceptedAt.isEmpty()) {
      contract.inFlight.acceptedAt = OptionalLong.of(c.height());
    }
  }

  private static boolean isPayment(ContractContext c, ContractState contract, Step step) {
    return step.kind() == Step.Kind.APPLY
        && c.rulesOf(contract).manner(step.operation()) == ContractRules.Manner.PAYMENT;
  }

  /** Only the end that pays the interest needs its leases handed off. */
  private static void addForWhatIsUnshown(
      ContractContext c, ContractState contract, List<Item.Notice> notices) {
    if (contract.inFlight.acceptedAt.isEmpty()) {
      return;
    }
    var due =
        c.outbox.notices.dueAfter(
            contract.inFlight.acceptedAt.getAsLong() + c.margins.optionWait());
    notices.add(onContract(contract, contract.heldRank(), due));
    if (contract.terms.first() == c.account && hasASpareLease(contract)) {
      for (Hash lease : contract.funding.leases()) {
        notices.add(new Item.LeaseNotice(c.lease(lease).terms(), contract.heldRank(), due));
      }
    }
  }

  /** The deciding version does not count yet, so its leases have left no notices of their own. */
  private static boolean isBeingDecided(ContractState contract) {
    return !contract.overtaken().isEmpty()
        || (!contract.isFundingSaved() && hasASpareLease(contract));
  }

  private static boolean hasASpareLease(ContractState contract) {
    return contract.funding.leases().size() > (contract.versions.held().settled() ? 0 : 1);
  }

  /** When this end would go to the ledger for a step that it has signed, if it ever would. */
  private static OptionalLong claimedAt(ContractContext c, ContractState contract) {
    if (!contract.isDisputed()
        && !contract.versions.pending().isEmpty()
        && contract.waits.signedAt().isPresent()) {
      return OptionalLong.of(contract.waits.signedAt().getAsLong() + c.margins.optionWait());
    }
    for (Proposal<ContractVersion, Step> signed : contract.versions.pending()) {
      Hash lease = signed.version().lease();
      if (!lease.equals(contract.versions.held().lease()) && contract.funding.has(lease)) {
        return OptionalLong.of(c.lease(lease).terms().armBy() + c.margins.stakeWait());
      }
    }
    return OptionalLong.empty();
  }

  private static void addForWhatIsSigned(
      ContractContext c, ContractState contract, Item.Notice.Due due, List<Item.Notice> notices) {
    long awaited = contract.versions.pending().getLast().version().number();
    notices.add(onContract(contract, awaited, due));

    // Which lease is no longer needed depends on how the step is decided.
    if (contract.versions.anyPending(step -> step.kind() != Step.Kind.APPLY)) {
      for (Hash lease : contract.funding.leases()) {
        if (!isForAnUnsignedMove(contract, lease)) {
          notices.add(new Item.LeaseNotice(c.lease(lease).terms(), awaited, due));
        }
      }
    }
  }

  /**
   * Its lease earns interest once it has armed. No version need ever follow, so a notice that
   * awaited one could not be undone.
   */
  private static void addForAnUnsignedMove(
      ContractContext c, ContractState contract, List<Item.Notice> notices) {
    if (contract.routing.candidate() instanceof Hash address
        && isForAnUnsignedMove(contract, address)
        && c.port.lease(address) instanceof LeaseFacts next
        && (next.mayBack() || next.mayBackOnceSaved())) {
      Item.Notice.Due due = c.outbox.notices.dueAfter(next.terms().armBy() + c.margins.stakeWait());
      notices.add(onContract(contract, Item.ContractNotice.INQUIRY, due));
      notices.add(new Item.LeaseNotice(next.terms(), Item.LeaseNotice.ON_INQUIRY, due));
    }
  }

  private static boolean isForAnUnsignedMove(ContractState contract, Hash lease) {
    return lease.equals(contract.routing.candidate())
        && !contract.versions.anyPending(step -> step.lease().equals(lease));
  }

  private static Item.Notice onContract(ContractState contract, long awaited, Item.Notice.Due due) {
    var shown = contract.shownAnswer() instanceof Answer.OnContract on ? on.version() : null;
    return new Item.ContractNotice(contract.terms, shown, awaited, due);
  }
}
