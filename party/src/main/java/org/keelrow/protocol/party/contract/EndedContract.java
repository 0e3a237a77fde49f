package org.keelrow.protocol.party.contract;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.core.Margins;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.RuleBook;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;

/**
 * A stored contract that has nothing left to do, and adds nothing to its party's totals.
 *
 * @param horizon until then its keepers must hold it
 * @param keptUntil after this height it is forgotten
 * @param otherKeys of its terms, and of the request that opened it
 */
public record EndedContract(long horizon, long keptUntil, List<byte[]> otherKeys) {
  /** Null for any other contract. */
  public static @Nullable EndedContract in(
      Store store, int account, Hash address, byte[] value, RuleBook rules, Margins margins) {
    ContractState contract = ContractRecord.join(store, account, address, value);
    if (contract == null || !isAtRest(contract) || !rules.has(contract.terms.rules())) {
      return null;
    }
    byte[] terms = FixedFields.key(account, address);
    byte[] open = Records.key(account, Records.Kind.REQUEST, contract.terms.nonce().w0());
    return new EndedContract(
        horizon(contract, margins),
        Math.min(In.MAX_CENTS, keptUntil(contract, rules.named(contract.terms.rules()), margins)),
        contract.side == Side.FIRST ? List.of(terms, open) : List.of(terms));
  }

  /** Until maturity the same terms could be opened again, and old versions shown against them. */
  static long keptUntil(ContractState contract, ContractRules rules, Margins margins) {
    long maturity = contract.heldRank() > 0 ? rules.maturity(contract.terms.params()) : 0;
    long retained = contract.phase().endedAt().orElseThrow() + margins.retention();
    return Math.max(horizon(contract, margins), Math.max(retained, maturity));
  }

  /**
   * Its versions can pay a pot of any of its leases, for which it signed no mandate after its end.
   */
  private static long horizon(ContractState contract, Margins margins) {
    return margins.horizon(contract.phase().endedAt().orElseThrow() + margins.mandate());
  }

  /** A failed invitation counts against its sender for as long as it is kept. */
  private static boolean isAtRest(ContractState contract) {
    ContractView.Phase phase = contract.shownPhase();
    return (phase == ContractView.Phase.ENDED
            || (phase == ContractView.Phase.FAILED && contract.side == Side.FIRST))
        && contract.phase().endedAt().isPresent()
        && contract.isSaved()
        && contract.versions.pending().isEmpty()
        && contract.untold.all().isEmpty()
        && contract.funding.leases().isEmpty()
        && contract.funding.trustStake() == 0;
  }
}
