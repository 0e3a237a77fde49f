package org.keelrow.deploy;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.net.KeeperCount;

/** Machines by their sites, and how many members of a quorum one site may hold. */
public record FailureDomains(List<Machine> machines) {
  private static final int FEWEST_REPLICAS = 3;
  private static final int MOST_REPLICAS = 5;

  /** How many of so many replicas the ledger can do without. */
  static int spareReplicas(int replicas) {
    return (replicas - 1) / 2;
  }

  /** How many of so many keepers a node can do without. */
  static int spareKeepers(int keepers) {
    return keepers - Membership.quorum(keepers);
  }

  /** By how many a site would exceed its share of a node's keepers, if it got one more. */
  static long excess(long alreadyThere, int keepers) {
    return Math.max(0, alreadyThere + 1 - spareKeepers(keepers));
  }

  /** In the order of their first machines. There are none if the machines name none. */
  public List<String> sites() {
    return bySite().keySet().stream().filter(site -> !site.isEmpty()).toList();
  }

  /** Five where there are hosts for them, unless only three could outlive a site. */
  public int usualReplicas() {
    return machines.size() >= MOST_REPLICAS
            && (canSpreadReplicas(MOST_REPLICAS) || !canSpreadReplicas(FEWEST_REPLICAS))
        ? MOST_REPLICAS
        : FEWEST_REPLICAS;
  }

  /** Six where they would outlive any site. */
  public int usualKeepers() {
    return canSpreadKeepers(KeeperCount.MOST) ? KeeperCount.MOST : KeeperCount.USUAL;
  }

  /** Whether some of the machines can hold a node's keepers as safely as all of them can. */
  boolean canKeepOn(List<Machine> some, int keepers) {
    return some.size() >= keepers
        && (new FailureDomains(some).canSpreadKeepers(keepers) || !canSpreadKeepers(keepers));
  }

  /** The first machine of each site, then the second of each, and so on. */
  List<Machine> interleaved() {
    Collection<List<Machine>> sites = bySite().values();
    List<Machine> order = new ArrayList<>();
    for (int rank = 0; order.size() < machines.size(); rank++) {
      for (List<Machine> site : sites) {
        if (rank < site.size()) {
          order.add(site.get(rank));
        }
      }
    }
    return order;
  }

  private boolean canSpreadKeepers(int count) {
    return canSpread(count, spareKeepers(count));
  }

  private boolean canSpreadReplicas(int count) {
    return canSpread(count, spareReplicas(count));
  }

  private boolean canSpread(int count, int mostInASite) {
    return bySite().values().stream().mapToInt(site -> Math.min(site.size(), mostInASite)).sum()
        >= count;
  }

  private Map<String, List<Machine>> bySite() {
    return machines.stream().collect(groupingBy(Machine::site, LinkedHashMap::new, toList()));
  }
}
