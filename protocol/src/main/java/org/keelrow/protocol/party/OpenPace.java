package org.keelrow.protocol.party;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.keelrow.protocol.crypto.Hash;

/**
 * Keeps the opens of one node's parties from piling up at a slow hub, where each would be sent
 * several times and could miss its arm-by. There is no limit until a hub is late. From then until
 * none waits, the opens under way through it follow how many it answered in the last block.
 */
public final class OpenPace {
  /** These may be under way even if none was answered, so that a hub's return is noticed. */
  static final int FEWEST = 32;

  /** The age in blocks at which an open is late. It is first repeated a block after that. */
  static final int LATE = 2;

  /** At this age it gives up its place, since what holds it may be another party on its path. */
  static final int STUCK = 8;

  private static final class Lane {
    int underWay;
    int answered;

    /** Whether an open began and was answered in this block, which shows that it has no queue. */
    boolean prompt;

    int limit = Integer.MAX_VALUE;
  }

  /** The height is when it began or, while it waits, when it last asked. */
  private record Open(List<Integer> hubs, long height) {}

  private final Map<Integer, Lane> lanes = new HashMap<>();
  private final Map<Hash, Open> begun = new HashMap<>();

  /** Oldest first. One that stops asking has ended, and is forgotten. */
  private final Map<Hash, Open> waiting = new LinkedHashMap<>();

  /** The hubs that are full, and for which some open waits. */
  private final Set<Integer> awaited = new HashSet<>();

  private long height;

  /** If not, the open keeps its place in the line, and should ask again at each block. */
  public synchronized boolean tryBegin(Hash contract, List<Integer> hubs, long now) {
    moveTo(now);
    if (!begun.containsKey(contract) && (waiting.containsKey(contract) || !admit(contract, hubs))) {
      waiting.put(contract, new Open(hubs, height));
    }
    return begun.containsKey(contract);
  }

  /** The contract's lease is armed, or never will be. */
  public synchronized void answered(Hash contract, long now) {
    moveTo(now);
    waiting.remove(contract);
    Open open = begun.remove(contract);
    if (open == null) {
      return;
    }
    for (int hub : open.hubs) {
      Lane lane = lane(hub);
      lane.underWay--;
      lane.answered++;
      lane.prompt |= open.height == height;
    }
  }

  private boolean admit(Hash contract, List<Integer> hubs) {
    List<Integer> full = hubs.stream().filter(this::isFull).toList();
    awaited.addAll(full);
    if (full.isEmpty()) {
      begun.put(contract, new Open(hubs, height));
      hubs.forEach(hub -> lane(hub).underWay++);
    }
    return full.isEmpty();
  }

  /** A place that comes free within a block is kept for those that wait. */
  private boolean isFull(int hub) {
    return awaited.contains(hub) || lane(hub).underWay >= lane(hub).limit;
  }

  private void moveTo(long now) {
    if (now <= height) {
      return;
    }
    height = now;
    begun.values().removeIf(open -> now - open.height >= STUCK);
    waiting.values().removeIf(open -> now - open.height >= STUCK);
    lanes.values().forEach(lane -> lane.underWay = 0);
    Set<Integer> late = new HashSet<>();
    for (Open open : begun.values()) {
      open.hubs.forEach(hub -> lane(hub).underWay++);
      if (now - open.height >= LATE) {
        open.hubs.stream().filter(hub -> !lane(hub).prompt).forEach(late::add);
      }
    }
    lanes.forEach(
        (hub, lane) -> {
          int earned = FEWEST + lane.answered * (late.contains(hub) ? 1 : 2);
          lane.limit = late.contains(hub) || awaited.contains(hub) ? earned : Integer.MAX_VALUE;
          lane.answered = 0;
          lane.prompt = false;
        });
    awaited.clear();
    waiting.entrySet().removeIf(open -> admit(open.getKey(), open.getValue().hubs));
  }

  private Lane lane(int hub) {
    return lanes.computeIfAbsent(hub, _ -> new Lane());
  }
}
