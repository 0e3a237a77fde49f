package org.keelrow.drill.run;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.keelrow.drill.market.Deal;
import org.keelrow.drill.market.Zipf;

/**
 * Divides the nodes among several drivers. Packets cost more than the requests in them, so each
 * node should hear from one driver, and each driver from few nodes. A contract belongs to one
 * driver, and is therefore marked from one end.
 *
 * <p>The ranks of the skew are dealt round the drivers, so together they send what one would.
 */
public final class Desks {
  private final List<NodeApi> hosts;
  private final Map<NodeApi, Integer> drivers = new HashMap<>();
  private final Share share;
  private final int ranks;

  Desks(List<NodeApi> hosts, List<Deal> book, Share share) {
    this.hosts = hosts;
    hosts.forEach(node -> drivers.putIfAbsent(node, drivers.size() % share.drivers()));
    this.share = share;
    this.ranks = Math.max(book.size(), share.drivers());
  }

  public static int markingEnd(Deal deal) {
    return deal.number() % 2 == 0 ? deal.first() : deal.second();
  }

  public int driverOf(Deal deal) {
    return Objects.requireNonNull(drivers.get(hosts.get(markingEnd(deal))));
  }

  /** This driver's part of the updates. */
  public double part(Zipf skew) {
    if (share.drivers() == 1) {
      return 1;
    }
    double own = 0;
    double all = 0;
    for (int rank = 0; rank < ranks; rank++) {
      double weight = Math.pow(rank + 1.0, -skew.exponent());
      own += rank % share.drivers() == share.index() ? weight : 0;
      all += weight;
    }
    return own / all;
  }

  /** The rank of one of this driver's contracts, of which there are {@code count}. */
  public int draw(Zipf skew, SplittableRandom random, int count) {
    while (true) {
      int rank = skew.draw(random, count * share.drivers());
      if (rank % share.drivers() == share.index()) {
        return rank / share.drivers();
      }
    }
  }
}
