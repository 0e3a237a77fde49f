package org.keelrow.protocol.party.seam;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.crypto.Hash;

/** What the channel machine can see of the other machines, and say to them. */
public interface ChannelPort {
  /** Has a lease take in what the blocks so far say of it, before this machine reads it. */
  void catchUpLease(Hash address);

  @Nullable ProxyFacts proxiesOf(Hash lease);

  /** Those that carry a lease in which both their parties are hubs. */
  Set<Integer> channelsBetweenHubs();

  /** How much more a hub's ended leases will pay it in a channel than they have locked of its. */
  long gainsDueIn(int channel);

  /** What the ledger account has for deposits that its owner has not asked for. */
  long spareFunds();

  void send(ChannelToLease event);

  void send(DepositWanted event);

  /** Throws {@code Refused} if the account cannot. */
  void send(ChannelWanted event);
}
