package org.keelrow.protocol.party.seam;

import java.util.Collection;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.crypto.Hash;

/** What the lease machine can see of the other machines, and say to them. */
public interface LeasePort {
  @Nullable ChannelFacts channel(int id);

  Collection<? extends ChannelFacts> channels();

  /** Whether a neighbour has been heard from at this height or later. A start counts as that. */
  boolean hasHeardFrom(int neighbour, long since);

  boolean hasContractStatusesWaiting();

  /** Has a contract take in what the blocks so far say of it, before this machine reads it. */
  void catchUpContract(Hash address);

  @Nullable ContractFacts contract(Hash address);

  /** What the account's requests that are under way will take from it. */
  long fundsUnderWay();

  void send(LeaseToChannel event);

  void send(LeaseToContract event);
}
