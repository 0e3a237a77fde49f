package org.keelrow.protocol.party;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.lease.LeaseReading;
import org.keelrow.protocol.party.lease.LeaseState;
import org.keelrow.protocol.party.lease.Leases;
import org.keelrow.protocol.party.seam.ChannelFacts;
import org.keelrow.protocol.party.seam.ContractPort;
import org.keelrow.protocol.party.seam.ContractToLease;
import org.keelrow.protocol.party.seam.LeaseFacts;

/**
 * Carries events and facts between a party's machines. It is the only class that knows them all.
 */
final class Router implements ContractPort {
  private final Context c;

  Router(Context c) {
    this.c = c;
  }

  @Override
  public @Nullable LeaseFacts lease(Hash address) {
    LeaseState lease = c.lease(address);
    return lease == null ? null : new LeaseReading(lease, c.params);
  }

  @Override
  public @Nullable ChannelFacts channel(int id) {
    return c.channels.get(id);
  }

  @Override
  public void send(ContractToLease event) {
    Leases.on(c, event);
  }
}
