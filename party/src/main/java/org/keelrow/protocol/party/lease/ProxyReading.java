package org.keelrow.protocol.party.lease;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.message.Change;
import org.keelrow.protocol.party.seam.ChannelFacts;
import org.keelrow.protocol.party.seam.Movement;
import org.keelrow.protocol.party.seam.ProxyFacts;
import org.keelrow.protocol.rules.Refused;

/** What a channel may read of a lease. */
record ProxyReading(LeaseContext c, LeaseState lease) implements ProxyFacts {
  @Override
  public long total() {
    return lease.terms.total();
  }

  @Override
  public int firstEnd() {
    return lease.partyAt(0);
  }

  @Override
  public boolean awaitsSignatures() {
    return LeaseRounds.awaitsSignatures(c, lease);
  }

  @Override
  public @Nullable Change wanted(ChannelFacts channel, int freeSlot) {
    return LeaseProxies.changeWanted(c, lease, channel, freeSlot);
  }

  @Override
  public @Nullable Proxy expected() {
    return LeaseProxies.expectedOnTheLeft(c, lease);
  }

  @Override
  public void check(ChannelFacts channel, Change change) {
    LeaseProxies.check(c, lease, channel, change);
  }

  @Override
  public boolean mayLock(ChannelFacts channel, Proxy proxy) {
    try {
      LockGate.require(c, lease, lease.hopIn(channel.id()), proxy);
      return true;
    } catch (Refused overABound) {
      return false;
    }
  }

  @Override
  public Movement movement(ChannelFacts channel, Change change) {
    return ProxyMoney.movement(lease, channel, change);
  }

  @Override
  public Amounts shares(ChannelFacts channel, Proxy proxy) {
    return Arrears.shares(lease, channel, proxy);
  }
}
