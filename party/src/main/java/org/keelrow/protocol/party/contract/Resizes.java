package org.keelrow.protocol.party.contract;

import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.seam.LeaseFacts;

/**
 * Frees collateral that a contract no longer needs. Its first end tries to move it for as long as
 * its lease has other stakes than its state asks for.
 */
final class Resizes {
  private static final int MOST_DOUBLINGS = 16;

  private Resizes() {}

  /**
   * A step of the held version may have changed the stakes that are needed, or has put the contract
   * on a lease that was drafted before such a change. A handed-off contract goes back to hubs only
   * if this end consented to that with the step.
   */
  static void onStep(
      ContractContext c,
      ContractState contract,
      ContractVersion before,
      Step step,
      boolean mayRestart) {
    LeaseFacts backing = contract.side == Side.FIRST ? c.backing(contract) : null;
    if (backing == null
        || before.lease().isZero()
        || c.lacksRules(contract)
        || !differs(c, contract)) {
      return;
    }
    if (step.kind() == Step.Kind.MOVE || !backing.isHandedOff()) {
      contract.resize.restart(Resize.Need.WHILE_ON_HUBS);
    } else if (mayRestart) {
      contract.resize.restart(Resize.Need.AFTER_HAND_OFF);
    }
  }

  static void advance(ContractContext c, ContractState contract) {
    Resize resize = contract.resize;
    if (resize.need() == Resize.Need.NONE) {
      return;
    }
    if (!isWanted(c, contract)) {
      resize.restart(Resize.Need.NONE);
    } else if (c.height() < resize.notBefore()) {
      contract.wakeBy(resize.notBefore());
    } else if (SpareStakes.count(c, contract) > 0 || !ContractMoves.moveUnprompted(c, contract)) {
      contract.wakeBy(c.height() + c.margins.window());
    }
  }

  /** A move that the node began by itself has failed. The owner hears of the first such. */
  static void onFailed(ContractContext c, ContractState contract, Reply.Failed cause) {
    Resize resize = contract.resize;
    long pause = pauseBeforeHandOff(c, contract);
    if (!isWanted(c, contract)) {
      if (pause < Long.MAX_VALUE) {
        resize.failed(c.height() + pause);
      }
      return;
    }
    if (resize.failures() == 0) {
      long excess = contract.funding.stakes().first() - needed(c, contract).first();
      c.book(Event.Kind.RESIZE_DELAYED, contract, excess, cause.code() + ": " + cause.detail());
    }
    pause =
        Math.min(
            (long) c.margins.window() << Math.min(resize.failures(), MOST_DOUBLINGS),
            Math.min(pause, c.margins.patience() / 2));
    // A whole month's strips fail together.
    resize.failed(c.height() + pause - contract.address.spread(pause / 2 + 1));
  }

  /** Tries to leave a lease come closer together as its hand-off nears, if one is planned. */
  private static long pauseBeforeHandOff(ContractContext c, ContractState contract) {
    LeaseFacts backing = c.backing(contract);
    if (backing == null || backing.isHandedOff() || backing.handOffSlot().isEmpty()) {
      return Long.MAX_VALUE;
    }
    long apart = Math.abs(backing.handOffSlot().getAsLong() - c.height());
    return Math.clamp(apart / 2, c.margins.window(), c.margins.wakingWait());
  }

  private static boolean isWanted(ContractContext c, ContractState contract) {
    Resize.Need need = contract.resize.need();
    LeaseFacts backing = need == Resize.Need.NONE ? null : c.backing(contract);
    return backing != null
        && (need == Resize.Need.AFTER_HAND_OFF || !backing.isHandedOff())
        && contract.isLive()
        && !c.lacksRules(contract)
        && !ContractSteps.isMature(c, contract)
        && differs(c, contract);
  }

  private static boolean differs(ContractContext c, ContractState contract) {
    Amounts needed = needed(c, contract);
    return needed.total() > 0 && !needed.equals(contract.funding.stakes());
  }

  private static Amounts needed(ContractContext c, ContractState contract) {
    return c.rulesOf(contract).stakes(contract.terms.params(), contract.versions.held().state());
  }
}
