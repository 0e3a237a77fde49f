package org.keelrow.protocol.party.channel;

import java.util.List;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.message.Change;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.party.Context;
import org.keelrow.protocol.party.core.Requests;

/** A channel on the ledger: making a claim, answering one, and taking in how it ended. */
public final class ChannelClaims {
  private ChannelClaims() {}

  public static long waitId(int channel) {
    return Requests.idOf("close channel", out -> out.count(channel));
  }

  static void onStatus(Context c, Status.Channel status) {
    ChannelState channel = c.channels.get(status.id());
    if (channel == null) {
      channel = ChannelState.empty(c.account, status);
      c.channels.add(channel);
    }
    channel.heardAt = c.height;
    Status.Channel before = channel.status;
    if (status.equals(before)) {
      return;
    }
    channel.status = status;
    c.changed(channel);
    c.busyChannels.add(channel);
    ChannelFunds.recordChanges(c, channel, before);
    if (!status.isUsable()) {
      Status.Window window = status.window();
      boolean stale = status.shown() < channel.applied.number();
      String who =
          window == null
              ? "someone"
              : window.sender() == c.account ? "this party" : "the neighbour";
      trouble(
          c,
          channel,
          who + " claimed it" + (stale ? " with the stale version " + status.shown() : ""));
      c.requests.succeedAll(waitId(channel.id()), Reply.Done.with(channel.id()));
      answer(c, channel);
    }
    if (status.closed() && !before.closed()) {
      closed(c, channel);
    }
  }

  /** Decides to close the channel. That is saved before the claim leaves, and ends all signing. */
  public static void claim(Context c, ChannelState channel, String reason) {
    if (channel.isUsable()) {
      channel.claimed = true;
      channel.repeatAt = 0;
      trouble(c, channel, reason);
      repeat(c, channel);
    }
  }

  /** Repeats a claim or an answer that the ledger does not show yet. */
  static void repeat(Context c, ChannelState channel) {
    if (c.height < channel.repeatAt) {
      return;
    }
    if (channel.claimed && channel.status.isUsable()) {
      c.submit(new Item.ClaimChannel(channel.id(), channel.versions.complete()));
      channel.repeatAt = c.margins.retry(channel.troubleAt, c.height);
    }
    answer(c, channel);
  }

  /** Rule 8. A party does not answer its own claim: nothing has counted for it since. */
  static void answer(Context c, ChannelState channel) {
    Answer answer = channel.answer();
    Status.Window window = channel.status.window();
    if (answer != null
        && window != null
        && window.sender() != c.account
        && answer.beats(channel.status)) {
      c.outbox.answer(answer);
      channel.repeatAt = c.height + 2;
    }
  }

  private static void trouble(Context c, ChannelState channel, String reason) {
    if (channel.troubleAt == 0) {
      channel.troubleAt = Math.max(1, c.height);
      channel.reason = reason;
      c.journal.money(Event.Kind.CHANNEL_DISPUTED, Hash.ZERO, channel.id(), 0, 0, 0, reason);
      c.changed(channel);
      c.busyChannels.add(channel);
      visitLeases(c, channel);
    }
  }

  /** Makes the records show the version that stood, and drops every other. */
  private static void closed(Context c, ChannelState channel) {
    long stood = channel.status.shown();
    Proposal<ChannelVersion, Change> signed =
        channel.proposalsThatCouldStand().stream()
            .filter(proposal -> proposal.version().number() == stood)
            .findAny()
            .orElse(null);
    if (signed != null && stood != channel.versions.held().number()) {
      channel.versions.adopt(signed.version());
      channel.unapplied =
          signed.changes().stream()
              .map(mine -> new Change(mine.slot(), mine.proxy(), mine.pays(), null))
              .toList();
    }
    if (!channel.isCurrent() && channel.versions.held().number() == stood) {
      ChannelProxies.apply(c, channel);
    }
    channel.versions.adopt(channel.applied);
    channel.unapplied = List.of();
    channel.overtaken = List.of();
    if (channel.applied.number() != stood) {
      channel.reason += "; the stale version stood";
    }
    long free =
        channel
            .applied
            .free(channel.status.deposited(), channel.status.withdrawn())
            .of(channel.side);
    c.journal.money(
        Event.Kind.CHANNEL_CLOSED, Hash.ZERO, channel.id(), -free, 0, free, channel.reason);
    visitLeases(c, channel);
  }

  public static void visitLeases(Context c, ChannelState channel) {
    channel.slots.forEach(lease -> c.leaseAgenda.add(c.height, lease));
  }
}
