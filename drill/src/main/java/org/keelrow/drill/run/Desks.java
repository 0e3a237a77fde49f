package org.keelrow.drill.run;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.keelrow.drill.market.Deal;

/**
 * Divides the nodes among several drivers. Packets cost more than the requests in them, so each
 * node should hear from one driver, and each driver from few nodes. A contract belongs to one
 * driver, and is therefore marked from one end.
 */
public final class Desks {
  private final List<NodeApi> hosts;
  private final Map<NodeApi, Integer> drivers = new HashMap<>();
  private final double part;

  Desks(List<NodeApi> hosts, List<Deal> book, Share share) {
    this.hosts = hosts;
    hosts.forEach(node -> drivers.putIfAbsent(node, drivers.size() % share.drivers()));
    long own = book.stream().filter(deal -> driverOf(deal) == share.index()).count();
    this.part = book.isEmpty() ? (share.leads() ? 1 : 0) : (double) own / book.size();
  }

  public static int markingEnd(Deal deal) {
    return deal.number() % 2 == 0 ? deal.first() : deal.second();
  }

  public int driverOf(Deal deal) {
    return Objects.requireNonNull(drivers.get(hosts.get(markingEnd(deal))));
  }

  /** This driver's part of the book, and so of the updates. */
  public double part() {
    return part;
  }
}
