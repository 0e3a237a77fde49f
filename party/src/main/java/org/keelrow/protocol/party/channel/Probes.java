package org.keelrow.protocol.party.channel;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Finds out whether neighbours are there, for leases that are about to be handed off. One is silent
 * only once several pings in a row have gone unanswered.
 */
final class Probes {
  private static final class Probe {
    final ChannelState channel;
    final long silentFrom;
    long wantedAt;

    Probe(ChannelState channel, long silentFrom) {
      this.channel = channel;
      this.silentFrom = silentFrom;
    }
  }

  private final Map<Integer, Probe> byNeighbour = new LinkedHashMap<>();

  long silentFrom(ChannelContext c, int neighbour, long since) {
    if (c.lastHeard.getOrDefault(neighbour, Long.MIN_VALUE) >= since) {
      return Long.MAX_VALUE;
    }
    Probe probe = byNeighbour.get(neighbour);
    return probe == null ? c.height() + c.margins.pingWait() : probe.silentFrom;
  }

  void want(ChannelContext c, ChannelState channel) {
    Probe fresh = new Probe(channel, c.height() + c.margins.pingWait());
    byNeighbour.computeIfAbsent(channel.peer(), _ -> fresh).wantedAt = c.height();
    SilentHubs.ping(c, channel);
  }

  void onHeard(int neighbour) {
    byNeighbour.remove(neighbour);
  }

  boolean isEmpty() {
    return byNeighbour.isEmpty();
  }

  /** A silence is known only for as long as the pings go on. */
  void atBlock(ChannelContext c) {
    byNeighbour.values().removeIf(probe -> c.height() > probe.wantedAt + c.margins.window() / 2);
    byNeighbour.values().forEach(probe -> SilentHubs.ping(c, probe.channel));
  }
}
