package org.keelrow.protocol.party.lease;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Collections;
import java.util.Set;
import org.keelrow.protocol.party.core.Counts;

/** What a hub's leases take across its channels, from their admission until each hop is repaid. */
final class Crossings {
  private final Int2LongMap totalByNeighbour = new Int2LongOpenHashMap(0);

  /** By channel, the leases in which the neighbour is a hub too. */
  private final Int2LongMap betweenHubs = new Int2LongOpenHashMap(0);

  private final Int2LongMap gainsByChannel = new Int2LongOpenHashMap(0);

  /** Only for a hub's lease. */
  void add(Holding lease, Exposure counted, int sign) {
    for (int hop : lease.hops()) {
      if (counted.crosses(hop)) {
        int place = hop < lease.position() ? hop : hop + 1;
        Counts.sum(totalByNeighbour, lease.partyAt(place), sign * lease.terms().total());
        long gain = counted.gains().of(lease.sideOn(hop).other());
        Counts.sum(gainsByChannel, lease.terms().channels().get(hop), sign * gain);
        if (place >= 1 && place <= lease.terms().hubs()) {
          Counts.sum(betweenHubs, lease.terms().channels().get(hop), sign);
        }
      }
    }
  }

  /** Over all its channels with that neighbour, the closed ones too. */
  long totalWith(int neighbour) {
    return totalByNeighbour.getOrDefault(neighbour, 0L);
  }

  long gainsDueIn(int channel) {
    return gainsByChannel.get(channel);
  }

  Set<Integer> channelsBetweenHubs() {
    return Collections.unmodifiableSet(betweenHubs.keySet());
  }
}
