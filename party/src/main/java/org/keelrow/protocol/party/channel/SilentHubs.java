package org.keelrow.protocol.party.channel;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.keelrow.protocol.message.ChannelMessage;

/**
 * A hub claims its channel with a hub that has stayed silent for as long as its policy allows.
 *
 * <p>Silence is counted in rounds of pings, and not in blocks, so time in which this party was
 * down, paused or without a fresh view counts for one round at most. The wait starts again whenever
 * most other neighbours are silent too, since then the fault may well be in its own network.
 */
final class SilentHubs {
  private static final int LEAST_ROUNDS = 6;

  /** With fewer hubs than this for neighbours, traders make up the number that it listens to. */
  private static final int LEAST_WITNESSES = 8;

  /** One that is idle but well is pinged after a quiet round, and is heard in the next. */
  private static final int MOST_ROUNDS_WHEN_WELL = 1;

  private Map<Integer, Long> quietRounds = Map.of();
  private long roundsInTouch;
  private long lastRound;
  private long roundBefore;
  private long gap;

  boolean isDue(ChannelContext c) {
    return c.policy().lending().silentHubBlocks() > 0
        && c.height() >= lastRound + gapFor(c)
        && !c.port.channelsBetweenHubs().isEmpty();
  }

  void atBlock(ChannelContext c) {
    if (!isDue(c)) {
      return;
    }
    // Rounds of another length, or before a time with none, say nothing about the present wait.
    if (gap != gapFor(c) || c.height() > lastRound + LEAST_ROUNDS * gap) {
      gap = gapFor(c);
      roundsInTouch = 0;
    }
    Map<Integer, List<ChannelState>> hubs = neighbours(c, true);
    Map<Integer, Long> quiet = new HashMap<>();
    hubs.forEach(
        (peer, channels) ->
            quiet.put(
                peer,
                listenTo(c, channels.getFirst()) ? 0 : quietRounds.getOrDefault(peer, 0L) + 1));
    long wellHubs =
        quiet.values().stream().filter(rounds -> rounds <= MOST_ROUNDS_WHEN_WELL).count();
    List<ChannelState> traders =
        hubs.isEmpty() ? List.of() : witnesses(c, LEAST_WITNESSES - hubs.size());
    traders.forEach(trader -> listenTo(c, trader));
    long wellTraders = traders.stream().filter(trader -> isAwake(c, trader)).count();
    boolean inTouch =
        isHalf(wellHubs, hubs.size())
            || isHalf(wellHubs + wellTraders, hubs.size() + traders.size());
    roundsInTouch = inTouch ? roundsInTouch + 1 : 0;
    quietRounds = quiet;
    roundBefore = lastRound;
    lastRound = c.height();
    hubs.forEach(
        (peer, channels) -> {
          // It counts from the first ping that went unanswered. Until then the peer may be idle.
          long blocks = gap * (Math.min(roundsInTouch, quiet.getOrDefault(peer, 0L)) - 1);
          if (blocks >= waitFor(c)) {
            String reason = "the neighbour was silent for " + blocks + " blocks";
            channels.forEach(channel -> ChannelClaims.leave(c, channel, reason));
          }
        });
  }

  static void ping(ChannelContext c, ChannelState channel) {
    long last = channel.inFlight.pingedAt;
    if (last < c.height() && !c.delays.servesPing(channel.peer(), last)) {
      channel.inFlight.pingedAt = c.height();
      c.outbox.send(channel.peer(), new ChannelMessage.Ping(channel.id(), true));
    }
  }

  /** Says whether it was heard in the last round, and pings it if not. */
  private boolean listenTo(ChannelContext c, ChannelState channel) {
    boolean heard = c.lastHeard.getOrDefault(channel.peer(), -1L) >= lastRound;
    if (!heard) {
      ping(c, channel);
    }
    return heard;
  }

  /** Traders may sleep for weeks, so those that answer are kept, and the others take turns. */
  private List<ChannelState> witnesses(ChannelContext c, int wanted) {
    return neighbours(c, false).values().stream()
        .map(List::getFirst)
        .sorted(
            Comparator.comparingLong(trader -> isAwake(c, trader) ? -1 : trader.inFlight.pingedAt))
        .limit(Math.max(0, wanted))
        .toList();
  }

  private boolean isAwake(ChannelContext c, ChannelState trader) {
    return c.lastHeard.getOrDefault(trader.peer(), -1L) >= roundBefore;
  }

  private static boolean isHalf(long well, int all) {
    return well > 0 && 2 * well >= all;
  }

  /**
   * The hubs, or else the traders, with their usable channels that carry a lease. Its place in the
   * leases makes a party a hub, since an offer can be withdrawn while they run.
   */
  private static Map<Integer, List<ChannelState>> neighbours(ChannelContext c, boolean hubs) {
    return c.channels.inMemory().stream()
        .filter(channel -> channel.isUsable() && channel.proxies() > 0)
        .filter(channel -> c.port.channelsBetweenHubs().contains(channel.id()) == hubs)
        .collect(
            Collectors.groupingBy(
                ChannelState::peer, LinkedHashMap::new, Collectors.toCollection(ArrayList::new)));
  }

  private static long waitFor(ChannelContext c) {
    return Math.max(LEAST_ROUNDS, c.policy().lending().silentHubBlocks());
  }

  private static long gapFor(ChannelContext c) {
    return waitFor(c) / LEAST_ROUNDS;
  }
}
