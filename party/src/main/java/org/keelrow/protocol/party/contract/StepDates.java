package org.keelrow.protocol.party.contract;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.party.contract.UntoldSteps.Untold;

/**
 * A step belongs to the block in which its proposer signed it, however late either end learns that
 * it is complete. The proposal names that block, so both ends' books have the step on one day.
 */
final class StepDates {
  private StepDates() {}

  /** A mark or a payment names no block, so that it waits for none. That is written as 0. */
  static ContractMessage.Propose propose(
      ContractContext c, ContractState contract, Proposal<ContractVersion, Step> proposal) {
    boolean names = proposal.version().settled() || isBooked(c, contract, proposal.changes());
    return new ContractMessage.Propose(
        names ? Math.max(1, ofOwn(c, contract, proposal.changes())) : 0, proposal);
  }

  /** The block of steps that this end has proposed. */
  static long ofOwn(ContractContext c, ContractState contract, List<Step> steps) {
    OptionalLong signedAt = contract.waits.signedAt();
    return signedAt.isPresent() && isADeal(c, contract, steps)
        ? Math.min(signedAt.getAsLong(), c.height())
        : c.height();
  }

  /** The other end cannot date a step before its approval, or before the last step. */
  static long ofOthers(ContractContext c, ContractState contract, ContractMessage.Propose message) {
    return message.height() > 0 && isADeal(c, contract, message.proposal().changes())
        ? Math.min(Math.max(message.height(), contract.waits.since()), c.height())
        : c.height();
  }

  /** What an event keeps of its step's block: 0 if it cannot be stored, or no report needs it. */
  static long kept(ContractContext c, ContractState contract, long version, long signedAt) {
    if (!StepEvents.followsPrices(c, contract)) {
      return 0;
    } else if (c.directory.edition().datesSteps()) {
      return Math.max(1, signedAt);
    } else if (c.height() > signedAt + c.margins.window()) {
      contract.inFlight.undatedVersion = version;
    }
    return 0;
  }

  static ContractView.@Nullable Unbooked unbooked(ContractState contract) {
    long since = contract.waits.signedAt().orElse(Long.MAX_VALUE);
    for (Ask ask : contract.asks.all()) {
      if (ask.stage() == Ask.Stage.GRANTED && !(contract.isOpened() && ask.step().isPathOnly())) {
        since = Math.min(since, contract.waits.since());
      }
    }
    ContractVersion standing = contract.standing();
    Blob before = standing.lease().isZero() ? Blob.EMPTY : standing.state();
    for (Untold step : contract.untold.all().reversed()) {
      switch (step.kind()) {
        case CONTRACT_OPENED, CONTRACT_UPDATED, CONTRACT_MOVED -> before = step.before();
        case CONTRACT_SETTLED -> since = Math.min(since, contract.progressedAt());
        default -> {}
      }
      if (step.kind() != Event.Kind.ASK_FAILED) {
        since = Math.min(since, step.signedAt() > 0 ? step.signedAt() : contract.waits.since());
      }
    }
    return since == Long.MAX_VALUE ? null : new ContractView.Unbooked(since, before);
  }

  private static boolean isBooked(ContractContext c, ContractState contract, List<Step> steps) {
    return isADeal(c, contract, steps) && StepEvents.followsPrices(c, contract);
  }

  private static boolean isADeal(ContractContext c, ContractState contract, List<Step> steps) {
    for (Step step : steps) {
      if (Unanswered.isAnOption(c, contract, step)) {
        return true;
      }
    }
    return false;
  }
}
