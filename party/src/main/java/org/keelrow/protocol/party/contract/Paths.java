package org.keelrow.protocol.party.contract;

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
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.Side;

/**
 * Finds the hubs between two parties. Any thread may use it.
 *
 * <p>Anyone can publish a price and open channels, so price decides last. First come the paths on
 * which each party has itself deposited what it must lock: no stranger can do that for an honest
 * one. Others may still work, since the ledger does not show what has moved within a channel.
 */
public final class Paths {
  private static final int ANYONE = -1;

  /** How much speaks against going from one party on to a hub. */
  interface Doubts {
    /** It is least from a party that does not exist. */
    int about(int from, int hub);

    /** Whether deposits still tell which paths to try first. */
    default boolean trustDeposits() {
      return true;
    }
  }

  private record Cost(int unfundedHops, int doubts, long ratePpm) implements Comparable<Cost> {
    private static final Cost NONE = new Cost(0, 0, 0);
    private static final Comparator<Cost> ORDER =
        Comparator.comparingInt(Cost::unfundedHops)
            .thenComparingInt(Cost::doubts)
            .thenComparingLong(Cost::ratePpm);

    Cost plus(boolean funded, int moreDoubts, long moreRate) {
      return new Cost(unfundedHops + (funded ? 0 : 1), doubts + moreDoubts, ratePpm + moreRate);
    }

    Cost plus(Cost more) {
      return new Cost(
          unfundedHops + more.unfundedHops, doubts + more.doubts, ratePpm + more.ratePpm);
    }

    @Override
    public int compareTo(Cost other) {
      return ORDER.compare(this, other);
    }
  }

  /**
   * A whole path's cost includes its last hop, to the other end.
   *
   * @param atLeast no whole path that begins so costs less
   */
  private record Partial(Cost cost, Cost atLeast, List<Integer> hubs, boolean whole) {}

  private Paths() {}

  /**
   * The hubs of the cheapest path that seems able to carry the stakes, or an empty list. It has a
   * doubted hub only if it must.
   */
  public static List<Integer> cheapest(
      Directory directory,
      int from,
      int to,
      Amounts stakes,
      long maxRatePpm,
      IntPredicate avoid,
      IntPredicate doubted) {
    return cheapestVia(_ -> true, directory, from, to, stakes, maxRatePpm, avoid, doubted);
  }

  /** The same, among the paths that begin with certain hubs. */
  public static List<Integer> cheapestVia(
      IntPredicate mayBeFirst,
      Directory directory,
      int from,
      int to,
      Amounts stakes,
      long maxRatePpm,
      IntPredicate avoid,
      IntPredicate doubted) {
    return cheapest(
        directory,
        from,
        to,
        stakes,
        maxRatePpm,
        Long.MAX_VALUE,
        avoid,
        mayBeFirst,
        (_, hub) -> doubted.test(hub) ? 1 : 0);
  }

  /**
   * The same for a party that knows which first hubs it has room with, and what has failed. It is
   * an A* search, since most hubs may be joined, and after an exit thousands look for a path at
   * once.
   *
   * @param mostPpm what the hubs may charge together
   */
  static List<Integer> cheapest(
      Directory directory,
      int from,
      int to,
      Amounts stakes,
      long maxRatePpm,
      long mostPpm,
      IntPredicate avoid,
      IntPredicate mayBeFirst,
      Doubts doubts) {
    Map<Integer, Boolean> known = new HashMap<>();
    IntPredicate isUsable =
        hub ->
            known.computeIfAbsent(
                hub,
                _ ->
                    hub != from
                        && hub != to
                        && lends(directory.offer(hub), stakes, maxRatePpm)
                        && !avoid.test(hub));
    Map<Integer, Cost> lastHops = new HashMap<>();
    Cost leastToGo = null;
    long lowestLastRate = Long.MAX_VALUE;
    for (Map.Entry<Integer, Integer> link : directory.hubNeighbours(to).entrySet()) {
      int hub = link.getKey();
      if (holding(directory, link.getValue(), stakes) instanceof Status.Channel home
          && directory.offer(hub) instanceof Profile.Offer offer
          && isUsable.test(hub)) {
        Cost hop = Cost.NONE.plus(!doubts.trustDeposits() || isFunded(home, hub, stakes), 0, 0);
        lastHops.put(hub, hop);
        lowestLastRate = Math.min(lowestLastRate, offer.ratePpm());
        Cost via = hop.plus(true, doubts.about(ANYONE, hub), offer.ratePpm());
        leastToGo = leastToGo == null || via.compareTo(leastToGo) < 0 ? via : leastToGo;
      }
    }
    if (leastToGo == null) {
      return List.of();
    }
    PriorityQueue<Partial> queue =
        new PriorityQueue<>(
            Comparator.comparing(Partial::atLeast)
                .thenComparingInt(p -> p.hubs.size())
                .thenComparing(p -> !p.whole));
    queue.add(new Partial(Cost.NONE, leastToGo, List.of(), false));
    Map<Integer, List<Partial>> reached = new HashMap<>();
    while (!queue.isEmpty()) {
      Partial partial = queue.remove();
      if (partial.whole) {
        return partial.hubs;
      } else if (partial.hubs.size() == LeaseTerms.MAX_HUBS) {
        continue;
      }
      int last = partial.hubs.isEmpty() ? from : partial.hubs.getLast();
      for (Map.Entry<Integer, Integer> link : directory.hubNeighbours(last).entrySet()) {
        int hub = link.getKey();
        if (isUsable.test(hub)
            && directory.offer(hub) instanceof Profile.Offer offer
            && holding(directory, link.getValue(), stakes) instanceof Status.Channel channel
            && (last != from || mayBeFirst.test(hub))) {
          boolean funded =
              last == from || !doubts.trustDeposits() || isFunded(channel, last, stakes);
          Cost cost = partial.cost.plus(funded, doubts.about(last, hub), offer.ratePpm());
          List<Partial> rivals = reached.computeIfAbsent(hub, _ -> new ArrayList<>());
          if (cost.ratePpm <= mostPpm && !isBeaten(cost, partial.hubs.size() + 1, rivals)) {
            List<Integer> hubs = new ArrayList<>(partial.hubs);
            hubs.add(hub);
            rivals.add(new Partial(cost, cost.plus(leastToGo), hubs, false));
            if (cost.ratePpm + lowestLastRate <= mostPpm) {
              queue.add(rivals.getLast());
            }
            if (lastHops.get(hub) instanceof Cost hop) {
              queue.add(new Partial(cost.plus(hop), cost.plus(hop), hubs, true));
            }
          }
        }
      }
    }
    return List.of();
  }

  static boolean lends(Profile.@Nullable Offer offer, Amounts stakes, long maxRatePpm) {
    return offer != null && offer.lends(stakes.total()) && offer.ratePpm() <= maxRatePpm;
  }

  /**
   * A worse way to a hub counts if it is shorter or cheaper, since it may go on where others
   * cannot.
   */
  private static boolean isBeaten(Cost cost, int length, List<Partial> rivals) {
    for (Partial rival : rivals) {
      if (rival.hubs.size() <= length
          && rival.cost.ratePpm <= cost.ratePpm
          && rival.cost.compareTo(cost) <= 0) {
        return true;
      }
    }
    return false;
  }

  private static Status.@Nullable Channel holding(
      Directory directory, @Nullable Integer id, Amounts stakes) {
    Status.Channel channel = id == null ? null : directory.channel(id);
    return channel != null && channel.holds() >= stakes.total() ? channel : null;
  }

  /** Whether each side has deposited what it must lock. */
  public static boolean isFunded(Status.Channel channel, int left, Amounts stakes) {
    Side side = channel.sideOf(left);
    return hasFunded(channel, side, stakes.first(), stakes.second())
        && hasFunded(channel, side.other(), stakes.second(), stakes.first());
  }

  /**
   * A side that takes out its winnings still has its deposit there. That is taken to be so if the
   * channel holds enough for it, or if more has come out than the side ever put in.
   */
  private static boolean hasFunded(Status.Channel channel, Side side, long own, long others) {
    long deposited = channel.deposited().of(side);
    long net = deposited - channel.withdrawn().of(side);
    return deposited >= own && (net >= own || net < 0 || channel.holds() > deposited + others);
  }
}
