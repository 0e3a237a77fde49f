package org.keelrow.protocol.party.channel;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.message.Change;
import org.keelrow.protocol.party.seam.ChannelToLease;

/**
 * Carries a channel version that counts into its leases' records (rule 3). A lease therefore never
 * sees a proxy that is only signed, or complete but not yet safe to rely on.
 */
final class ChannelProxies {
  private ChannelProxies() {}

  static void apply(ChannelContext c, ChannelState channel) {
    ProxySlots slots = channel.inFlight.slots;
    ChannelVersion held = channel.versions.held();
    List<Change> changes = channel.counted.unapplied();
    for (Change change : changes) {
      c.port.send(new ChannelToLease.ProxyCounts(change.lease(), channel, change, held.number()));
      if (change.pays() != null) {
        slots.free(change.slot());
        channel.proxyEnded(totalOf(c, change));
      } else if (!slots.isTaken(change.slot())) {
        slots.take(change.slot(), change.lease());
        channel.proxyAdded(totalOf(c, change));
      }
    }
    slots.tree.apply(ProxySlots.leaves(changes));
    c.batches.count(changes.size());
    channel.counted.advanceTo(held);
  }

  private static long totalOf(ChannelContext c, Change change) {
    return requireNonNull(c.port.proxiesOf(change.lease())).total();
  }
}
