package org.keelrow.protocol.party.channel;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.channel.FundingState.Mode;
import org.keelrow.protocol.party.core.Requests;
import org.keelrow.protocol.party.seam.ChannelWanted;
import org.keelrow.protocol.rules.Refused;

/**
 * Brings business back after a hub's absence. The party that left the hub opens a new channel once
 * the hub has answered for a window, and each side puts in what it had in the old one.
 */
final class Reopening {
  /** Thirty days, with terms of 48 hours. */
  private static final int TERMS_TO_WAIT = 15;

  /** The newest claimed channel with each neighbour, if another may follow from it. */
  private final Map<Integer, ChannelState> lost = new LinkedHashMap<>();

  private long nextRound;

  static boolean isAllowed(ChannelContext c, int peer) {
    return c.policy().rebalancing().reopen()
        && !c.policy().lending().draining()
        && c.policy().lending().capFor(peer) > 0;
  }

  /** Takes note of a channel at a start, and at each of its statuses. */
  void note(ChannelContext c, ChannelState channel) {
    if (!channel.isUsable() && c.isChosen(channel.status())) {
      lost.merge(channel.peer(), channel, (one, other) -> one.id() > other.id() ? one : other);
      nextRound = 0;
    }
  }

  /** Decides how a channel is to be funded, when this party first sees it. */
  void onNew(ChannelContext c, ChannelState channel, Status.Channel status) {
    // One that its opener has already claimed leaves the old one's place to the next.
    ChannelState old = status.isUsable() || c.isChosen(status) ? lost.get(channel.peer()) : null;
    boolean follows = old != null && old.id() < channel.id() && !old.funding.isFinished();
    long refill = old != null && follows ? refillOf(c, old, status) : 0;
    long brought = status.deposited().first();
    // A neighbour that comes back with much less than it had gets no more than it brings.
    boolean inFull =
        old != null
            && (status.first() == c.account || 4 * brought >= stakeIn(old, old.side.other()));
    if (refill > 0 && inFull) {
      channel.funding.refill(Mode.REFILLING, refill, c.height());
    } else if (refill > 0 && c.directory.offer(channel.peer()) != null) {
      channel.funding.refill(Mode.ANSWERED, Math.min(refill, brought), c.height());
    } else if (!c.isChosen(status)) {
      channel.funding.become(Mode.MATCHED, c.height());
    }
    if (old != null && follows) {
      old.funding.finish(c.height());
    }
  }

  void onPolicy() {
    nextRound = 0;
  }

  boolean isDue(ChannelContext c) {
    return !lost.isEmpty() && c.height() >= nextRound;
  }

  void atBlock(ChannelContext c, Presence presence) {
    if (!isDue(c)) {
      return;
    }
    lost.values()
        .removeIf(
            old ->
                old.funding.isFinished()
                    || c.height() > old.claimedAt() + (long) TERMS_TO_WAIT * c.params.lease());
    List<ChannelState> awaited = lost.values().stream().filter(old -> isAwaited(c, old)).toList();
    int window = c.margins.window();
    nextRound = c.height() + (awaited.isEmpty() ? 2L * window : Math.max(1, window / 4));
    for (ChannelState old : awaited) {
      // Each may have left the other, and one channel is enough.
      if (presence.hasStayed(c, old.peer(), c.account < old.peer() ? window : 2L * window)
          && c.lastHeard.getOrDefault(old.peer(), 0L) > old.claimedAt() + window) {
        open(c, old);
      }
      SilentHubs.ping(c, old);
    }
  }

  long depositsWanted(ChannelContext c) {
    return lost.values().stream()
        .filter(old -> !old.funding.isFinished() && isAwaited(c, old))
        .mapToLong(old -> stakeFor(c, old))
        .sum();
  }

  private static boolean isAwaited(ChannelContext c, ChannelState old) {
    Policy.Marks marks = c.marksOf(old.peer());
    return old.status().closed()
        && (marks == null ? old.funding.is(Mode.LEFT) : marks.high() > 0)
        && isAllowed(c, old.peer())
        && c.directory.offer(old.peer()) != null
        && !c.directory.neighbours(c.account).containsKey(old.peer());
  }

  private static void open(ChannelContext c, ChannelState old) {
    long price = c.directory.priceOf(new Item.OpenChannel(old.peer(), 0, 0), c.params);
    long deposit = Math.min(stakeFor(c, old), c.port.spareFunds() - price);
    if (deposit > 0) {
      try {
        c.port.send(new ChannelWanted(old.peer(), requestId(old), deposit));
      } catch (Refused underWay) {
        // The next round tries again, unless there is a channel by then.
      }
    }
  }

  private static long requestId(ChannelState old) {
    return Requests.idOf("reopen", out -> out.count(old.id()));
  }

  private static long refillOf(ChannelContext c, ChannelState old, Status.Channel next) {
    if (next.first() == c.account) {
      // One that the owner opened has what the owner chose.
      boolean reopened =
          c.self.ledgerRequests().stream().anyMatch(request -> request.id() == requestId(old));
      return reopened ? stakeFor(c, old) : 0;
    }
    boolean wanted =
        old.funding.is(Mode.LEFT)
            || (c.directory.offer(c.account) != null
                && !old.funding.is(Mode.CLOSED_BY_OWNER)
                && !old.funding.isANewcomers());
    return wanted && isAllowed(c, old.peer()) ? stakeFor(c, old) : 0;
  }

  /** What this party's policy would have in a channel that replaces this one. */
  private static long stakeFor(ChannelContext c, ChannelState old) {
    return FundingFacts.termsFor(c, old.peer()).inPlaceOf(stakeIn(old, old.side));
  }

  /** A side that has taken out its winnings has more there than its net deposit says. */
  private static long stakeIn(ChannelState old, Side side) {
    Status.Channel status = old.status();
    long free = old.counted.version().free(status.deposited(), status.withdrawn()).of(side);
    return Math.clamp(
        Math.max(FundingFacts.net(old, side), free),
        0,
        Math.min(status.deposited().of(side), In.MAX_CENTS));
  }
}
