package org.keelrow.protocol.party.seam;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.crypto.Hash;

/** What the channel machine can see of the other machines, and say to them. */
public interface ChannelPort {
  /** Has a lease take in what the blocks so far say of it, before this machine reads it. */
  void catchUpLease(Hash address);

  @Nullable ProxyFacts proxiesOf(Hash lease);

  void send(ChannelToLease event);

  void send(DepositWanted event);
}
