package org.keelrow.protocol.party.contract;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.RuleBook;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;

/**
 * A stored contract that has nothing left to do, and adds nothing to its party's totals.
 *
 * @param otherKeys of its terms, and of the request that opened it
 */
public record EndedContract(long endedAt, long neededUntil, List<byte[]> otherKeys) {
  /** Null for any other contract. */
  public static @Nullable EndedContract in(
      Store store, int account, Hash address, byte[] value, RuleBook rules) {
    ContractState contract = ContractRecord.join(store, account, address, value);
    if (contract == null || !isAtRest(contract) || !rules.has(contract.terms.rules())) {
      return null;
    }
    byte[] terms = FixedFields.key(account, address);
    byte[] open = Records.key(account, Records.Kind.REQUEST, contract.terms.nonce().w0());
    return new EndedContract(
        contract.phase().endedAt().orElseThrow(),
        Math.min(In.MAX_CENTS, neededUntil(contract, rules.named(contract.terms.rules()))),
        contract.side == Side.FIRST ? List.of(terms, open) : List.of(terms));
  }

  /** Until maturity the same terms could be opened again, and old versions shown against them. */
  static long neededUntil(ContractState contract, ContractRules rules) {
    return contract.versions.held().number() > 0 ? rules.maturity(contract.terms.params()) : 0;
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
