package org.keelrow.protocol.party.contract;

import java.util.List;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.party.core.Requests;
import org.keelrow.protocol.party.core.Versions;
import org.keelrow.protocol.rules.Refused;

/**
 * Marks that both ends hold after two saves in a row, and not three, because they save side by
 * side.
 *
 * <ol>
 *   <li>The proposer sends an unsigned draft, and both ends save their signatures on it.
 *   <li>Its proposal follows. The acceptor countersigns at once, and both save it complete.
 *   <li>The acceptance follows that save, and the proposer confirms once it has saved that.
 * </ol>
 *
 * <p>An acceptor that restarts in the second step has signed a version that only the proposer
 * holds. That pays as its base does, and does not revoke it. The acceptor outbids it, and is then
 * reminded of it if the proposer has it.
 */
final class JointVersions {
  private JointVersions() {}

  /** Whether to propose these steps so. It takes a write and two messages more. */
  static boolean suit(ContractContext c, ContractState contract, List<Step> steps) {
    return c.batches.areKeepersFar()
        && mayCarry(c, contract, contract.versions.nextNumber(), steps);
  }

  static void onDraft(ContractContext c, ContractState contract, ContractMessage.Draft draft) {
    ContractVersion version = draft.version();
    if (!contract.inFlight.queue.isEmpty()
        || contract.versions.draft() != null
        || contract.versions.receive(version) != Versions.Reception.CONSIDER) {
      return;
    }
    ContractSteps next = new ContractSteps(c, contract);
    try {
      if (!Refused.ifMalformed(() -> mayCarry(c, contract, version.number(), draft.steps()))) {
        return;
      }
      for (Step step : draft.steps()) {
        next.requireConsent(step);
        next.apply(step);
      }
    } catch (Refused whenItComesSigned) {
      return;
    }
    if (version.equals(next.version(version.number()).asJoint())) {
      contract.versions.signDraft(c, contract, version);
      contract.inFlight.draftedIn = c.batches.current();
    }
  }

  /** This end's signature on a version that it accepts. One that is saved need not wait. */
  static Signature accept(ContractContext c, ContractState contract, ContractVersion version) {
    Proposal<ContractVersion, Step> draft = contract.versions.draft();
    if (draft == null || !draft.version().equals(version)) {
      return contract.sign(c, version.digest(c.network));
    }
    contract.inFlight.toCountersign = version.number();
    return draft.signature();
  }

  /** The proposer holds the version by a countersignature, or cannot tell whether it does. */
  static void awaitAcceptance(ContractState contract, long remindAt) {
    contract.inFlight.unaccepted = contract.heldRank();
    contract.inFlight.remindAt = remindAt;
  }

  static void onAccept(ContractContext c, ContractState contract, ContractVersion version) {
    if (contract.inFlight.unaccepted == version.number()) {
      contract.inFlight.unaccepted = 0;
      contract.markReady();
    }
    if (version.number() == contract.heldRank()
        && holdsItsOwn(contract)
        && !wasAccepted(c, contract)) {
      c.requests.note(lastAccepted(contract), contract.heldRank());
    }
  }

  private static boolean wasAccepted(ContractContext c, ContractState contract) {
    return c.requests.recall(lastAccepted(contract)) instanceof Long number
        && number == contract.heldRank();
  }

  private static long lastAccepted(ContractState contract) {
    return Requests.idOf("last accepted", contract.address);
  }

  /** Whether the other end may not have saved this version. A dispute decides without it. */
  static boolean isUnaccepted(ContractState contract, long number) {
    return number > 0
        && number == contract.inFlight.unaccepted
        && number == contract.heldRank()
        && contract.isLive();
  }

  /**
   * A mark that is repeated after a restart asks for its acceptance again, unless that is saved.
   */
  static void onRepeat(ContractContext c, ContractState contract, long number) {
    if (number == contract.heldRank()
        && holdsItsOwn(contract)
        && contract.isLive()
        && !isUnaccepted(contract, number)
        && contract.recent.all().getLast().height() <= Math.max(1, c.startedAt())
        && !wasAccepted(c, contract)) {
      awaitAcceptance(contract, c.height());
    }
  }

  /** A proposal that was ignored may come from an end that has lost the held version. */
  static void onIgnored(ContractContext c, ContractState contract, ContractVersion version) {
    ContractVersion held = contract.versions.held();
    if (version.base() == held.base() && version.number() > held.number()) {
      remind(c, contract);
    }
  }

  /** It cannot be refused, since this end's signature in it shows that it was accepted. */
  static void onReminder(
      ContractContext c, ContractState contract, Cosigned<ContractVersion> complete) {
    ContractVersion version = complete.body();
    Proposal<ContractVersion, Step> draft = contract.versions.draft();
    if (draft != null
        && contract.maySign()
        && draft.version().equals(version)
        && draft.signature().equals(complete.by(contract.side))
        && c.isBy(contract.peer(), complete.by(contract.side.other()), version.digest(c.network))) {
      c.batches.count(1);
      contract.completeDraft(complete);
    }
    if (complete.equals(contract.versions.complete())) {
      ContractVersions.repeatAcceptance(c, contract);
    }
  }

  static void advance(ContractContext c, ContractState contract, boolean repeat) {
    ContractInFlight inFlight = contract.inFlight;
    Versions<ContractVersion, Step> versions = contract.versions;
    if (inFlight.toCountersign > 0 && c.batches.isSaved(inFlight.draftedIn)) {
      if (inFlight.toCountersign == contract.heldRank() && !contract.isHalted()) {
        var early = new ContractMessage.Countersign(versions.held(), versions.ownSignature());
        c.outbox.send(contract.peer(), early, true);
      }
      inFlight.toCountersign = 0;
    }
    if (isReminderDue(contract, c.height())) {
      inFlight.remindAt = c.margins.resend(contract.recent.all().getLast().height(), c.height());
      remind(c, contract);
    }
    if (repeat
        && versions.draft() != null
        && versions.pending().isEmpty()
        && contract.isLive()
        && contract.maySign()) {
      ContractVersions.propose(c, contract, true);
    }
  }

  static boolean isReminderDue(ContractState contract, long height) {
    return isUnaccepted(contract, contract.heldRank()) && height >= contract.inFlight.remindAt;
  }

  private static void remind(ContractContext c, ContractState contract) {
    Cosigned<ContractVersion> complete = contract.versions.complete();
    if (complete != null && holdsItsOwn(contract)) {
      c.outbox.send(contract.peer(), new ContractMessage.Reminder(complete));
    }
  }

  private static boolean holdsItsOwn(ContractState contract) {
    ContractVersion held = contract.versions.held();
    return held.joint() && Side.proposerOf(held.number()) == contract.side;
  }

  /** A draft takes the lowest number, so a proposer that forgets it can sign nothing below it. */
  private static boolean mayCarry(
      ContractContext c, ContractState contract, long number, List<Step> steps) {
    return c.directory.edition().hasJointVersions()
        && contract.isLive()
        && contract.maySign()
        && !contract.asks.hasOpen()
        && contract.versions.pending().isEmpty()
        && number <= contract.heldRank() + 2
        && !steps.isEmpty()
        && ContractVersions.setNoPayout(c, contract, steps);
  }
}
