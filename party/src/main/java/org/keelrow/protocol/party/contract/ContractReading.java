package org.keelrow.protocol.party.contract;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.party.seam.ContractFacts;

/**
 * What a lease may read of its contract.
 *
 * @param upToDate whether it has taken in all that the blocks say. If not, nothing of it counts.
 */
record ContractReading(ContractContext c, ContractState contract, boolean upToDate)
    implements ContractFacts {
  @Override
  public String reference() {
    return contract.reference;
  }

  @Override
  public boolean standsOn(Hash lease) {
    return lease.equals(contract.standing().lease());
  }

  @Override
  public boolean standsOnOneBefore(LeaseTerms terms) {
    Hash backing = contract.standing().lease();
    return contract.funding.has(backing) && c.lease(backing).terms().nonce() < terms.nonce();
  }

  @Override
  public boolean isSettled() {
    return contract.standing().settled();
  }

  @Override
  public boolean holds(Hash lease) {
    return lease.equals(contract.versions.held().lease());
  }

  @Override
  public boolean isMovingTo(Hash lease) {
    return lease.equals(contract.routing.candidate());
  }

  @Override
  public boolean waitsFor(Hash lease) {
    return isMovingTo(lease) || contract.inFlight.parked != null;
  }

  @Override
  public boolean isLive() {
    return contract.isLive();
  }

  @Override
  public boolean isDisputed() {
    return contract.isDisputed();
  }

  @Override
  public boolean isFrozen() {
    return contract.isFrozen();
  }

  @Override
  public boolean mayBeMature() {
    return c.lacksRules(contract) || ContractSteps.isMature(c, contract);
  }

  @Override
  public long earliestMaturity() {
    return c.lacksRules(contract)
        ? Long.MAX_VALUE
        : c.rulesOf(contract).maturity(contract.terms.params());
  }

  @Override
  public boolean wasDueBy(long height) {
    return height
        >= (Portfolios.isOne(c, contract) ? Maturities.of(c, contract) : earliestMaturity());
  }

  @Override
  public long since() {
    return contract.waits.since();
  }

  @Override
  public long renewalLimitPpm(long paidPpm) {
    return HubPrices.renewalLimit(c, contract, paidPpm);
  }

  @Override
  public @Nullable Long leftShare(Hash lease, LeaseTerms terms) {
    return upToDate ? Endings.leftShare(c, contract, lease, terms) : null;
  }

  @Override
  public List<Long> releaseShares(Hash lease, LeaseTerms terms) {
    return upToDate ? Endings.releaseShares(c, contract, lease, terms, c.height()) : List.of();
  }
}
