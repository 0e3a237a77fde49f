package org.keelrow.node.api;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;

/**
 * A limited number of things, each with a holder. A newcomer is never turned away: the oldest thing
 * of the holder with the most must go instead, so no holder can shut out the others.
 */
final class Crowd<H, T> {
  private final int most;
  private final Map<H, SequencedSet<T>> byHolder = new LinkedHashMap<>();
  private final Map<T, H> holders = new HashMap<>();

  Crowd(int most) {
    this.most = most;
  }

  /** Returns the thing that must go, if there are now too many. It is no longer counted. */
  synchronized Optional<T> add(H holder, T thing) {
    holders.put(thing, holder);
    byHolder.computeIfAbsent(holder, _ -> new LinkedHashSet<>()).add(thing);
    if (holders.size() <= most) {
      return Optional.empty();
    }
    T oldest =
        Collections.max(byHolder.values(), Comparator.comparingInt(SequencedSet::size)).getFirst();
    remove(oldest);
    return Optional.of(oldest);
  }

  /** Returns whether it was counted. */
  synchronized boolean remove(T thing) {
    H holder = holders.remove(thing);
    if (holder != null) {
      byHolder.computeIfPresent(
          holder, (_, its) -> its.remove(thing) && its.isEmpty() ? null : its);
    }
    return holder != null;
  }
}
