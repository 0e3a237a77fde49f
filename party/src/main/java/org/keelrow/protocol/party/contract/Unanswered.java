package org.keelrow.protocol.party.contract;

import java.util.OptionalLong;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.party.seam.LeaseFacts;

/**
 * Ends the option that the other end has on a version which only this end has signed. A signature
 * cannot be taken back, so if no higher version comes, only a claim can decide it.
 */
final class Unanswered {
  /** A save that is so many blocks old still stands for the ping that waited for it. */
  private static final int RECENT_PING = 3;

  private Unanswered() {}

  /**
   * Claims the contract once a step that is worth something has been undecided for too long. The
   * wait runs from the first signature, or the other end could renew it by overtaking each one.
   */
  static void advance(ContractContext c, ContractState contract) {
    boolean exposed =
        !contract.isDisputed()
            && contract.versions.anyPending(step -> isAnOption(c, contract, step));
    if (exposed) {
      contract.waits.optionGiven(c.height());
    } else if (!contract.isDisputed()) {
      // A claim may yet show the step complete, and it is dated by its signature.
      contract.waits.optionEnded();
    }
    if (exposed
        && c.waitUntil(
            contract, contract.waits.signedAt().orElseThrow() + c.margins.optionWait())) {
      String what = contract.isOpened() ? "what this end had signed" : "the open";
      ContractClaims.claim(c, contract, "the other end never answered " + what);
    }
  }

  /**
   * Whether to sign nothing yet, because an option is due to an end that may be away. It is signed
   * only in the batch in which that end is heard, as by its grant, and not on mail that may have
   * waited through a pause. This end must just have saved, too, or the signature could leave long
   * after. Unsigned, it can wait without a claim. One that was overtaken is signed again at once,
   * or its wait would start anew.
   */
  static boolean holdsBack(ContractContext c, ContractState contract) {
    long newFrom = c.mailIsNewFrom.getAsLong();
    boolean mailIsNew = c.height() >= newFrom;
    boolean saves =
        c.batches.hasJustSaved(c.height())
            || c.batches.isSaved(contract.inFlight.pingedAfter)
            || c.batches.isSaved(contract.inFlight.earlierPingedAfter);
    if ((mailIsNew && saves && contract.inFlight.heardIn == c.batches.current())
        || contract.waits.signedAt().isPresent()
        || contract.versions.anyPending(step -> isAnOption(c, contract, step))
        || contract.inFlight.queue.values().stream()
            .noneMatch(step -> waitsToHear(c, contract, step))
        || ContractSteps.isMature(c, contract)) {
      contract.inFlight.nextPing = OptionalLong.empty();
      contract.inFlight.pingedAfter = Long.MAX_VALUE;
      contract.inFlight.earlierPingedAfter = Long.MAX_VALUE;
      return false;
    }
    if (!mailIsNew) {
      contract.inFlight.nextPing = OptionalLong.of(newFrom);
    } else if (c.height() >= contract.inFlight.nextPing.orElse(c.height())) {
      contract.inFlight.nextPing =
          OptionalLong.of(c.margins.resend(contract.waits.since(), c.height()));
      contract.inFlight.earlierPingedAfter =
          c.height() - contract.inFlight.pingedAt <= RECENT_PING
              ? contract.inFlight.pingedAfter
              : Long.MAX_VALUE;
      contract.inFlight.pingedAt = c.height();
      contract.inFlight.pingedAfter =
          showItSaves(c, contract) ? c.batches.current() : c.batches.lastWritten();
      ping(c, contract, true);
    }
    return true;
  }

  /**
   * Comes before mail on which a step may be signed. Only a write shows that the keepers' disks
   * work, so an idle party makes one for that mail to wait for, and then this returns true.
   */
  static boolean showItSaves(ContractContext c, ContractState contract) {
    boolean idle = c.batches.needsAWriteToShowItSaves(c.height());
    if (idle) {
      c.contracts.write(contract);
    }
    return idle;
  }

  /** Whether mail shows that its sender could save an acceptance just then. */
  static boolean isASignOfLife(ContractMessage message) {
    return message instanceof ContractMessage.Ping
        || message instanceof ContractMessage.Grant
        || message instanceof ContractMessage.Accept;
  }

  static void onPing(ContractContext c, ContractState contract, ContractMessage.Ping ping) {
    if (ping.wantsReply()) {
      showItSaves(c, contract);
      ping(c, contract, false);
    }
    if (!contract.inFlight.queue.isEmpty()) {
      contract.markReady();
    }
  }

  /** A mark, a change of path and the outcome at maturity change nobody's payout. */
  static boolean isAnOption(ContractContext c, ContractState contract, Step step) {
    return !ContractRepeats.isMark(c, contract, step)
        && !ContractSteps.isPlainMove(contract, step)
        && !Contracts.isAtMaturity(step);
  }

  /** A save that will be recent in the next block too shows enough, so no other is waited for. */
  private static void ping(ContractContext c, ContractState contract, boolean wantsReply) {
    boolean early =
        c.batches.hasJustSaved(c.height() + 1) && !contract.isBeingSaved() && !contract.isDirty();
    c.outbox.send(contract.peer(), new ContractMessage.Ping(contract.address, wantsReply), early);
  }

  private static boolean waitsToHear(ContractContext c, ContractState contract, Step step) {
    return isAnOption(c, contract, step)
        && (step.kind() != Step.Kind.MOVE || (contract.isOpened() && hasAnOldLease(c, step)));
  }

  /** The other end's signature on a move's lease shows that it is there, but only for a while. */
  private static boolean hasAnOldLease(ContractContext c, Step move) {
    LeaseFacts lease = c.port.lease(move.lease());
    int window = c.margins.window();
    return lease != null && c.height() > lease.terms().armBy() - window + window / 3;
  }
}
