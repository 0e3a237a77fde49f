package org.keelrow.protocol.party.channel;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.message.Change;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.party.seam.ChannelToLease;
import org.keelrow.protocol.party.seam.ProxyFacts;

/**
 * Carries a channel version that counts into its leases' records (rule 3). A lease therefore never
 * sees a proxy that is only signed, or complete but not yet safe to rely on.
 *
 * <p>A small version is spared two writes. It waits until its leases are written anyway, to sign,
 * or until the next block. And its channel is not written for it, since those leases' records show
 * that it has counted.
 */
final class ChannelProxies {
  /** A version with more changes shares its writes among enough leases. */
  static final int FEW = 16;

  private ChannelProxies() {}

  /** Applies a saved version, unless nothing needs that yet. */
  static void applyWhenNeeded(ChannelContext c, ChannelState channel) {
    if (!channel.isReadyToCount()) {
      return;
    }
    if (!mayWait(c, channel)) {
      apply(c, channel);
      return;
    }
    c.busy.add(channel);
  }

  /** Applies a saved version, for a message that builds on it. */
  static void applyNow(ChannelContext c, ChannelState channel) {
    if (channel.isReadyToCount()) {
      apply(c, channel);
    }
  }

  static void apply(ChannelContext c, ChannelState channel) {
    ProxySlots slots = channel.inFlight.slots;
    ChannelVersion held = channel.versions.held();
    List<Change> changes = channel.counted.unapplied();
    // A start that found overtaken proposals could not tell whether the leases were told of them.
    boolean leasesShowIt = channel.mayCountUnwritten() && channel.counted.overtaken().isEmpty();
    for (Proposal<ChannelVersion, Change> own : channel.counted.overtaken()) {
      long number = own.version().number();
      for (Change change : own.changes()) {
        if (number < held.number() && change.locks()) {
          c.port.send(new ChannelToLease.ProxyOvertaken(change.lease(), channel.id(), number));
          c.batches.count(1);
        }
      }
    }
    for (Change change : changes) {
      c.port.send(new ChannelToLease.ProxyCounts(change.lease(), channel, change, held.number()));
      ChannelAdvances.onChange(c, channel, change);
      if (change.pays() != null) {
        slots.free(change.slot());
      } else if (!slots.isTaken(change.slot())) {
        slots.take(change.slot(), change.lease());
        channel.inFlight.inbound.remove(change.lease());
      }
    }
    slots.tree.apply(ProxySlots.leaves(changes));
    c.batches.count(changes.size());
    channel.letCount(leasesShowIt);
  }

  /** At a start, once the tree has been rebuilt from the leases. */
  static void restore(ChannelState channel) {
    if (channel.mayCountUnwritten()
        && channel.inFlight.slots.tree.root().equals(channel.versions.held().root())) {
      channel.counted.noteOvertaken();
      channel.letCount(true);
    }
  }

  /** Whether all of its leases wait for others' signatures, and nothing else waits for it. */
  private static boolean mayWait(ChannelContext c, ChannelState channel) {
    List<Change> changes = channel.counted.unapplied();
    if (changes.isEmpty()
        || changes.size() > FEW
        || c.height() != channel.inFlight.completedAt
        || channel.inFlight.parked != null) {
      return false;
    }
    int others = channel.inFlight.waiting.size();
    for (Change change : changes) {
      if (!change.locks() || !leaseOf(c, change).awaitsSignatures()) {
        return false;
      }
      others -= channel.inFlight.waiting.contains(change.lease()) ? 1 : 0;
    }
    return others == 0;
  }

  private static ProxyFacts leaseOf(ChannelContext c, Change change) {
    return requireNonNull(c.port.proxiesOf(change.lease()));
  }
}
