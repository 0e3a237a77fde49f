package org.keelrow.protocol.party;

import java.util.List;
import org.keelrow.protocol.message.ChannelMessage;

/** Hands a channel's messages and blocks to the behaviour that deals with them. */
final class Channels {
  private Channels() {}

  static void onMessage(Context c, int from, ChannelMessage message) {
    ChannelState channel = c.channels.get(message.channel());
    if (channel == null || channel.peer() != from) {
      return;
    }
    c.lastHeard.put(from, c.height);
    switch (message) {
      case ChannelMessage.Propose m -> ChannelVersions.onProposal(c, channel, m.proposal());
      case ChannelMessage.Accept m -> ChannelVersions.onAccept(c, channel, m);
      case ChannelMessage.Refuse m -> ChannelVersions.onRefuse(c, channel, m);
      case ChannelMessage.Withdraw m ->
          ChannelFunds.onSignature(c, channel, m.withdrawal(), m.signature());
      case ChannelMessage.Ping m -> {
        if (m.wantsReply()) {
          c.outbox.send(from, new ChannelMessage.Ping(channel.id(), false));
        }
      }
    }
  }

  static void ping(Context c, ChannelState channel) {
    if (channel.pingedAt < c.height) {
      channel.pingedAt = c.height;
      c.outbox.send(channel.peer(), new ChannelMessage.Ping(channel.id(), true));
    }
  }

  /** Visits only the channels that have something under way. */
  static void atBlock(Context c) {
    for (ChannelState channel : List.copyOf(c.busyChannels)) {
      ChannelVersions.resend(c, channel);
      ChannelClaims.repeat(c, channel);
      ChannelFunds.atBlock(c, channel);
      WriteOffs.atBlock(c, channel);
      boolean quiet =
          channel.isUsable()
              && !channel.versions.awaiting
              && channel.ownWithdrawal == null
              && channel.peerWithdrawal == null;
      if (quiet || (channel.status.closed() && channel.owed() == 0)) {
        c.busyChannels.remove(channel);
      }
    }
  }
}
