package org.keelrow.protocol.party.lease;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.party.core.Margins;
import org.keelrow.protocol.party.core.Uptime;
import org.keelrow.protocol.party.seam.ChannelFacts;
import org.keelrow.protocol.party.seam.LeaseToChannel;

/**
 * When a neighbour has owed a proxy's payout for too long. An honest one may be waiting for a
 * verdict whose claim is queued behind the ledger's ration, and a closed channel would pay nothing
 * without that verdict either. So a party gets the verdict first, and only then claims the channel.
 *
 * <p>A hub closes no channel on a neighbour that is merely away. It withdraws alone what it is
 * owed.
 */
final class Arrears {
  private Arrears() {}

  /**
   * Whether to claim the lease or its pot, because a payout is overdue.
   *
   * @param grounds what this party pays its proxies by, if anything
   */
  static boolean needAVerdict(LeaseContext c, LeaseState lease, @Nullable Verdict grounds) {
    if (grounds != null && mayAwaitTheRation(lease)) {
      for (int hop : lease.hops()) {
        if (isOverdue(c, lease, hop, grounds) || isPressing(c, lease, hop, grounds)) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Has a hub's channel find out whether the neighbour is away, and if so tells it what the proxy
   * pays.
   *
   * @param repeat whether the neighbour has had time to pay
   */
  static void collect(LeaseContext c, LeaseState lease, Verdict grounds, boolean repeat) {
    if (mayWithdrawAlone(c, lease) && (repeat || lease.verdict() != null)) {
      for (int hop : lease.hops()) {
        if (lease.proxy(hop) != null && c.channelOf(lease, hop).isUsable()) {
          collect(c, lease, hop, grounds, repeat);
        }
      }
    }
  }

  private static void collect(
      LeaseContext c, LeaseState lease, int hop, Verdict grounds, boolean repeat) {
    ChannelFacts channel = c.channelOf(lease, hop);
    if (repeat && isOwed(lease, hop, grounds)) {
      long since = lease.inFlight.repaying ? lease.since() : c.height();
      c.port.send(new LeaseToChannel.PayoutOwed(channel.id(), since));
      if (!isAway(c, channel)) {
        lease.wakeBy(channel.awayFrom(c.resumedAt(), c.margins.window()));
      }
    }
    if (lease.verdict() != null
        && (isAway(c, channel) || channel.status().lone().window() != null)) {
      Placed placed = requireNonNull(lease.proxies.on(hop));
      c.port.send(
          new LeaseToChannel.ProxyDecided(
              channel.id(),
              placed.slot(),
              placed.proxy(),
              shares(lease, channel, placed.proxy()),
              isPressing(c, lease, hop, grounds)));
    }
  }

  /** Whether a hub has its money, and only waits for the neighbour to come back. */
  static boolean canWait(LeaseContext c, LeaseState lease, int hop) {
    return isWithdrawn(c.channelOf(lease, hop), lease, hop) && isAway(c, c.channelOf(lease, hop));
  }

  static boolean isWithdrawn(ChannelFacts channel, LeaseState lease, int hop) {
    Placed placed = lease.proxies.on(hop);
    return placed != null && channel.hasWithdrawnFor(placed.slot());
  }

  /**
   * Whether a hub needs a lone withdrawal, and so a verdict. Interest waits until it is overdue,
   * unless it can join one.
   */
  static boolean isPressing(LeaseContext c, LeaseState lease, int hop, @Nullable Verdict grounds) {
    return grounds != null
        && mayWithdrawAlone(c, lease)
        && isAway(c, c.channelOf(lease, hop))
        && isOwed(lease, hop, grounds)
        && (!isOwedOnlyInterest(lease, hop, grounds) || isOverdue(c, lease, hop, grounds));
  }

  static Amounts shares(LeaseState lease, ChannelFacts channel, Proxy proxy) {
    int hop = lease.hopIn(channel.id());
    Amounts byPath = proxy.pays(lease.terms, hop, requireNonNull(lease.verdict()));
    return Amounts.seenBy(
        channel.status().sideOf(lease.partyAt(hop)), byPath.first(), byPath.second());
  }

  /**
   * Whether to claim a channel in which a proxy or a top-up was signed for, but never came to
   * count. If the proxy in place owes this party anything, the wait for that payout decides.
   */
  static boolean closeForAHalfSignedProxy(
      LeaseContext c, LeaseState lease, int hop, Verdict grounds) {
    ChannelFacts channel = c.channelOf(lease, hop);
    if (c.height() < Math.min(lease.since(), owedSince(lease, grounds)) + c.margins.patience()
        || isOwed(lease, hop, grounds)
        || !channel.mayLockFor(lease.address)) {
      return false;
    }
    countUptime(c, lease);
    long due = caughtUpAt(c, lease, overdueFrom(c, lease, grounds));
    if (c.height() < due) {
      lease.wakeBy(due);
      return false;
    }
    if (mayWithdrawAlone(c, lease)) {
      c.port.send(new LeaseToChannel.PingWanted(channel.id()));
    }
    return (!mayWithdrawAlone(c, lease) || isAwakeOrGoneForGood(c, lease, channel))
        && !isExcused(c, lease, hop, grounds);
  }

  /**
   * A version that locks this party's money is about to count. If the lease has its verdict
   * already, the neighbour owes the payout only from now, and gets as long as after a late verdict.
   */
  static void beforeLock(LeaseContext c, LeaseState lease, int hop) {
    if (lease.verdict() instanceof Verdict verdict
        && (hop == lease.position || lease.proxy(hop) == null)
        && !isOwed(lease, hop, verdict)
        && c.channelOf(lease, hop).isUsable()) {
      lease.owedFrom(c.height());
    }
  }

  /** Whether to claim a hop's channel. */
  static boolean closeTheChannel(LeaseContext c, LeaseState lease, int hop, Verdict grounds) {
    return !mayAwaitTheRation(lease)
        && (!isOwedOnlyInterest(lease, hop, grounds) || refusesOrHasGone(c, lease, hop, grounds))
        && isOverdue(c, lease, hop, grounds)
        && !(mayWithdrawAlone(c, lease) && isSpared(c, lease, hop, grounds))
        && !isExcused(c, lease, hop, grounds);
  }

  private static boolean isExcused(LeaseContext c, LeaseState lease, int hop, Verdict grounds) {
    long since = Math.min(lease.since(), owedSince(lease, grounds));
    boolean excused = c.delays.excusesDebt(c.channelOf(lease, hop).peer(), since);
    if (excused) {
      lease.wakeBy(c.height() + c.margins.repeatWait());
    }
    return excused;
  }

  /**
   * A lone withdrawal that is under way gets time to end, and a hub that has just started gets time
   * for one.
   */
  private static boolean isSpared(LeaseContext c, LeaseState lease, int hop, Verdict grounds) {
    ChannelFacts channel = c.channelOf(lease, hop);
    if (isWithdrawn(channel, lease, hop)) {
      return !isAwakeOrGoneForGood(c, lease, channel);
    }
    boolean trying =
        channel.isWithdrawingFor(requireNonNull(lease.proxies.on(hop)).slot())
            || !c.port.hasStayed(channel.peer(), c.margins.window());
    long from = Math.max(overdueFrom(c, lease, grounds), c.resumedAt() + c.margins.window());
    return trying && c.height() < sparedUntil(from, c.margins);
  }

  private static long sparedUntil(long overdue, Margins margins) {
    return overdue + margins.leastPatience();
  }

  private static boolean isAwakeOrGoneForGood(
      LeaseContext c, LeaseState lease, ChannelFacts channel) {
    return c.port.hasStayed(channel.peer(), c.margins.patience())
        || c.height() >= lease.since() + c.margins.retention();
  }

  private static boolean mayWithdrawAlone(LeaseContext c, LeaseState lease) {
    return lease.isHub() && c.directory.edition().hasLoneWithdrawals();
  }

  private static boolean isAway(LeaseContext c, ChannelFacts channel) {
    return channel.isUsable() && c.height() >= channel.awayFrom(c.resumedAt(), c.margins.window());
  }

  private static boolean isOwed(LeaseState lease, int hop, Verdict grounds) {
    Proxy proxy = lease.proxy(hop);
    return proxy != null && proxy.pays(lease.terms, hop, grounds).of(lease.sideOn(hop)) > 0;
  }

  /** Whether a hand-off leaves a hub nothing in this proxy but interest, or its reserve of that. */
  static boolean isOwedOnlyInterest(LeaseState lease, int hop, @Nullable Verdict grounds) {
    return lease.isHub()
        && grounds instanceof Verdict.HandedOff
        && lease.principalDue(hop, grounds) == 0;
  }

  /**
   * Interest is safe in its proxy, and closing the channel would hand off every other lease in it.
   * So a neighbour that is merely away gets a whole lease length, in which those run out anyway.
   */
  private static boolean refusesOrHasGone(
      LeaseContext c, LeaseState lease, int hop, Verdict grounds) {
    ChannelFacts channel = c.channelOf(lease, hop);
    long stay = c.margins.leastPatience();
    if (c.height() >= overdueFrom(c, lease, grounds) - stay - 2L * c.margins.window()) {
      c.port.send(new LeaseToChannel.PingWanted(channel.id()));
    }
    return c.port.hasStayed(channel.peer(), stay)
        || c.height() >= endOfWait(c, lease, grounds, c.params.lease());
  }

  /** Whether only a rationed claim can bring the verdict: on a torn open, or on a pot. */
  static boolean mayAwaitTheRation(LeaseState lease) {
    return lease.verdict() == null && (lease.heldRank() == 0 || lease.unjudged() != null);
  }

  private static boolean isOverdue(LeaseContext c, LeaseState lease, int hop, Verdict grounds) {
    if (!isOwed(lease, hop, grounds)) {
      return false;
    }
    long from = overdueFrom(c, lease, grounds);
    if (c.height() < from) {
      lease.wakeBy(from);
      countUptime(c, lease);
    }
    return c.height() >= from;
  }

  /** An end that is kept waiting must be able to tell a brief restart from a sleep. */
  static void countUptime(LeaseContext c, LeaseState lease) {
    if (maySleep(c, lease) && c.height() >= lease.since() + c.margins.shortestRun()) {
      c.countUptime();
    }
  }

  private static long overdueFrom(LeaseContext c, LeaseState lease, Verdict grounds) {
    if (lease.verdict() != null) {
      return endOfWait(c, lease, grounds, c.margins.patience());
    }
    long end = Math.max(lease.since(), owedSince(lease, grounds)) + c.margins.patience();
    return mayAwaitTheRation(lease) ? c.outOfTime(end, 0) : caughtUpAt(c, lease, end);
  }

  /**
   * A wait runs from when the verdict could first have come. One that comes later does not start it
   * again, but leaves the neighbour a few windows. An end gives longer, since it may have just
   * woken to weeks of verdicts, in the window of its hub's lone withdrawal.
   */
  private static long endOfWait(LeaseContext c, LeaseState lease, Verdict grounds, long wait) {
    long from = Math.min(lease.since(), owedSince(lease, grounds) + c.margins.window() + 1);
    long least =
        maySleep(c, lease)
            ? afterAnEndsVerdict(lease.since(), c.self.uptime, c.margins)
            : lease.since() + c.margins.leastPatience();
    return caughtUpAt(c, lease, Math.max(from + wait, least));
  }

  /** It is later if the end may have read the verdict only on waking. */
  private static long afterAnEndsVerdict(long readAt, Uptime uptime, Margins margins) {
    boolean wokeToIt = uptime.wokeAt() > 0 && readAt <= uptime.wokeAt() + margins.wakingWait();
    return readAt + Math.max(margins.leastPatience(), wokeToIt ? margins.patience() / 2 : 0);
  }

  /**
   * The latest height at which the waits above are over, if the party runs from now on. The window
   * of grace after a restart comes on top.
   *
   * @param decided the latest height at which the lease's end is known
   */
  static long latestClaim(LeaseState lease, long decided, Uptime uptime, Margins margins) {
    Verdict verdict = Grounds.likelyVerdict(lease, margins.params());
    // Until there is a verdict, any hub may come to be owed only interest by an absent neighbour.
    boolean onlyInterest =
        verdict == null
            ? lease.isHub()
            : Arrays.stream(lease.hops())
                .filter(hop -> lease.proxy(hop) != null)
                .anyMatch(hop -> isOwedOnlyInterest(lease, hop, verdict));
    long wait = Math.max(margins.patience(), onlyInterest ? margins.params().lease() : 0);
    long due = Math.max(decided + Math.max(wait, margins.overloadWait()), uptime.resumedAt());
    // Anyone on the path can bring a closed lease's verdict, just before the wait is over.
    boolean mayComeLate =
        mayAwaitTheRation(lease)
            || (verdict != null && lease.verdict() == null && lease.window() == null);
    long readAt = mayComeLate ? due + margins.window() : Math.max(decided, lease.since());
    due = Math.max(due, readAt + margins.leastPatience());
    if (lease.isHub()) {
      return sparedUntil(due, margins);
    }
    long readOnWaking = Math.min(readAt + margins.window(), uptime.wokeAt() + margins.wakingWait());
    return uptime.afterWaking(
        Math.max(due, afterAnEndsVerdict(readOnWaking, uptime, margins)), margins);
  }

  /**
   * An end's wait may have run out while it slept, when nobody could pay it. So it closes no
   * channel until it has worked off its backlog, and its hub has had time to end a lone withdrawal.
   */
  private static long caughtUpAt(LeaseContext c, LeaseState lease, long end) {
    return Math.max(c.outOfTime(end, 0), maySleep(c, lease) ? c.afterWaking(end) : 0);
  }

  private static boolean maySleep(LeaseContext c, LeaseState lease) {
    return !lease.isHub() && c.directory.edition().hasLoneWithdrawals();
  }

  private static long owedSince(LeaseState lease, Verdict grounds) {
    Status.Pot pot = lease.pot();
    return grounds instanceof Verdict.Voided
        ? lease.terms.armBy()
        : pot != null ? pot.height() : lease.since();
  }
}
