package org.keelrow.protocol.party.lease;

import java.util.OptionalLong;
import org.keelrow.protocol.party.seam.ChannelFacts;
import org.keelrow.protocol.party.seam.LeaseToChannel;

/**
 * Saves until when a party's own hand-off could land, before it leaves. For a closing channel with
 * many leases that is one height in the channel's record, which stands for all that are not closed.
 */
final class HandOffsUnderWay {
  /** Up to here each lease is written, which also shows its owner that it is leaving. */
  private static final int MOST_SAVED_SINGLY = 16;

  private HandOffsUnderWay() {}

  /** A hand-off is about to leave from this channel, and could land later than any before it. */
  static void save(LeaseContext c, LeaseState lease, ChannelFacts channel, long until) {
    if (channel.isUsable() || channel.proxies() <= MOST_SAVED_SINGLY) {
      lease.ending.handOffSent(until);
      return;
    }
    lease.ending.handOffSavedByChannel(until);
    if (channel.handOffUntil().orElse(0) < until) {
      c.port.send(new LeaseToChannel.HandOffSent(channel.id(), until));
    }
  }

  /** A lease is not handed off once it is closed, and the write that closed it had its height. */
  static void onLoad(LeaseContext c, LeaseState lease) {
    if (lease.isClosed() || !lease.isArmed() || lease.verdict() != null) {
      return;
    }
    for (int hop : lease.hops()) {
      ChannelFacts channel = c.channelOf(lease, hop);
      OptionalLong until = channel.handOffUntil();
      if (until.isPresent() && until.getAsLong() > lease.ending.handOffUntil().orElse(0)) {
        lease.ending.handOffSavedByChannel(until.getAsLong());
        lease.explainHandOff("channel " + channel.id() + " is being closed");
      }
    }
  }
}
