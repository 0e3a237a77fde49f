package org.keelrow.protocol.party.seam;

import java.util.Collection;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.crypto.Hash;

/** What the lease machine can see of the other machines, and say to them. */
public interface LeasePort {
  @Nullable ChannelFacts channel(int id);

  Collection<? extends ChannelFacts> channels();

  /**
   * The height from which a neighbour that is being probed counts as silent. It is {@link
   * Long#MAX_VALUE} if the neighbour has been heard from since the given one.
   */
  long silentFrom(int neighbour, long since);

  /** Whether a neighbour is there, and has been heard every two windows for so many blocks. */
  boolean hasStayed(int neighbour, long blocks);

  /** When a mass exit's repayments in a channel last took a step here, or waited to take one. */
  long repaymentsMovedAt(int channel);

  boolean hasContractStatusesWaiting();

  /** Has a contract take in what the blocks so far say of it, before this machine reads it. */
  void catchUpContract(Hash address);

  @Nullable ContractFacts contract(Hash address);

  /** What the account's requests that are under way will take from it. */
  long fundsUnderWay();

  void send(LeaseToChannel event);

  void send(LeaseToContract event);
}
