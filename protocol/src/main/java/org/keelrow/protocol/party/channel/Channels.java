package org.keelrow.protocol.party.channel;

import java.util.List;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.party.Context;
import org.keelrow.protocol.rules.Refusal;

/** Hands a channel's messages and blocks to the behaviour that deals with them. */
public final class Channels {
  /** Anybody can open a channel with a party, and each takes about a kilobyte of its heap. */
  private static final int MOST_UNCHOSEN = 10_000;

  private Channels() {}

  /** Takes in as many channels' statuses as the batch has room for, and says if that was all. */
  public static boolean takeStatuses(Context c) {
    while (!c.unseenChannels.isEmpty() && c.batches.hasRoomForInput()) {
      Status.Channel status = c.unseenChannels.pollFirstEntry().getValue();
      if (isChosen(c, status)
          || c.channels.get(status.id()) != null
          || (status.isUsable() && c.unchosenChannels.size() < MOST_UNCHOSEN)) {
        take(c, status);
      }
    }
    return c.unseenChannels.isEmpty();
  }

  /** A channel that a client names, even one that came when the party had no room for strangers. */
  public static ChannelState named(Context c, int id) {
    Status.Channel status = c.directory.channel(id);
    if (c.channels.get(id) == null
        && status != null
        && status.isUsable()
        && status.second() == c.account) {
      take(c, status);
    }
    ChannelState channel = c.channels.get(id);
    if (channel == null) {
      throw Refusal.NOT_FOUND.because("no such channel");
    }
    return channel;
  }

  /** Whether this party opened or funded it. */
  public static boolean isChosen(Context c, Status.Channel status) {
    return status.first() == c.account || status.deposited().second() > 0;
  }

  private static void take(Context c, Status.Channel status) {

    ChannelClaims.onStatus(c, status);
    if (isChosen(c, status)) {
      c.unchosenChannels.remove(status.id());
    } else {
      c.unchosenChannels.add(status.id());
    }
  }

  public static void onMessage(Context c, int from, ChannelMessage message) {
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

  public static void ping(Context c, ChannelState channel) {
    if (channel.pingedAt < c.height) {
      channel.pingedAt = c.height;
      c.outbox.send(channel.peer(), new ChannelMessage.Ping(channel.id(), true));
    }
  }

  /**
   * Visits only the channels that have something under way. Any that a full batch leaves go first
   * next time.
   */
  public static void atBlock(Context c) {
    for (ChannelState channel : List.copyOf(c.busyChannels)) {
      if (c.batches.isFull()) {
        return;
      }
      c.busyChannels.remove(channel);
      ChannelVersions.resend(c, channel);
      ChannelClaims.repeat(c, channel);
      ChannelFunds.atBlock(c, channel);
      WriteOffs.atBlock(c, channel);
      boolean quiet =
          channel.isUsable()
              && !channel.versions.isAwaiting()
              && channel.ownWithdrawal == null
              && channel.peerWithdrawal == null;
      if (quiet || (channel.status.closed() && channel.owed() == 0)) {
        c.busyChannels.remove(channel);
      } else {
        c.busyChannels.add(channel);
      }
    }
  }
}
