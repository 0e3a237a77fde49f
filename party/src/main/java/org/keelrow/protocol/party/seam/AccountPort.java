package org.keelrow.protocol.party.seam;

import java.util.Collection;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.crypto.Hash;

/** What the account can see of the machines, and say to them. */
public interface AccountPort {
  @Nullable ChannelFacts channel(int id);

  Collection<? extends ChannelFacts> channels();

  /** What the ledger account must keep, to leave every lease and channel alone. */
  long feeReserve();

  /** What that rises by once the party has money in this channel, or in a new one if null. */
  long feeReserveToFund(@Nullable ChannelFacts channel);

  /**
   * What it would put into channels, or back into them, those that it waits to open again included.
   */
  long depositsWanted();

  /** Whether this end has the lease, and has not yet seen its pot pay. */
  boolean awaitsPot(Hash lease);

  void send(PotCredited event);
}
