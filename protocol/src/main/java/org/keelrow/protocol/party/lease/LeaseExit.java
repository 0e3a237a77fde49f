package org.keelrow.protocol.party.lease;

import java.util.Arrays;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.party.Context;
import org.keelrow.protocol.party.channel.ChannelClaims;
import org.keelrow.protocol.party.channel.ChannelState;
import org.keelrow.protocol.party.channel.Channels;
import org.keelrow.protocol.rules.Refusal;

/**
 * When, and from which hop, a party hands off an armed lease. Everyone on the path works out the
 * same slot, and whoever is next to the trouble goes first, so that the others are repaid by live
 * neighbours and the ledger sees one hand-off a lease.
 */
public final class LeaseExit {

  private LeaseExit() {}

  /** Hands off as soon as it can. */
  public static void now(Context c, LeaseState lease, String reason) {
    if (lease.exitAt == 0 && lease.pot() == null && lease.verdict() == null) {
      lease.exitAt = Math.max(1, c.height);
      lease.reason = reason;
      c.changed(lease);
    }
  }

  static void advance(Context c, LeaseState lease, LeaseVersion.Active term, boolean repeat) {
    if (lease.pot() != null || lease.closed != null) {
      if (lease.closed != null && c.height < lease.handOffUntil) {
        lease.wakeBy(lease.handOffUntil);
      }
      return;
    }
    noticeFailure(c, lease, term);
    long due = Math.min(lease.exitAt > 0 ? lease.exitAt : Long.MAX_VALUE, afterClaim(c, lease));
    if (lease.failedAt > 0) {
      long slot = c.margins.handOffSlot(lease.failedAt, term.deadline(), lease.address);
      boolean first = c.height < slot || isFirstInLine(c, lease);
      due = Math.min(due, first ? slot : c.margins.fallback(slot, term.deadline(), lease.isHub()));
    }
    if (lease.isHub()) {
      due = Math.min(due, lastCall(c, lease, term));
    }
    if (c.height < due) {
      lease.wakeBy(due);
      return;
    }
    if (repeat || c.height >= lease.handOffUntil) {
      handOff(c, lease, term);
    }
    // In a mass exit most wait many blocks in the ledger's queue, and each repeat must be read.
    long third = c.margins.window() / 3;
    lease.wakeBy(c.height + third - (c.height - due) % third);
    if (c.height < term.deadline()) {
      lease.wakeBy((c.height + term.deadline()) / 2);
    }
  }

  /**
   * Whatever the others do, a hub hands off half a window before the deadline. It also does so five
   * windows after the date of a close that it signed, since it may be earning nothing from then on.
   */
  private static long lastCall(Context c, LeaseState lease, LeaseVersion.Active term) {
    int window = c.margins.window();
    long last = term.deadline() - window / 2;
    if (lease.signedClose != null
        && lease.signedClose.version() instanceof LeaseVersion.Closed closed) {
      // The first hub goes first. After a restart the complete version may be one message away.
      long unpaid = closed.asOf() + 5L * window - (lease.position == 1 ? window / 3 : 0);
      last = Math.min(last, Math.max(unpaid, c.startedAt + window));
    }
    return last;
  }

  private static void noticeFailure(Context c, LeaseState lease, LeaseVersion.Active term) {
    if (lease.failedAt > 0) {
      return;
    }
    if (lease.isHub() && c.policy().lending().draining()) {
      LeaseRounds.decline(c, lease, lease.signedNumber + 1L, lease.position, Refusal.DECLINED);
      return;
    }
    long giveUp = c.margins.giveUp(LeaseDrafts.renewAt(lease, term), term.deadline());
    if (lease.closingSince > 0) {
      giveUp = Math.min(giveUp, c.outOfPatience(lease.closingSince));
    }
    if (c.height < giveUp) {
      lease.wakeBy(giveUp);
      return;
    }
    lease.failedAt = c.height;
    lease.reason = whatFailed(lease);
    c.leases.changed(lease);
    for (int hop : lease.hops()) {
      Channels.ping(c, c.channelOf(lease, hop));
    }
  }

  private static String whatFailed(LeaseState lease) {
    return lease.closingSince > 0 ? "the close did not complete" : "the renewal did not complete";
  }

  private static boolean isFirstInLine(Context c, LeaseState lease) {
    if (lease.declinedBy != LeaseState.NOBODY) {
      return lease.declinedBy == lease.position;
    }
    return LeaseChecks.declinesRenewal(c, lease)
        || Arrays.stream(lease.hops()).anyMatch(hop -> isSilent(c, lease, hop));
  }

  /**
   * When to hand off because a channel is being closed. Of a hub's two neighbours one goes at once:
   * the left one unless it is an end, since hubs have many leases to a transaction.
   */
  private static long afterClaim(Context c, LeaseState lease) {
    long due = Long.MAX_VALUE;
    for (int hop : lease.hops()) {
      ChannelState channel = c.channelOf(lease, hop);
      if (!channel.isUsable()) {
        boolean first =
            lease.isHub()
                ? hop == lease.position || hop <= 1
                : lease.position == 0 && lease.terms.hubs() == 1;
        long wait = (lease.isHub() ? 1L : 2L) * c.margins.window() / 3;
        due = Math.min(due, first ? channel.troubleAt : outOfTheRush(c, channel.troubleAt + wait));
      }
    }
    return due;
  }

  /**
   * In a rush the first in line is most likely still in the ledger's queue. A second hand-off would
   * leave both senders' transactions half empty, so a fallback waits on, for at most a window.
   */
  private static long outOfTheRush(Context c, long due) {

    int window = c.margins.window();
    return c.isRush() && c.height >= due ? Math.min(c.height + window / 3, due + window) : due;
  }

  private static void handOff(Context c, LeaseState lease, LeaseVersion.Active term) {
    int[] hops = lease.hops();
    if (hops.length == 2 && troubleOn(c, lease, hops[0]) <= troubleOn(c, lease, hops[1])) {
      hops = new int[] {hops[1], hops[0]};
    }
    for (int hop : hops) {
      ChannelState channel = c.channelOf(lease, hop);
      if (awaitsParkedMoney(c, lease, term, channel)) {
        return;
      }
      boolean taken =
          channel.status.closed() ? lease.proxy(hop) != null : c.height < term.deadline();
      if (taken && channel.status.holds() >= lease.terms.total()) {
        submit(c, lease, term, channel, hop);
        return;
      }
    }
    // Too late from an open channel, and not renewed late either: only a closed channel is left.
    // Those nearest an end go first and close outwards, so that no channel between honest hubs
    // closes.
    int fromAnEnd = Math.min(lease.position, lease.terms.hubs() + 1 - lease.position);
    long windows = lease.isHub() ? 2L * fromAnEnd - 1 : 2;
    boolean alike =
        hops.length == 2 && troubleOn(c, lease, hops[0]) == troubleOn(c, lease, hops[1]);
    int hop = alike && fromAnEnd == lease.position ? lease.position - 1 : hops[0];
    if (c.height >= Math.max(term.deadline(), c.startedAt) + windows * c.margins.window()) {
      ChannelClaims.claim(
          c, c.channelOf(lease, hop), "lease " + lease.address + " passed its deadline");
    }
  }

  /**
   * A cheat can empty a closing channel into pots, which come back in a window or two. From its
   * other hop, a hub would need a verdict and a payout for each of the channel's many leases.
   */
  private static boolean awaitsParkedMoney(
      Context c, LeaseState lease, LeaseVersion.Active term, ChannelState channel) {
    long window = c.margins.window();
    return channel.status.holds() < lease.terms.total()
        && channel.status.unjudged() > 0
        && !channel.isUsable()
        && channel.proxies > FastHandOffs.MANY
        && c.height < Math.min(channel.troubleAt + 3 * window, term.deadline() - 2 * window);
  }

  private static void submit(
      Context c, LeaseState lease, LeaseVersion.Active term, ChannelState channel, int hop) {
    long expiry = c.margins.expiry(c.height);
    if (lease.handOffUntil < expiry) {
      lease.handOffUntil = expiry + c.margins.window();
      if (lease.reason.isEmpty()) {
        lease.reason =
            channel.isUsable() ? whatFailed(lease) : "channel " + channel.id() + " is being closed";
      }
      HandOffsUnderWay.save(c, lease, channel);
    }
    if (c.fastHandOffs.choose(c, lease, term, channel)) {
      // One that landed after the deadline would lose its bond.
      c.outbox.submit(
          new Item.FastHandOff(lease.terms, hop),
          FastHandOffs.rank(c, lease, channel.peer()),
          Math.min(expiry, term.deadline()));
      return;
    }
    // A proxy's proof doubles the size, so it is shown only where the ledger may ask for it.
    boolean proves =
        channel.status.closed()
            && (c.directory.edition().isFirst()
                || c.height + c.margins.window() >= term.deadline());
    Item.Proven proxy = proves ? LeaseClaims.prove(channel, lease, hop) : null;
    c.outbox.submit(new Item.HandOff(lease.terms, hop, lease.best(), proxy), expiry);
  }

  private static int troubleOn(Context c, LeaseState lease, int hop) {
    return !c.channelOf(lease, hop).isUsable() ? 2 : isSilent(c, lease, hop) ? 1 : 0;
  }

  private static boolean isSilent(Context c, LeaseState lease, int hop) {
    return lease.declinedBy == LeaseState.NOBODY
        && c.lastHeard.getOrDefault(c.channelOf(lease, hop).peer(), c.startedAt) < lease.failedAt;
  }
}
