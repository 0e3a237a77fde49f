package org.keelrow.deploy;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Chooses the machines of each node's keepers: those with the least work for each core. It avoids
 * machines that already keep another node together, so the loss of one falls on many. It leaves
 * alone the machines that updates keep busy; see journal/keeper-placement.md. A node's own machine
 * and its standby's are the last choices, and the next to last is the second of any such pair.
 * Before all of that, no site gets more than the node can do without.
 */
final class KeeperChoice {
  /** What keeping a node costs, as a part of what running it does. */
  private static final double KEEPING = 0.15;

  /** However large its machine, a keeper serves at most this many nodes more than is usual. */
  private static final int MOST_OVER_USUAL = 9;

  /** A core whose traders are an end of more updates than this in a second has no room to spare. */
  private static final int MOST_ENDS = 400;

  private final List<Machine> machines;
  private final int count;
  private final List<Integer> eligible;
  private final List<List<Integer>> copies;
  private final Set<Set<Integer>> pairs;
  private final List<Long> loads;
  private final double usualLoad;
  private final int mostServed;
  private final double[] work;
  private final int[] served;
  private final Map<Set<Integer>, Integer> keptTogether = new HashMap<>();

  /**
   * There must be enough machines.
   *
   * @param count how many keepers each node has
   * @param copies for each node, its machine and that of any standby, which may get all of its load
   * @param ends for each machine, of how many updates a second its traders are an end
   */
  KeeperChoice(
      List<Machine> machines,
      int count,
      List<List<Machine>> copies,
      List<Long> loads,
      double[] ends) {
    this.machines = machines;
    this.count = count;
    List<Integer> all = IntStream.range(0, machines.size()).boxed().toList();
    List<Integer> roomy =
        all.stream().filter(i -> ends[i] <= MOST_ENDS * machines.get(i).cores()).toList();
    this.eligible =
        new FailureDomains(machines).canKeepOn(roomy.stream().map(machines::get).toList(), count)
            ? roomy
            : all;
    this.copies = copies.stream().map(its -> its.stream().map(machines::indexOf).toList()).toList();
    this.pairs =
        this.copies.stream().filter(its -> its.size() > 1).map(Set::copyOf).collect(toSet());
    this.loads = loads;
    this.usualLoad = loads.stream().mapToLong(Long::longValue).average().orElse(0);
    this.mostServed = MOST_OVER_USUAL + Math.ceilDiv(count * loads.size(), eligible.size());
    this.work = new double[machines.size()];
    this.served = new int[machines.size()];
    for (int node = 0; node < loads.size(); node++) {
      for (int machine : this.copies.get(node)) {
        work[machine] += loads.get(node);
      }
    }
  }

  /** For each node in order, its keepers' machines. The busiest nodes choose first. */
  List<List<Machine>> choose() {
    List<List<Machine>> chosen = new ArrayList<>();
    loads.forEach(_ -> chosen.add(List.of()));
    IntStream.range(0, loads.size())
        .boxed()
        .sorted(Comparator.comparing(loads::get, Comparator.reverseOrder()))
        .forEachOrdered(node -> chosen.set(node, chooseFor(node)));
    return chosen;
  }

  private List<Machine> chooseFor(int node) {
    // A save costs a keeper much the same however little it holds, so half of the cost is fixed.
    double cost = KEEPING * (loads.get(node) + usualLoad) / 2;
    List<Integer> own = new ArrayList<>();
    while (own.size() < count) {
      // Of equals it takes the last, since the busiest hubs have the first machines.
      int best =
          eligible.stream()
              .filter(i -> !own.contains(i))
              .min(
                  Comparator.<Integer>comparingLong(i -> excessInSite(i, own))
                      .thenComparing(i -> copies.get(node).contains(i))
                      .thenComparing(i -> sharesAnOwner(i, own))
                      .thenComparing(i -> served[i] >= mostServed)
                      .thenComparingDouble(i -> workWith(i, cost, own))
                      .thenComparing(Comparator.reverseOrder()))
              .orElseThrow();
      own.forEach(other -> keptTogether.merge(Set.of(best, other), 1, Integer::sum));
      own.add(best);
      work[best] += cost;
      served[best]++;
    }
    return own.stream().map(machines::get).toList();
  }

  /** A node's machine and its standby's have one owner, who can stop both or make both lie. */
  private boolean sharesAnOwner(int machine, List<Integer> others) {
    return others.stream().anyMatch(other -> pairs.contains(Set.of(machine, other)));
  }

  private long excessInSite(int machine, List<Integer> others) {
    String site = machines.get(machine).site();
    int there = 0;
    for (int other : others) {
      there += machines.get(other).site().equals(site) ? 1 : 0;
    }
    return FailureDomains.excess(there, count);
  }

  /** Each node that it already keeps with its closest partner counts as one more to keep. */
  private double workWith(int machine, double cost, List<Integer> others) {
    int shared =
        others.stream()
            .mapToInt(other -> keptTogether.getOrDefault(Set.of(machine, other), 0))
            .max()
            .orElse(0);
    return (work[machine] + cost) / machines.get(machine).cores() + cost * shared;
  }
}
