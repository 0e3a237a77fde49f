package org.keelrow.protocol.party.lease;

import org.keelrow.protocol.party.Context;
import org.keelrow.protocol.party.channel.ChannelState;

/**
 * Saves until when a party's own hand-off could land, before it leaves. For a closing channel with
 * many leases that is one height in the channel's record, which stands for all that are not closed.
 */
public final class HandOffsUnderWay {
  /** Up to here each lease is written, which also shows its owner that it is leaving. */
  private static final int MOST_SAVED_SINGLY = 16;

  private HandOffsUnderWay() {}

  /** The lease's {@code handOffUntil} has just risen, for a hand-off from this channel. */
  static void save(Context c, LeaseState lease, ChannelState channel) {
    if (channel.isUsable() || channel.proxies <= MOST_SAVED_SINGLY) {
      c.leases.changed(lease);
    } else if (channel.handOffUntil < lease.handOffUntil) {
      channel.handOffUntil = lease.handOffUntil;
      c.channels.changed(channel);
    }
  }

  /** A lease is not handed off once it is closed, and the write that closed it had its height. */
  public static void onLoad(Context c, LeaseState lease) {
    if (lease.closed != null || lease.term == null || lease.verdict() != null) {
      return;
    }
    for (int hop : lease.hops()) {
      ChannelState channel = c.channelOf(lease, hop);
      if (channel.handOffUntil > lease.handOffUntil) {
        lease.handOffUntil = channel.handOffUntil;
        if (lease.reason.isEmpty()) {
          lease.reason = "channel " + channel.id() + " is being closed";
        }
      }
    }
  }
}
