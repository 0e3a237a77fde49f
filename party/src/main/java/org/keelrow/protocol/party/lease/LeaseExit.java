package org.keelrow.protocol.party.lease;

import java.util.Arrays;
import java.util.OptionalLong;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.party.seam.ChannelFacts;
import org.keelrow.protocol.party.seam.LeaseToChannel;
import org.keelrow.protocol.rules.Refusal;

/**
 * When, and from which hop, a party hands off an armed lease. Everyone on the path works out the
 * same slot, and whoever is next to the trouble goes first, so that the others are repaid by live
 * neighbours and the ledger sees one hand-off a lease.
 */
final class LeaseExit {

  private LeaseExit() {}

  /** Hands off as soon as it can. */
  static void now(LeaseContext c, LeaseState lease, String reason) {
    if (!lease.ending.isDue() && lease.pot() == null && lease.verdict() == null) {
      lease.ending.handOffNow(c.height());
      lease.explain(reason);
    }
  }

  static void advance(LeaseContext c, LeaseState lease, LeaseVersion.Active term, boolean repeat) {
    if (lease.pot() != null || lease.isClosed()) {
      if (lease.isClosed() && lease.ending.mayLandAfter(c.height())) {
        lease.wakeBy(lease.ending.handOffUntil().orElseThrow());
      }
      return;
    }
    // Past the deadline a hand-off takes a closed channel, which a close can still spare.
    if (LeaseInterest.hasStopped(lease) && c.height() < term.deadline()) {
      now(c, lease, "the ledger has stopped its interest");
    }
    noticeFailure(c, lease, term);
    Exit exit = lease.ending.exit();
    long due = Math.min(exit.dueAt().orElse(Long.MAX_VALUE), afterClaim(c, lease));
    OptionalLong failedAt = exit.failedAt();
    if (failedAt.isPresent()) {
      long slot = c.margins.handOffSlot(failedAt.getAsLong(), term.deadline(), lease.address);
      long asks = slot - c.margins.pingWait();
      if (c.height() < asks && !lease.round.isDeclined()) {
        lease.wakeBy(asks);
      }
      boolean first = c.height() < asks || isFirstInLine(c, lease, failedAt.getAsLong());
      due =
          Math.min(
              due,
              first || c.height() < slot
                  ? slot
                  : c.margins.fallback(slot, term.deadline(), lease.isHub()));
    }
    long last = lease.isHub() ? lastCall(c, lease, term) : endsLastCall(c, lease, term);
    due = Math.min(due, last);
    boolean chooses = choosesItsHop(c, lease);
    // Whatever is planned leaves time to ask the neighbours first.
    long since = chooses && exit.dueAt().isEmpty() ? due - c.margins.pingWait() : due;
    if (c.height() < since) {
      lease.wakeBy(since);
      return;
    }
    if ((chooses && awaitsItsNeighbours(c, lease, since) && c.height() < last)
        || c.height() < due) {
      lease.wakeBy(Math.max(due, c.height() + 1));
      return;
    }
    if (repeat || !lease.ending.mayLandAfter(c.height())) {
      handOff(c, lease, term, since);
    }
    // In a mass exit most wait many blocks in the ledger's queue, and each repeat must be read.
    long third = c.margins.window() / 3;
    lease.wakeBy(c.height() + third - (c.height() - due) % third);
    if (c.height() < term.deadline()) {
      lease.wakeBy((c.height() + term.deadline()) / 2);
    }
  }

  /**
   * Whatever the others do, a hub hands off half a window before the deadline. It also does so five
   * windows after the date of a close that it signed, since it may be earning nothing from then on.
   */
  private static long lastCall(LeaseContext c, LeaseState lease, LeaseVersion.Active term) {
    int window = c.margins.window();
    long last = term.deadline() - window / 2;
    if (lease.agreement() instanceof Agreement.Closing closing
        && closing.signedClose().version() instanceof LeaseVersion.Closed closed) {
      // The first hub goes first. After a restart or a pause the complete version may be one
      // message away.
      long unpaid = closed.asOf() + 5L * window - (lease.position == 1 ? window / 3 : 0);
      last = Math.min(last, c.outOfTime(unpaid, 0));
    }
    return last;
  }

  /**
   * An end waits for a spare lease's close only while it can still leave with its channel open. The
   * same goes for news of an extension, if its hub is silent. One that runs hands off by itself.
   */
  private static long endsLastCall(LeaseContext c, LeaseState lease, LeaseVersion.Active term) {
    long last = term.deadline() - c.margins.window() / 3;
    long asks = last - c.margins.pingWait();
    if (c.height() >= term.deadline()) {
      return Long.MAX_VALUE;
    } else if (SpareLeases.isWaitedOut(c, lease)) {
      return last;
    } else if (c.height() < asks) {
      lease.wakeBy(asks);
      return Long.MAX_VALUE;
    }
    return EndMandates.mayHaveBeenExtended(lease, term) && isSilent(c, lease, lease.hops()[0], asks)
        ? Math.max(last, c.resumedAt() + c.margins.shortestRun()) + c.mailWaited()
        : Long.MAX_VALUE;
  }

  private static void noticeFailure(LeaseContext c, LeaseState lease, LeaseVersion.Active term) {
    if (lease.ending.exit().failedAt().isPresent()) {
      return;
    }
    if (lease.isHub() && c.policy().lending().draining()) {
      LeaseRounds.decline(c, lease, lease.nextRank(), lease.position, Refusal.DECLINED);
      return;
    }
    long giveUp = c.margins.giveUp(LeaseDrafts.renewAt(c, lease, term), term.deadline());
    if (EndMandates.mayHaveBeenExtended(lease, term)) {
      // A waking end asks first. Past the deadline it could only close its channel, which can wait.
      giveUp = c.outOfTime(giveUp, 0);
      if (giveUp >= term.deadline()) {
        giveUp = Math.max(giveUp, c.afterWaking(term.deadline()));
      }
    } else {
      // The next term may be in its own mail. Most of the time that is left stays for a hand-off.
      giveUp = c.afterCatchingUp(giveUp, giveUp + (term.deadline() - giveUp) / 4);
    }
    if (lease.ending.isClosing()) {
      giveUp = Math.min(giveUp, c.outOfPatience(lease.ending.closingSince().orElseThrow()));
    }
    if (c.height() < giveUp) {
      lease.wakeBy(giveUp);
      return;
    }
    if (Extensions.wantsMore(c, lease, term)) {
      LeaseRounds.decline(c, lease, lease.nextRank(), lease.position, Refusal.RATE_TOO_LOW);
      if (lease.ending.exit().failedAt().isPresent()) {
        return;
      }
    }
    lease.ending.failed(c.height());
    lease.explain(whatFailed(lease));
    for (int hop : lease.hops()) {
      c.port.send(new LeaseToChannel.PingWanted(lease.terms.channels().get(hop)));
    }
  }

  private static String whatFailed(LeaseState lease) {
    return lease.ending.isClosing() ? "the close did not complete" : "the renewal did not complete";
  }

  private static boolean isFirstInLine(LeaseContext c, LeaseState lease, long failedAt) {
    if (lease.round.isDeclined()) {
      return lease.round.declinedBy().getAsInt() == lease.position;
    }
    return LeaseChecks.declinesRenewal(c, lease)
        || Arrays.stream(lease.hops()).anyMatch(hop -> isSilent(c, lease, hop, failedAt));
  }

  /** A hub draws on the hop of a silent neighbour, so that the other one repays it. */
  private static boolean choosesItsHop(LeaseContext c, LeaseState lease) {
    return lease.isHub()
        && c.channelOf(lease, lease.position - 1).isUsable()
        && c.channelOf(lease, lease.position).isUsable();
  }

  /**
   * Whether its first hand-off could still go either way. With no silence it takes the right hop.
   */
  private static boolean awaitsItsNeighbours(LeaseContext c, LeaseState lease, long since) {
    long left = silentFrom(c, lease, lease.position - 1, since);
    long right = silentFrom(c, lease, lease.position, since);
    return left != Long.MAX_VALUE
        && c.height() < Math.min(left, right)
        && !lease.ending.mayLandAfter(c.height());
  }

  /**
   * When to hand off because a channel is being closed. Of a hub's two neighbours one goes at once:
   * the left one unless it is an end, since hubs have many leases to a transaction.
   */
  private static long afterClaim(LeaseContext c, LeaseState lease) {
    long due = Long.MAX_VALUE;
    for (int hop : lease.hops()) {
      ChannelFacts channel = c.channelOf(lease, hop);
      if (!channel.isUsable()) {
        boolean first =
            lease.isHub()
                ? hop == lease.position || hop <= 1
                : lease.isFirst() && lease.terms.hubs() == 1;
        long wait = (lease.isHub() ? 1L : 2L) * c.margins.window() / 3;
        due =
            Math.min(
                due, first ? channel.claimedAt() : outOfTheRush(c, channel.claimedAt() + wait));
      }
    }
    return due;
  }

  /**
   * In a rush the first in line is most likely still in the ledger's queue. A second hand-off would
   * leave both senders' transactions half empty, so a fallback waits on, for at most a window.
   */
  private static long outOfTheRush(LeaseContext c, long due) {

    int window = c.margins.window();
    return c.isRush() && c.height() >= due ? Math.min(c.height() + window / 3, due + window) : due;
  }

  private static void handOff(
      LeaseContext c, LeaseState lease, LeaseVersion.Active term, long since) {
    int[] hops = lease.hops();
    int worse =
        lease.isHub()
            ? troubleOn(c, lease, hops[0], since) - troubleOn(c, lease, hops[1], since)
            : 1;
    if (worse <= 0) {
      hops = new int[] {hops[1], hops[0]};
    }
    for (int hop : hops) {
      ChannelFacts channel = c.channelOf(lease, hop);
      if (awaitsParkedMoney(c, lease, term, channel)) {
        return;
      }
      boolean taken =
          channel.status().closed() ? lease.proxy(hop) != null : c.height() < term.deadline();
      if (taken && channel.status().holds() + mayAdd(c, channel) >= lease.terms.total()) {
        submit(c, lease, term, channel, hop);
        return;
      }
    }
    // Too late from an open channel, and not renewed late either: only a closed channel is left.
    // Those nearest an end go first and close outwards, so that no channel between honest hubs
    // closes.
    int fromAnEnd = Math.min(lease.position, lease.terms.hubs() + 1 - lease.position);
    long windows = lease.isHub() ? 2L * fromAnEnd - 1 : 2;
    int hop = worse == 0 && fromAnEnd == lease.position ? lease.position - 1 : hops[0];
    long wait = windows * c.margins.window();
    long asksUntil =
        EndMandates.mayHaveBeenExtended(lease, term) ? c.afterWaking(term.deadline()) : 0;
    if (c.height() >= Math.max(term.deadline() + wait, c.afterGrace(term.deadline(), wait))
        && c.height() >= asksUntil) {
      c.claim(c.channelOf(lease, hop), "lease " + lease.address + " passed its deadline");
    }
  }

  /**
   * A cheat can empty a closing channel into pots, which come back in a window or two. From its
   * other hop, a hub would need a verdict and a payout for each of the channel's many leases.
   */
  private static boolean awaitsParkedMoney(
      LeaseContext c, LeaseState lease, LeaseVersion.Active term, ChannelFacts channel) {
    long window = c.margins.window();
    return channel.status().holds() < lease.terms.total()
        && channel.status().unjudged() > 0
        && !channel.isUsable()
        && channel.proxies() > FastHandOffs.MANY
        && c.height() < Math.min(channel.claimedAt() + 3 * window, term.deadline() - 2 * window);
  }

  private static void submit(
      LeaseContext c, LeaseState lease, LeaseVersion.Active term, ChannelFacts channel, int hop) {
    long expiry = c.margins.expiry(c.height());
    if (!lease.ending.mayLandAfter(expiry - 1)) {
      lease.explainHandOff(
          channel.isUsable() ? whatFailed(lease) : "channel " + channel.id() + " is being closed");
      HandOffsUnderWay.save(c, lease, channel, expiry + c.margins.window());
    }
    boolean isShort = channel.status().holds() < lease.terms.total();
    if (!isShort && c.fastHandOffs.choose(c, lease, term, channel)) {
      // One that landed after the deadline would lose its bond.
      c.outbox.submit(
          new Item.FastHandOff(lease.terms, hop),
          FastHandOffs.rank(c, lease, channel.peer()),
          Math.min(expiry, term.deadline()));
      return;
    }
    // A proxy's proof doubles the size, so it is shown only where the ledger may ask for it.
    boolean proves =
        channel.status().closed()
            && (c.directory.edition().isFirst()
                || isShort
                || c.height() + c.margins.window() >= term.deadline());
    Item.Proven proxy = proves ? LeaseClaims.prove(channel, lease, hop) : null;
    c.outbox.submit(new Item.HandOff(lease.terms, hop, lease.best(), proxy), expiry);
  }

  /**
   * What this party can add to a pot from its account, since a side's debt has left the closed
   * channel short.
   */
  private static long mayAdd(LeaseContext c, ChannelFacts channel) {
    return Math.clamp(
        c.self.balance().free() - c.params.bond() - c.params.fee(),
        0,
        channel.status().lone().debts().total());
  }

  private static int troubleOn(LeaseContext c, LeaseState lease, int hop, long since) {
    if (choosesItsHop(c, lease)) {
      return c.height() >= silentFrom(c, lease, hop, since) ? 1 : 0;
    }
    return c.channelOf(lease, hop).isUsable() ? 0 : 1;
  }

  /** If it is too soon to say, the lease is woken when it is not. */
  private static boolean isSilent(LeaseContext c, LeaseState lease, int hop, long since) {
    long from = silentFrom(c, lease, hop, since);
    if (c.height() < from && from != Long.MAX_VALUE) {
      lease.wakeBy(from);
    }
    return c.height() >= from;
  }

  private static long silentFrom(LeaseContext c, LeaseState lease, int hop, long since) {
    ChannelFacts channel = c.channelOf(lease, hop);
    long from = c.port.silentFrom(channel.peer(), since);
    if (from != Long.MAX_VALUE) {
      c.port.send(new LeaseToChannel.ProbeWanted(channel.id()));
    }
    return from;
  }
}
