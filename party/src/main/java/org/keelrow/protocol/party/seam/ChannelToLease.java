package org.keelrow.protocol.party.seam;

import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.message.Change;

/** What a channel tells the leases that use it. */
public sealed interface ChannelToLease {
  /** The channel is claimed or closed, or its party has begun to drain. All its leases are due. */
  record LeasesDue(ChannelFacts channel) implements ChannelToLease {}

  /** The channel has closed at a stale version, or more is known of what it will pay. */
  record ClosedStale(ChannelFacts channel) implements ChannelToLease {}

  sealed interface ForLease extends ChannelToLease {
    Hash lease();
  }

  /** This party, or else its neighbour, has too little free for the proxy. */
  record NoCapacity(Hash lease, int channel, boolean atNeighbour) implements ForLease {}

  /** This party has accepted a version in which the neighbour adds or tops up the proxy. */
  record ProxySigned(Hash lease) implements ForLease {}

  /** This party has accepted a version in which the neighbour removes the proxy. */
  record RemovalSigned(Hash lease) implements ForLease {}

  /** This party signed a version that adds the proxy, and a higher one without it counts. */
  record ProxyOvertaken(Hash lease, int channel, long version) implements ChannelToLease {}

  /** Rule 3: a version with this change counts. Only this event changes a lease's proxy. */
  record ProxyCounts(Hash lease, ChannelFacts channel, Change change, long version)
      implements ForLease {}
}
