package org.keelrow.deploy;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Chooses the hubs' machines by what an exit asks of them. An exit ends when the slowest hub has
 * paid, and a one-core machine spends most of that core on packets and on its keeper. So hubs that
 * share nodes anyway gather on the larger machines, if those are enough, and the small ones run
 * only keepers. See journal/exit-on-small-machines.md.
 */
public final class HubMachines {
  /** A larger machine's core repays at least as quickly as this many one-core machines. */
  private static final int SMALL_MACHINES_A_CORE = 3;

  /** With fewer, the loss of one would stop too many of the hubs. */
  private static final int FEWEST = 4;

  private HubMachines() {}

  /**
   * Those of the hubs' machines that are better left without a node. It is none if they are in
   * several sites, where the larger ones may not be spread as the hubs must be.
   *
   * @param machines one for each node that the hubs would have
   * @param withStandbys whether half of the larger ones must be left for the others' standbys
   */
  public static Set<Machine> toLeave(List<Machine> machines, int hubs, boolean withStandbys) {
    List<Machine> large =
        machines.stream()
            .filter(machine -> usableCores(machine) > 1)
            .sorted(Comparator.comparingInt(HubMachines::usableCores).reversed())
            .toList();
    List<Machine> kept = withStandbys ? everyOther(large) : large;
    int small =
        machines.stream().filter(one -> !large.contains(one)).mapToInt(Machine::cores).sum();
    boolean gather =
        hubs > machines.size()
            && small > 0
            && Set.copyOf(machines).size() == machines.size()
            && machines.stream().map(Machine::site).distinct().count() == 1
            && kept.size() >= FEWEST
            && kept.stream().mapToInt(HubMachines::usableCores).sum() * SMALL_MACHINES_A_CORE
                >= small;
    Set<Machine> left = new HashSet<>(gather ? machines : List.of());
    kept.forEach(left::remove);
    return left;
  }

  /** Each has the one before it for its standby, which is at least as large. */
  private static List<Machine> everyOther(List<Machine> largestFirst) {
    return IntStream.range(0, largestFirst.size() / 2)
        .mapToObj(pair -> largestFirst.get(2 * pair + 1))
        .toList();
  }

  /** More leases need more heap, so a core counts only with the usual memory. */
  private static int usableCores(Machine machine) {
    return Math.min(machine.cores(), machine.memoryMb() / (Machine.USUAL_GIB * 1024));
  }
}
