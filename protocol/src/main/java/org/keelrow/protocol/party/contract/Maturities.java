package org.keelrow.protocol.party.contract;

import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.Context;
import org.keelrow.protocol.party.account.Requests;
import org.keelrow.protocol.party.core.Stored;
import org.keelrow.protocol.party.lease.FastHandOffs;
import org.keelrow.protocol.rules.ContractRules;

/** When a contract matures, which may wait for its publisher. */
public final class Maturities {
  /** Of the step by which an end settles at maturity. */
  static final long STEP_ID = Requests.idOf("maturity", Hash.ZERO);

  private Maturities() {}

  static Step settlement(Side by, ContractSteps before) {
    return new Step(by, STEP_ID, Step.Kind.SETTLE, Blob.EMPTY, before.outcome(), Hash.ZERO);
  }

  /** Other steps may have changed the outcome since a settlement at maturity was queued. */
  static Step repriced(Step queued, ContractSteps before) {
    return Contracts.isAtMaturity(queued) ? settlement(queued.by(), before) : queued;
  }

  /** Its maturity if that has come, and otherwise the next height at which it could. */
  static long of(Context c, ContractState contract) {
    ContractRules rules = c.rulesOf(contract);
    Blob params = contract.terms.params();
    // Late values give no more time in which to open.
    return contract.standing().lease().isZero()
        ? rules.maturity(params)
        : rules.maturity(params, c.directory.fixings(), c.height);
  }

  /**
   * Whether to go to the ledger for what has been due since a height. A whole month's contracts
   * mature together, so each has its own turns, and skips one that finds the ledger busy.
   */
  public static boolean isOverdue(Context c, Stored record, Hash address, long since) {
    long apart = c.margins.stakeWait();
    long first = since + apart + address.spread(apart);
    if (!c.hasWaited(record, first)) {
      return false;
    }
    long intoTurn = (c.height - first) % apart;
    record.wakeBy(c.height + apart - intoTurn);
    return intoTurn < c.margins.window() && !FastHandOffs.isRush(c);
  }

  /** Tells the owner, once, that the contract has passed its earliest maturity and waits. */
  static void tellOfDelay(Context c, ContractState contract, long maturity) {
    ContractView.Phase phase = contract.phase();
    if (contract.toldOfDelay
        || c.height >= maturity
        || contract.standing().settled()
        || phase == ContractView.Phase.ENDED
        || phase == ContractView.Phase.FAILED) {
      return;
    }
    ContractRules rules = c.rulesOf(contract);
    Blob params = contract.terms.params();
    if (c.height >= rules.maturity(params)) {
      contract.toldOfDelay = true;
      c.contracts.changed(contract);
      c.journal.note(
          Event.Kind.MATURITY_DELAYED,
          contract.address,
          rules.latestMaturity(params),
          rules.awaited(params, c.directory.fixings()));
    }
  }
}
