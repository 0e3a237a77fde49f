package org.keelrow.keeper;

import org.keelrow.keeper.Peers.ServedLog;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Scrape;

/** The metrics of a keeper's backup service. */
record Figures(SyncLoop loop, Peers peers, Quotas quotas) {
  void addTo(Scrape scrape) {
    scrape.gauge("keeper.disk.free.bytes", "Free on the data folder's disk", quotas.freeBytes());
    Roster roster = peers.roster();
    for (Fingerprint log : roster.byLog().keySet()) {
      String[] label = {"node", roster.name(log)};
      scrape.gauge(
          "keeper.node.bytes",
          "Disk that a node's records take, by node",
          quotas.bytes(log),
          label);
    }
    loop.call(
        () -> {
          loop.report(scrape);
          peers.logs().forEach(log -> addState(scrape, log));
          return true;
        });
  }

  private void addState(Scrape scrape, ServedLog log) {
    String[] label = {"node", log.node()};
    scrape.gauge(
        "keeper.node.caught.up",
        "1 once it has caught up and counts, by node",
        log.isCurrent() ? 1 : 0,
        label);
    Quotas.Excess excess = quotas.excess(log.id);
    scrape.gauge(
        "keeper.node.over.quota",
        "1 while a node has stored too much, by node",
        excess == null ? 0 : 1,
        label);
    scrape.gauge(
        "keeper.node.refused",
        "1 while nothing more is saved, by node",
        excess != null && excess.refused() ? 1 : 0,
        label);
    scrape.gauge(
        "keeper.node.entry", "The last entry of the log, by node", log.replica.head().seq(), label);
  }
}
