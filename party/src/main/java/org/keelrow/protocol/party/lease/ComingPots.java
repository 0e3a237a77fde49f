package org.keelrow.protocol.party.lease;

import java.util.ArrayList;
import java.util.List;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.seam.ChannelFacts;
import org.keelrow.protocol.store.Store;

/**
 * Whether an exit will bring a channel more pots, which could then share a version with those that
 * it has. It will if another of its leases crosses the party that is being left. A wrong guess
 * costs a version or a short wait, and no money.
 */
final class ComingPots {
  /** A version costs about as much as this many reads, so no more are made to spare one. */
  private static final int MOST_READS = 8;

  private ComingPots() {}

  static boolean areExpected(LeaseContext c, Store store, int neighbour, int gone) {
    Integer id = c.directory.neighbours(c.account).get(neighbour);
    ChannelFacts channel = id == null ? null : c.port.channel(id);
    if (channel == null) {
      return false;
    }
    List<Hash> others = new ArrayList<>();
    channel.forEachLease(
        address -> {
          if (others.size() < MOST_READS && !c.unseen.has(address) && !c.shelved.has(address)) {
            others.add(address);
          }
        });
    return others.stream().anyMatch(address -> awaitsAPot(c, store, address, gone));
  }

  /** It reads past the table, since this is no use of the lease. */
  private static boolean awaitsAPot(LeaseContext c, Store store, Hash address, int gone) {
    LeaseState held = c.leases.peek(address);
    LeaseState lease = held != null ? held : LeaseRecord.load(store, c.account, address, c.params);
    return lease != null && lease.status() == null && lease.terms.parties().contains(gone);
  }
}
