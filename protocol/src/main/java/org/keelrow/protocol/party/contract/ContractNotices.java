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

/**
 * What keepers do in place of {@link Unanswered} if this end goes away. It is saved with the
 * signature, and so before that leaves.
 */
final class ContractNotices {
  private ContractNotices() {}

  static boolean mayBeLeft(ContractState contract) {
    return !contract.versions.pending().isEmpty()
        || !contract.overtaken().isEmpty()
        || contract.routing.candidate() != null
        || hasASpareLease(contract);
  }

  static void advance(ContractContext c, ContractState contract) {
    if (contract.isDisputed() && !contract.isFrozen()) {
      return;
    }
    OptionalLong ownTurn = claimedAt(c, contract);
    if (ownTurn.isPresent()) {
      contract.leaveNotices(
          c, contract.address, of(c, contract, c.outbox.dueAfter(ownTurn.getAsLong())));
    } else if (!isBeingDecided(contract)) {
      contract.leaveNotices(c, contract.address, List.of());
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

  /** When this end would go to the ledger for a step under way, if it ever would. */
  private static OptionalLong claimedAt(ContractContext c, ContractState contract) {
    if (!contract.versions.pending().isEmpty() && contract.waits.signedAt().isPresent()) {
      return OptionalLong.of(contract.waits.signedAt().getAsLong() + c.margins.optionWait());
    }
    for (Proposal<ContractVersion, Step> signed : contract.versions.pending()) {
      Hash lease = signed.version().lease();
      if (!lease.equals(contract.versions.held().lease()) && contract.funding.has(lease)) {
        return OptionalLong.of(c.lease(lease).terms().armBy() + c.margins.stakeWait());
      }
    }
    // A move that waits to be signed already pays for its lease, once that has armed.
    LeaseFacts next = contract.routing.candidate() instanceof Hash one ? c.port.lease(one) : null;
    return next != null && (next.mayBack() || next.mayBackOnceSaved())
        ? OptionalLong.of(next.terms().armBy() + c.margins.stakeWait())
        : OptionalLong.empty();
  }

  private static List<Item.Notice> of(
      ContractContext c, ContractState contract, Item.Notice.Due due) {
    var pending = contract.versions.pending();
    long awaited =
        pending.isEmpty() ? contract.heldRank() + 1 : pending.getLast().version().number();
    var shown = contract.shownAnswer() instanceof Answer.OnContract on ? on.version() : null;
    List<Item.Notice> notices = new ArrayList<>();
    notices.add(new Item.ContractNotice(contract.terms, shown, awaited, due));
    // Which lease is no longer needed depends on how the step is decided.
    if (contract.routing.candidate() != null
        || contract.versions.anyPending(step -> step.kind() != Step.Kind.APPLY)) {
      for (Hash lease : contract.funding.leases()) {
        notices.add(new Item.LeaseNotice(c.lease(lease).terms(), awaited, due));
      }
    }
    return notices;
  }
}
