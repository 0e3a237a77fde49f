package org.keelrow.protocol.party.lease;

import java.util.HashMap;
import java.util.Map;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.party.seam.ChannelFacts;

/**
 * The leases that still have a proxy in a channel which closed stale, and how much of the totals
 * may have come back from those. The leases' records do not say so until the proxies end.
 */
final class StaleProxies {
  private record Back(LeaseView.Stage stage, long principal, long reserve, long inDoubt) {}

  private final Map<Hash, Back> byLease = new HashMap<>();
  private long installing;
  private long lent;
  private long recovering;
  private long reserved;
  private long inDoubt;

  boolean has(Hash lease) {
    return byLease.containsKey(lease);
  }

  /** The totals must have just counted the lease. */
  void update(LeaseContext c, LeaseState lease) {
    Back before = byLease.isEmpty() ? null : byLease.remove(lease.address);
    if (before != null) {
      add(before, -1);
    }
    boolean stale = false;
    long principal = 0;
    long locked = 0;
    long doubted = 0;
    for (int hop : lease.hops()) {
      ChannelFacts channel = c.channelOf(lease, hop);
      Proxy proxy = lease.proxy(hop);
      if (proxy == null || !channel.closedStale()) {
        continue;
      }
      stale = true;
      Verdict verdict = Grounds.likelyVerdict(lease, c.params);
      if (WriteOffs.mayHaveComeBack(channel, lease, hop)) {
        principal +=
            (verdict == null ? lease.terms.stakes() : proxy.principal(lease.terms, hop, verdict))
                .of(lease.sideOn(hop));
        long own = ProxyMoney.lockedIn(proxy, lease, hop, verdict);
        locked += own;
        doubted += WriteOffs.isInDoubt(channel, lease, hop) ? own : 0;
      }
    }
    if (stale) {
      Back back = new Back(lease.inFlight.counted.stage(), principal, locked - principal, doubted);
      byLease.put(lease.address, back);
      add(back, 1);
    }
  }

  LeaseFigures takeFrom(LeaseFigures all) {
    return new LeaseFigures(
        all.installing() - installing,
        all.lent() - lent,
        all.recovering() - recovering,
        all.reserved() - reserved,
        all.leases(),
        all.installingLeases(),
        all.recoveringLeases(),
        all.atRisk(),
        all.calendar(),
        all.inPots(),
        all.unjudgedPots(),
        all.potBonds(),
        inDoubt);
  }

  private void add(Back back, int sign) {
    inDoubt += sign * back.inDoubt;
    reserved += sign * back.reserve;
    switch (back.stage) {
      case INSTALLING -> installing += sign * back.principal;
      case ACTIVE, LEAVING -> lent += sign * back.principal;
      case RECOVERING, ENDED -> recovering += sign * back.principal;
    }
  }
}
