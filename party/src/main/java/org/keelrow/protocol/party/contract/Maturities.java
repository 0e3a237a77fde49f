package org.keelrow.protocol.party.contract;

import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.core.Requests;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.ContractRules.Part;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.protocol.rules.Refusal;

/** When a contract matures, which may wait for its publisher. */
final class Maturities {
  /** Of the step by which an end settles at maturity. */
  static final long STEP_ID = Requests.idOf("maturity", Hash.ZERO);

  private Maturities() {}

  static Step settlement(Side by, ContractSteps before) {
    return new Step(by, STEP_ID, Step.Kind.SETTLE, Blob.EMPTY, before.outcome(), Hash.ZERO);
  }

  /**
   * Other steps may have changed the outcome, or put off the maturity, since a settlement was
   * queued.
   */
  static Step repriced(
      ContractContext c, ContractState contract, Step queued, ContractSteps before) {
    if (!Contracts.isAtMaturity(queued)) {
      return queued;
    }
    Refusal.WRONG_STATE.unless(ContractSteps.isMature(c, contract), "it has not matured");
    return settlement(queued.by(), before);
  }

  /** Its maturity if that has come, and otherwise the next height at which it could. */
  static long of(ContractContext c, ContractState contract) {
    ContractRules rules = c.rulesOf(contract);
    Blob params = contract.terms.params();
    // Late values give no more time in which to open.
    return contract.standing().lease().isZero()
        ? rules.maturity(params)
        : rules.maturity(params, contract.standing().state(), c.directory.fixings(), c.height());
  }

  /**
   * For a contract of several parts, the maturity of those on which anything still depends, as of a
   * height. The outcome is then known, though the ledger waits for the empty parts too.
   */
  static OptionalLong ofThePartsLeft(ContractContext c, ContractState contract, long height) {
    ContractRules rules = c.rulesOf(contract);
    Blob params = contract.terms.params();
    int parts = rules.partMaturities(params).size();
    return parts < 2
        ? OptionalLong.empty()
        : IntStream.range(0, parts)
            .mapToObj(n -> rules.part(params, contract.versions.held().state(), n))
            .filter(Objects::nonNull)
            .mapToLong(part -> part.rules().maturity(part.params(), c.directory.fixings(), height))
            .max();
  }

  /** Tells the owner, once for each part, that it has passed its earliest maturity and waits. */
  static void tellOfDelay(ContractContext c, ContractState contract, long maturity) {
    ContractVersion standing = contract.standing();
    if (c.height() >= maturity
        || standing.lease().isZero()
        || standing.settled()
        || contract.phase().isOver()) {
      return;
    }
    ContractRules rules = c.rulesOf(contract);
    Blob params = contract.terms.params();
    List<Long> earliest = rules.partMaturities(params);
    for (int n = contract.waits.partsPassed(); n < earliest.size(); n++) {
      if (c.height() < earliest.get(n)) {
        // A contract is woken for its last part in any case.
        if (n < earliest.size() - 1) {
          contract.wakeBy(earliest.get(n));
        }
        return;
      }
      contract.waits.passPart();
      Fixings fixings = c.directory.fixings();
      if (rules.part(params, standing.state(), n) instanceof Part(ContractRules its, Blob terms)
          && c.height() < its.maturity(terms, fixings, c.height())) {
        c.journal.note(
            Event.Kind.MATURITY_DELAYED,
            contract.address,
            its.latestMaturity(terms),
            its.awaited(terms, fixings));
      }
    }
  }
}
