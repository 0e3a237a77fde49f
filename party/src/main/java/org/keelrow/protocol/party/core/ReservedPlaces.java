package org.keelrow.protocol.party.core;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * The place that each contract has for protective work when a shared limit is used up. Nothing that
 * is done on other contracts can take it. Its tries are rationed, since a cheat can claim it too.
 * Not saved.
 */
public final class ReservedPlaces {
  /** So many tries can follow each other at once, as those of one move do. */
  public static final int AT_ONCE = 4;

  /** A try holds a stake for about a window, so tries that fail hold it a tenth of the time. */
  public static final int WINDOWS_APART = 10;

  /** By place, the height from which all its tries are free again. */
  private final Long2LongMap restedAt = new Long2LongOpenHashMap(0);

  private int sweepAt;

  /** Takes one of a place's tries, of which one comes back in so many blocks, if it has any. */
  public boolean take(long place, long height, long blocks, int atOnce) {
    if (restedAt.size() > sweepAt) {
      restedAt.values().removeIf((long at) -> at <= height);
      sweepAt = 2 * restedAt.size();
    }
    long rested = Math.max(height, restedAt.get(place)) + blocks;
    boolean free = rested <= height + atOnce * blocks;
    if (free) {
      restedAt.put(place, rested);
    }
    return free;
  }

  /** A try has come to something. */
  public void giveBack(long place, long blocks) {
    restedAt.computeIfPresent(place, (_, at) -> at - blocks);
  }
}
