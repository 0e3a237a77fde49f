package org.keelrow.protocol.party.contract;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.LeaseTerms;

/** Rule 6: the split at which an end may sign a lease's CLOSED version, or a release of its pot. */
final class Endings {
  private Endings() {}

  /** The left end's share if the contract is done with this lease; null while it may be needed. */
  static @Nullable Long leftShare(
      ContractContext c, ContractState contract, Hash lease, LeaseTerms terms) {
    if (!isDoneWith(contract, lease)) {
      return null;
    }
    ContractVersion version = contract.standing();
    if (version.lease().equals(lease)) {
      return terms.splitByGain(version.gain()).first();
    }
    // Only the rules can tell whether the state names a payment for it.
    return c.lacksRules(contract)
        ? null
        : terms.splitByGain(PayingMoves.gainFrom(c, contract, version, lease)).first();
  }

  /** Whether the version that counts settles on this lease, or none that could stand names it. */
  static boolean isDoneWith(ContractState contract, Hash lease) {
    if (!contract.isFrozen() && !contract.counts()) {
      return false;
    }
    ContractVersion version = contract.standing();
    if (version.lease().equals(lease)) {
      return version.settled();
    }
    return contract.isFrozen()
        || (!lease.equals(contract.routing.candidate())
            && contract.versions.pending().stream()
                .noneMatch(p -> p.version().lease().equals(lease)));
  }

  /**
   * Whether this end may have signed a release for the ask, which is then open until that expires.
   */
  static boolean isByRelease(ContractState contract, Ask ask) {
    return contract.isFrozen()
        && ask.step().kind() == Step.Kind.SETTLE
        && ask.stage() == Ask.Stage.GRANTED;
  }

  /** The shares at which this end releases the pot. After a freeze they include agreed ones. */
  static List<Long> releaseShares(
      ContractContext c, ContractState contract, Hash lease, LeaseTerms terms, long height) {
    Long share = leftShare(c, contract, lease, terms);
    if (share != null
        || isDoneWith(contract, lease)
        || !contract.isFrozen()
        || ContractThaws.isOut(contract, height)) {
      return share == null ? List.of() : List.of(share);
    }
    return contract.asks.all().stream()
        .filter(ask -> isByRelease(contract, ask) && height <= ask.expiry())
        .map(ask -> terms.splitByGain(ask.step().gain()).first())
        .toList();
  }
}
