package org.keelrow.deploy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.KeeperCount;

/**
 * Chooses nodes' keepers among those that are left. A keeper stays unless its site has more than
 * its share, and the others are those that serve fewest.
 */
final class KeeperMoves {
  record Keeper(Endpoint card, Machine machine) {}

  private final List<Keeper> left;
  private final Set<Fingerprint> identities;
  private final Set<String> ownHosts;
  private final int planned;
  private final long hosts;
  private final Multiset<Fingerprint> served = HashMultiset.create();

  /**
   * @param ownHosts every host that the operator has had. A keeper elsewhere is another's, and
   *     stays.
   * @param lists each node's keepers now
   */
  KeeperMoves(
      List<Keeper> left, Set<String> ownHosts, int planned, Collection<List<Endpoint>> lists) {
    this.left = left;
    this.identities = left.stream().map(one -> one.card.fingerprint()).collect(Collectors.toSet());
    this.ownHosts = ownHosts;
    this.planned = planned;
    this.hosts = left.stream().map(Keeper::machine).distinct().count();
    lists.forEach(list -> list.forEach(keeper -> served.add(keeper.fingerprint())));
  }

  /** The list for a node that has these keepers now, and copies on these machines. */
  List<Endpoint> listFor(List<Endpoint> now, Set<Machine> copies) {
    List<Endpoint> others = now.stream().filter(this::isAnothers).toList();
    int wanted = Math.max(planned, now.size());
    int count = hosts + others.size() >= wanted ? wanted : KeeperCount.USUAL;
    List<Keeper> chosen = new ArrayList<>();
    Multiset<String> sites = HashMultiset.create();
    Comparator<Keeper> best =
        Comparator.<Keeper>comparingLong(
                one -> FailureDomains.excess(sites.count(one.machine.site()), count))
            .thenComparing(one -> !Rewiring.lists(now, one.card))
            .thenComparing(one -> copies.contains(one.machine))
            .thenComparingDouble(
                one -> (served.count(one.card.fingerprint()) + 1.0) / one.machine.cores());
    while (others.size() + chosen.size() < count) {
      Keeper next =
          left.stream()
              .filter(one -> chosen.stream().noneMatch(other -> other.machine.equals(one.machine)))
              .min(best)
              .orElseThrow();
      chosen.add(next);
      sites.add(next.machine.site());
    }
    List<Endpoint> cards =
        Stream.concat(others.stream(), chosen.stream().map(Keeper::card)).toList();
    // Those that stay keep their order, and the address by which the node knows them.
    List<Endpoint> list =
        Stream.concat(
                now.stream().filter(card -> Rewiring.lists(cards, card)),
                cards.stream().filter(card -> !Rewiring.lists(now, card)))
            .toList();
    now.forEach(card -> served.remove(card.fingerprint()));
    list.forEach(card -> served.add(card.fingerprint()));
    return list;
  }

  private boolean isAnothers(Endpoint keeper) {
    return !identities.contains(keeper.fingerprint())
        && !ownHosts.contains(keeper.address().host());
  }
}
