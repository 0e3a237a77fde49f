package org.keelrow.protocol.party.lease;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.message.Change;
import org.keelrow.protocol.party.seam.ChannelFacts;
import org.keelrow.protocol.party.seam.Movement;
import org.keelrow.protocol.party.seam.ProxyFacts;

/** What a channel may read of a shelved lease. For all but its removal, that is read whole. */
record RepayableReading(LeaseContext c, Repayable lease) implements ProxyFacts {
  @Override
  public long total() {
    return lease.terms().total();
  }

  @Override
  public int firstEnd() {
    return lease.partyAt(0);
  }

  @Override
  public boolean awaitsSignatures() {
    return whole().awaitsSignatures();
  }

  @Override
  public @Nullable Change wanted(ChannelFacts channel, int freeSlot) {
    return lease.removalIn(channel.id());
  }

  @Override
  public @Nullable Proxy expected() {
    return whole().expected();
  }

  @Override
  public void check(ChannelFacts channel, Change change) {
    if (!change.equals(lease.removalIn(channel.id()))) {
      whole().check(channel, change);
    }
  }

  @Override
  public boolean mayLock(ChannelFacts channel, Proxy proxy) {
    return whole().mayLock(channel, proxy);
  }

  @Override
  public Movement movement(ChannelFacts channel, Change change) {
    return ProxyMoney.movement(lease, channel, change);
  }

  @Override
  public Amounts shares(ChannelFacts channel, Proxy proxy) {
    return whole().shares(channel, proxy);
  }

  private ProxyFacts whole() {
    return new ProxyReading(c, requireNonNull(c.leases.get(lease.address())));
  }
}
