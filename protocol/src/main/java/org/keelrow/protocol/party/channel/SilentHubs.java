package org.keelrow.protocol.party.channel;

import java.util.ArrayList;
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
    Map<Integer, List<ChannelState>> heeded = new LinkedHashMap<>(hubs);
    if (!hubs.isEmpty() && hubs.size() < LEAST_WITNESSES) {
      neighbours(c, false).entrySet().stream()
          .limit(LEAST_WITNESSES - hubs.size())
          .forEach(trader -> heeded.put(trader.getKey(), trader.getValue()));
    }
    Map<Integer, Long> quiet = new HashMap<>();
    heeded.forEach(
        (peer, channels) -> {
          boolean heard = c.lastHeard.getOrDefault(peer, -1L) >= lastRound;
          quiet.put(peer, heard ? 0 : quietRounds.getOrDefault(peer, 0L) + 1);
          if (!heard) {
            ping(c, channels.getFirst());
          }
        });
    quietRounds = quiet;
    lastRound = c.height();
    long well = quiet.values().stream().filter(rounds -> rounds <= MOST_ROUNDS_WHEN_WELL).count();
    roundsInTouch = well > 0 && 2 * well >= quiet.size() ? roundsInTouch + 1 : 0;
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
    if (channel.inFlight.pingedAt < c.height()) {
      channel.inFlight.pingedAt = c.height();
      c.outbox.send(channel.peer(), new ChannelMessage.Ping(channel.id(), true));
    }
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
