package org.keelrow.protocol.party;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.doc.LeaseTerms;

/** Finds the hubs between two parties. Any thread may use it. */
public final class Paths {
  private record Partial(long ratePpm, List<Integer> hubs) {}

  private Paths() {}

  /** The hubs of the cheapest path that seems able to carry the total, or an empty list. */
  public static List<Integer> cheapest(
      Directory directory, int from, int to, long total, long maxRatePpm, IntPredicate avoid) {
    return cheapest(directory, from, to, total, maxRatePpm, avoid, _ -> true);
  }

  /**
   * The same for a party that knows which first hubs it has room with. Of other channels the ledger
   * shows only what they hold, so a hub may still refuse.
   */
  static List<Integer> cheapest(
      Directory directory,
      int from,
      int to,
      long total,
      long maxRatePpm,
      IntPredicate avoid,
      IntPredicate mayBeFirst) {
    PriorityQueue<Partial> queue =
        new PriorityQueue<>(
            Comparator.comparingLong(Partial::ratePpm).thenComparingInt(p -> p.hubs.size()));
    queue.add(new Partial(0, List.of()));
    // A hub's price is the same from any side, so the first path to reach it is the cheapest. A
    // later one counts only if it is shorter, since it may then go on where the first could not.
    Map<Integer, Integer> fewestHubs = new HashMap<>(Map.of(from, 0, to, 0));
    while (!queue.isEmpty()) {
      Partial partial = queue.remove();
      int last = partial.hubs.isEmpty() ? from : partial.hubs.getLast();
      if (last != from && holds(directory, directory.neighbours(to).get(last), total)) {
        return partial.hubs;
      }
      if (partial.hubs.size() == LeaseTerms.MAX_HUBS) {
        continue;
      }
      for (Map.Entry<Integer, Integer> link : directory.hubNeighbours(last).entrySet()) {
        int hub = link.getKey();
        int length = partial.hubs.size() + 1;
        Profile.Offer offer =
            length < fewestHubs.getOrDefault(hub, Integer.MAX_VALUE) ? directory.offer(hub) : null;
        if (offer != null
            && offer.lends(total)
            && offer.ratePpm() <= maxRatePpm
            && !avoid.test(hub)
            && (last != from || mayBeFirst.test(hub))
            && holds(directory, link.getValue(), total)) {
          fewestHubs.put(hub, length);
          List<Integer> hubs = new ArrayList<>(partial.hubs);
          hubs.add(hub);
          queue.add(new Partial(partial.ratePpm + offer.ratePpm(), hubs));
        }
      }
    }
    return List.of();
  }

  private static boolean holds(Directory directory, @Nullable Integer channel, long total) {
    Status.Channel status = channel == null ? null : directory.channel(channel);
    return status != null && status.holds() >= total;
  }
}
