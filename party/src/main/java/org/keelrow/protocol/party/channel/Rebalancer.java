package org.keelrow.protocol.party.channel;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.channel.FundingState.Mode;
import org.keelrow.protocol.party.core.PartyState;
import org.keelrow.protocol.party.core.Requests;
import org.keelrow.protocol.party.seam.DepositWanted;

/** Moves money between the ledger account and open channels, towards each {@link ChannelTarget}. */
final class Rebalancer {
  /** The owner's own requests to the ledger keep the other half of the places. */
  private static final int MOST_UNDER_WAY = 128;

  /** What a channel lacks of its target, or if negative has too much. */
  private record Need(ChannelState channel, long cents, long target, boolean matched) {
    /** The owner's channels, then those in use, then the emptiest for its size. */
    static final Comparator<Need> NEEDIEST_FIRST =
        Comparator.comparing(Need::matched)
            .thenComparing(need -> need.channel.proxies() == 0)
            .thenComparingDouble(need -> -need.cents / (double) need.target)
            .thenComparingInt(need -> need.channel.id());
  }

  /** Those that wanted a deposit when they were last looked at. */
  private final Set<ChannelState> low = new LinkedHashSet<>();

  /**
   * Matched channels with money of this party's. No status says that a neighbour has become a hub.
   */
  private final Set<ChannelState> funded = new LinkedHashSet<>();

  private long nextSweep;

  /** Whether a matched channel was looked at while this party had no offer. */
  private boolean awaitsOffer;

  /** Whether a change to its balances may call for a deposit or withdrawal. */
  static boolean watches(ChannelContext c, ChannelState channel) {
    return c.policy().rebalancing().high() > 0
        || channel.funding.is(Mode.MATCHED)
        || c.marksOf(channel.peer()) != null;
  }

  static boolean isMatched(ChannelContext c, ChannelState channel) {
    return channel.funding.is(Mode.MATCHED) && c.marksOf(channel.peer()) == null;
  }

  static long depositsWanted(ChannelContext c) {
    return c.channels.inMemory().stream()
        .filter(channel -> !isMatched(c, channel) || c.lastHeard.containsKey(channel.peer()))
        .mapToLong(channel -> Math.max(0, needOf(c, channel).cents))
        .sum();
  }

  static long requestId(ChannelState channel) {
    return Requests.idOf("rebalance", out -> out.count(channel.id()));
  }

  boolean isWaiting(ChannelContext c) {
    return !low.isEmpty() || !funded.isEmpty() || (awaitsOffer && hasAnOffer(c));
  }

  /** A channel hears of a pot before its lease says where the hub's part of that comes back. */
  static void onStatus(ChannelContext c, ChannelState channel, Status.Channel before) {
    long drawn = paidOutOf(channel.status()) - paidOutOf(before);
    if (drawn > 0 && !channel.status().closed()) {
      channel.inFlight.drawnLately = drawnLately(c, channel) + drawn;
      channel.inFlight.drawnAt = c.height();
    }
  }

  private static long paidOutOf(Status.Channel status) {
    return status.deposited().total() - status.withdrawn().total() - status.holds();
  }

  private static long drawnLately(ChannelContext c, ChannelState channel) {
    return c.height() < channel.inFlight.drawnAt + c.margins.window()
        ? Math.min(
            channel.inFlight.drawnLately, channel.counted.version().locked().of(channel.side))
        : 0;
  }

  /** Withdraws at once. A deposit waits for {@link #atBlock}, where the channels compete. */
  void review(ChannelContext c, ChannelState channel) {
    if (channel.funding.isANewcomers() && c.marksOf(channel.peer()) instanceof Policy.Marks marks) {
      // What marks put in is the owner's, also once they are dropped.
      channel.funding.become(marks.high() > 0 ? Mode.BY_OWNER : Mode.UNMATCHED, c.height());
    }
    if (isMatched(c, channel) && deposited(channel) > 0) {
      funded.add(channel);
    }
    if (channel.funding.is(Mode.MATCHED) && channel.proxies() > 0) {
      channel.funding.usedAt(c.height());
    }
    if (channel.side == Side.FIRST
        && channel.status().deposited().second() == 0
        && channel.isUsable()
        && channel.inFlight.pingedAt == 0
        && c.directory.offer(channel.peer()) != null) {
      SilentHubs.ping(c, channel); // The hub may be waiting to hear this party before it matches.
    }
    awaitsOffer |= isMatched(c, channel) && !hasAnOffer(c);
    long cents = needOf(c, channel).cents;
    if (cents > 0) {
      low.add(channel);
    } else if (cents < 0) {
      withdraw(c, channel, -cents);
    }
  }

  /**
   * A channel has room for one withdrawal. So after one of its own that was never signed, the
   * policy leaves as long for the owner's, or for a hub's lone withdrawal.
   */
  void onExpired(ChannelContext c, ChannelState channel) {
    if (channel.withdrawals.request() == requestId(channel)) {
      channel.inFlight.policyYieldsUntil = c.margins.expiry(c.height());
    }
  }

  void atBlock(ChannelContext c) {
    if (awaitsOffer && hasAnOffer(c)) {
      c.channels.inMemory().stream().filter(channel -> isMatched(c, channel)).forEach(c.busy::add);
    }
    awaitsOffer = !hasAnOffer(c) && (awaitsOffer || !low.isEmpty());
    if (!funded.isEmpty() && c.height() >= nextSweep) {
      nextSweep = c.height() + c.margins.window();
      funded.removeIf(channel -> !channel.isUsable() || !isMatched(c, channel));
      funded.stream()
          .filter(channel -> c.directory.offer(channel.peer()) != null)
          .forEach(c.busy::add);
    }
    if (low.isEmpty()) {
      return;
    }
    low.removeIf(channel -> needOf(c, channel).cents <= 0);
    Map<Integer, Long> underWay = depositsUnderWay(c);
    List<Need> needs =
        low.stream()
            .filter(channel -> !underWay.containsKey(channel.id()))
            .map(channel -> needOf(c, channel))
            .sorted(Need.NEEDIEST_FIRST)
            .toList();
    for (Need need : needs) {
      if (!need.matched && !deposit(c, need.channel, requestId(need.channel), need.cents)) {
        return;
      }
    }
    List<Need> matches = new ArrayList<>();
    for (Need need : needs) {
      ChannelState channel = need.channel;
      if (need.matched && c.lastHeard.containsKey(channel.peer())) {
        matches.add(need);
      } else if (need.matched
          && c.height() > 2 * channel.inFlight.pingedAt - channel.funding.since()) {
        // A newcomer with no node could not trade, or sign a withdrawal. Each wait is twice the
        // last.
        SilentHubs.ping(c, channel);
      }
    }
    if (!matches.isEmpty()) {
      match(c, matches, underWay);
    }
  }

  /** Gives out the policy's share. Channels that nobody uses make way for the others. */
  private static void match(ChannelContext c, List<Need> needs, Map<Integer, Long> underWay) {
    List<ChannelState> all =
        c.channels.inMemory().stream()
            .filter(channel -> isMatched(c, channel) || channel.funding.is(Mode.MATCH_FINISHED))
            .filter(channel -> !channel.status().closed() || channel.proxies() > 0)
            .toList();
    long tied = 0;
    for (ChannelState channel : all) {
      tied += FundingFacts.moneyIn(c, channel).own() + drawnLately(c, channel);
      tied += Math.max(0, underWay.getOrDefault(channel.id(), 0L) - deposited(channel));
    }
    double share = c.policy().rebalancing().matchSharePpm() / (double) Policy.Rebalancing.WHOLE_PPM;
    long left = (long) (share * (Math.max(0, c.port.spareFunds()) + tied)) - tied;
    long lacking =
        needs.stream().filter(need -> !isUnused(c, need.channel)).mapToLong(Need::cents).sum();
    if (lacking > 0 && lacking > left) {
      reclaim(c, all, lacking - left);
    }
    for (Need need :
        needs.stream().sorted(Comparator.comparing(one -> isUnused(c, one.channel))).toList()) {
      long cents = Math.min(need.cents, left);
      if (cents < FundingFacts.leastMatch(c)
          || !deposit(c, need.channel, requestId(need.channel), cents)) {
        return;
      }
      left -= cents;
    }
  }

  private static void reclaim(ChannelContext c, List<ChannelState> matched, long cents) {
    long wanted = cents - matched.stream().mapToLong(ChannelState::withdrawing).sum();
    List<ChannelState> unused =
        matched.stream()
            .filter(channel -> isUnused(c, channel) && FundingFacts.isAtRest(channel))
            .sorted(Comparator.comparingLong(channel -> channel.funding.since()))
            .toList();
    for (ChannelState channel : unused) {
      long free = channel.leastFree(channel.side);
      if (wanted > 0 && free > 0) {
        withdraw(c, channel, free);
        wanted -= free;
      }
    }
  }

  private static Need needOf(ChannelContext c, ChannelState channel) {
    ChannelTarget target = FundingFacts.targetOf(c, channel);
    return new Need(channel, target.lacks(), target.cents(), isMatched(c, channel));
  }

  private static boolean hasAnOffer(ChannelContext c) {
    return c.directory.offer(c.account) != null;
  }

  private static boolean isUnused(ChannelContext c, ChannelState channel) {
    return channel.proxies() == 0 && c.height() >= channel.funding.since() + c.params.lease();
  }

  /** Says whether the account could make any. */
  static boolean deposit(ChannelContext c, ChannelState channel, long id, long cents) {
    boolean can = c.self.ledgerRequests().size() < MOST_UNDER_WAY && c.port.spareFunds() > 0;
    if (can) {
      c.port.send(new DepositWanted(channel, id, cents));
    }
    return can;
  }

  private static void withdraw(ChannelContext c, ChannelState channel, long cents) {
    if (c.height() >= channel.inFlight.policyYieldsUntil
        && ChannelFunds.canPay(c, c.params.fee())) {
      ChannelFunds.withdraw(c, channel, requestId(channel), cents);
    }
  }

  /** By channel, what this party's deposits will have come to. */
  private static Map<Integer, Long> depositsUnderWay(ChannelContext c) {
    Map<Integer, Long> totals = new HashMap<>();
    for (PartyState.LedgerRequest request : c.self.ledgerRequests()) {
      if (request.items().getLast() instanceof Item.Deposit deposit) {
        totals.put(deposit.channel(), deposit.total());
      }
    }
    return totals;
  }

  private static long deposited(ChannelState channel) {
    return channel.status().deposited().of(channel.side);
  }
}
