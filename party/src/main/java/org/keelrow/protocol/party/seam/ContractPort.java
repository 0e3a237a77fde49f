package org.keelrow.protocol.party.seam;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.crypto.Hash;

/** What the contract machine can see of the other machines, and say to them. */
public interface ContractPort {
  boolean hasLeaseStatusesWaiting();

  /** Has a lease take in what the blocks so far say of it, before this machine reads it. */
  void catchUpLease(Hash address);

  @Nullable LeaseFacts lease(Hash address);

  @Nullable ChannelFacts channel(int id);

  void send(ContractToLease event);
}
