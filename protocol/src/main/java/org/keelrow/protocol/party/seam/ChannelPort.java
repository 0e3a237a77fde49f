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

  /** Whether the ledger account has anything that rebalancing may deposit. */
  boolean hasSpareFunds();

  void send(ChannelToLease event);

  void send(DepositWanted event);
}
