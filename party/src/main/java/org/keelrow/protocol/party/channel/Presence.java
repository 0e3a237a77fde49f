package org.keelrow.protocol.party.channel;

import java.util.HashMap;
import java.util.Map;

/** Since when each neighbour has been heard from with no long gap. */
final class Presence {
  private final Map<Integer, Long> since = new HashMap<>();

  void onHeard(ChannelContext c, int neighbour) {
    if (!isHere(c, neighbour)) {
      since.put(neighbour, c.height());
    }
    c.lastHeard.put(neighbour, c.height());
  }

  boolean hasStayed(ChannelContext c, int neighbour, long blocks) {
    return isHere(c, neighbour)
        && c.lastHeard.getOrDefault(neighbour, 0L) - since.getOrDefault(neighbour, c.height())
            >= blocks;
  }

  private static boolean isHere(ChannelContext c, int neighbour) {
    return c.lastHeard.getOrDefault(neighbour, Long.MIN_VALUE)
        >= c.height() - 2L * c.margins.window();
  }
}
