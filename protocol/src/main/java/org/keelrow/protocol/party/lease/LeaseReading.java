package org.keelrow.protocol.party.lease;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.party.core.Margins;
import org.keelrow.protocol.party.seam.LeaseFacts;

/** What another machine may read of a lease. */
public record LeaseReading(LeaseState lease, Params params) implements LeaseFacts {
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
    return Grounds.mayBack(lease);
  }

  @Override
  public boolean isSpent() {
    return Grounds.isSpent(lease);
  }

  @Override
  public OptionalLong handOffSlot() {
    LeaseVersion.Active term = lease.active();
    return term == null || lease.failedAt == 0
        ? OptionalLong.empty()
        : OptionalLong.of(
            new Margins(params).handOffSlot(lease.failedAt, term.deadline(), lease.address));
  }

  @Override
  public boolean isHandedOff() {
    return lease.pot() != null;
  }

  @Override
  public boolean holdsStakes() {
    Verdict verdict = lease.likelyVerdict(params);
    return verdict == null || verdict instanceof Verdict.HandedOff;
  }

  @Override
  public long ratePpm() {
    return RenewalPrices.rateOf(lease);
  }

  @Override
  public @Nullable Decline decline() {
    return lease.declinedBy == LeaseState.NOBODY
        ? null
        : new Decline(lease.declinedBy, lease.declinedFor);
  }

  @Override
  public long since() {
    return lease.since;
  }

  @Override
  public String reason() {
    return lease.reason;
  }
}
