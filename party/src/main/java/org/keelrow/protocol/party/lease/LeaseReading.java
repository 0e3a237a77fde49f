package org.keelrow.protocol.party.lease;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.party.core.Margins;
import org.keelrow.protocol.party.seam.LeaseFacts;

/**
 * What another machine may read of a lease.
 *
 * @param upToDate whether it has taken in all that the blocks say. If not, nothing of it counts.
 */
record LeaseReading(LeaseState lease, Params params, boolean upToDate) implements LeaseFacts {
  @Override
  public Hash address() {
    return lease.address;
  }

  @Override
  public LeaseTerms terms() {
    return lease.terms;
  }

  @Override
  public boolean mayBack() {
    return upToDate && Grounds.mayBack(lease);
  }

  @Override
  public boolean mayBackOnceSaved() {
    return upToDate && lease.isFirst() && lease.isArmed() && lease.status() == null && !isSpent();
  }

  @Override
  public boolean isSpent() {
    return Grounds.isSpent(lease);
  }

  @Override
  public boolean isClosedForGood() {
    return lease.verdict() instanceof Verdict.Closed
        || (upToDate && lease.isClosed() && Grounds.counts(lease) && lease.pot() == null);
  }

  @Override
  public OptionalLong handOffSlot() {
    LeaseVersion.Active term = lease.active();
    OptionalLong failedAt = lease.ending.exit().failedAt();
    return term == null || failedAt.isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(
            new Margins(params).handOffSlot(failedAt.getAsLong(), term.deadline(), lease.address));
  }

  @Override
  public boolean isHandedOff() {
    return lease.pot() != null;
  }

  @Override
  public boolean holdsStakes() {
    Verdict verdict = Grounds.likelyVerdict(lease, params);
    return verdict == null || verdict instanceof Verdict.HandedOff;
  }

  @Override
  public long ratePpm() {
    return RenewalPrices.rateOf(lease);
  }

  @Override
  public long renewalPpm(ToLongFunction<List<Integer>> published) {
    return RenewalPrices.priceOf(lease, published);
  }

  @Override
  public @Nullable Decline decline() {
    return lease.round.declinedBy().isEmpty()
        ? null
        : new Decline(lease.round.declinedBy().getAsInt(), lease.round.declinedFor());
  }

  @Override
  public long since() {
    return lease.since();
  }

  @Override
  public String reason() {
    return lease.reason();
  }
}
