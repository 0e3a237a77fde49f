package org.keelrow.protocol.party.channel;

import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.message.Change;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.party.seam.ChannelToLease;

/** A channel on the ledger: making a claim, answering one, and taking in how it ended. */
final class ChannelClaims {
  private static final String CAUGHT = "the neighbour lost a bond by showing a stale version";

  private ChannelClaims() {}

  static Hash waitId(int channel) {
    return new Hash(0, 0, 0, channel);
  }

  static void onStatus(ChannelContext c, Status.Channel status) {
    ChannelState channel = c.channels.get(status.id());
    if (channel == null) {
      channel = ChannelState.empty(c.account, status);
      c.channels.add(channel);
      c.reopening.onNew(c, channel, status);
      if (!c.isChosen(status) && status.holds() > 0) {
        Status.Listing opener = c.directory.listing(status.first());
        String by = opener == null ? "" : "by " + opener.profile().name();
        c.journal.money(
            Event.Kind.CHANNEL_OPENED,
            Hash.ZERO,
            status.id(),
            0,
            0,
            status.deposited().first(),
            by);
      }
    }
    Status.Channel before = channel.status();
    if (status.closed()) {
      c.closed.beforeStatus(c, channel, status);
    }
    if (status.equals(before)) {
      return;
    }
    boolean wasOpen = channel.phase() instanceof ChannelPhase.Open;
    channel.onLedger(status, c.height());
    c.busy.add(channel);
    ChannelFunds.recordChanges(c, channel, before);
    if (!status.isUsable()) {
      if (wasOpen) {
        tellOfClaim(c, channel, describeClaim(c, channel));
        if (showsARevokedVersion(channel)) {
          channel.funding.finish(c.height());
        }
      }
      c.reopening.note(c, channel);
      c.requests.succeedAll(waitId(channel.id()), Reply.Done.with(c.height()));
      answer(c, channel);
    } else if (wasOpen
        && status.lone().askedBy(channel.peer()) > 0
        && showsARevokedVersion(channel)) {
      leaveACheat(
          c,
          channel,
          "the neighbour asked to withdraw alone by the stale version " + status.shown());
    }
    if (status.hasCaught(channel.peer()) && !channel.funding.isFinished()) {
      leaveACheat(c, channel, CAUGHT);
    }
    if (status.closed() && !before.closed()) {
      closed(c, channel);
    }
  }

  /** Decides to close the channel, unless it is claimed already. */
  static void claim(ChannelContext c, ChannelState channel, String reason) {
    if (channel.phase() instanceof ChannelPhase.Open) {
      channel.claim(c.height());
      channel.inFlight.repeatAt = 0;
      tellOfClaim(c, channel, reason);
      repeat(c, channel);
    }
  }

  /** The same because the neighbour is absent, so that another may be opened when it is back. */
  static void leave(ChannelContext c, ChannelState channel, String reason) {
    if (channel.isUsable() && !channel.funding.isANewcomers()) {
      channel.funding.become(FundingState.Mode.LEFT, c.height());
    }
    claim(c, channel, reason);
  }

  /** The same because the neighbour has cheated, so that none follows it. */
  static void leaveACheat(ChannelContext c, ChannelState channel, String reason) {
    claim(c, channel, reason);
    channel.funding.finish(c.height());
  }

  /** Repeats a claim or an answer that the ledger does not show yet. */
  static void repeat(ChannelContext c, ChannelState channel) {
    if (c.height() < channel.inFlight.repeatAt) {
      return;
    }
    if (channel.phase() instanceof ChannelPhase.Claiming) {
      c.submit(new Item.ClaimChannel(channel.id(), channel.versions.complete()));
      channel.inFlight.repeatAt = c.margins.retry(channel.claimedAt(), c.height());
    }
    answer(c, channel);
  }

  static void answer(ChannelContext c, ChannelState channel) {
    if (channel.answerTo(channel.status()) instanceof Answer answer) {
      c.outbox.answer(answer);
      channel.inFlight.repeatAt = c.height() + 2;
    }
  }

  /** An honest neighbour may lack the last version, but not the one that it was built on. */
  private static boolean showsARevokedVersion(ChannelState channel) {
    return channel.status().shown() < channel.counted.version().base();
  }

  private static String describeClaim(ChannelContext c, ChannelState channel) {
    Status.Window window = channel.status().window();
    long shown = channel.status().shown();
    String who =
        window == null ? "someone" : window.sender() == c.account ? "this party" : "the neighbour";
    if (shown >= channel.counted.version().number()) {
      return channel.status().hasCaught(channel.peer()) ? CAUGHT : who + " claimed it";
    }
    // After the claim's own block, the version may be that of an answer.
    return window != null && window.opened() == c.height()
        ? who + " claimed it with the stale version " + shown
        : who + " claimed it, and the ledger then showed the stale version " + shown;
  }

  private static void tellOfClaim(ChannelContext c, ChannelState channel, String reason) {
    channel.explain(reason);
    c.journal.money(Event.Kind.CHANNEL_DISPUTED, Hash.ZERO, channel.id(), 0, 0, 0, reason);
    c.busy.add(channel);
    c.port.send(new ChannelToLease.LeasesDue(channel));
  }

  /** Makes the records show the version that stood, and drops every other. */
  private static void closed(ChannelContext c, ChannelState channel) {
    long stood = channel.status().shown();
    Proposal<ChannelVersion, Change> signed =
        channel.proposalsThatCouldStand().stream()
            .filter(proposal -> proposal.version().number() == stood)
            .findAny()
            .orElse(null);
    if (signed != null && stood != channel.versions.held().number()) {
      channel.versions.adopt(signed.version());
      channel.counted.replace(
          signed.changes().stream()
              .map(mine -> new Change(mine.slot(), mine.proxy(), mine.pays(), null))
              .toList());
    }
    if (!channel.isCurrent() && channel.versions.held().number() == stood) {
      ChannelProxies.apply(c, channel);
    }
    channel.versions.adopt(channel.counted.version());
    channel.counted.dropTheRest();
    long own = channel.counted.version().number();
    if (own != stood) {
      channel.explain(channel.reason() + "; version " + stood + " stood, and not its own " + own);
    }
    long free =
        channel
            .counted
            .version()
            .free(channel.status().deposited(), channel.status().withdrawn())
            .of(channel.side);
    c.journal.money(
        Event.Kind.CHANNEL_CLOSED, Hash.ZERO, channel.id(), -free, 0, free, channel.reason());
    c.port.send(new ChannelToLease.LeasesDue(channel));
  }
}
