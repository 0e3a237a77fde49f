package org.keelrow.keeper;

import java.util.Set;
import org.keelrow.keeper.disk.Vault;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Scrape;

/** The metrics of a keeper's backup service. */
record Figures(Vault vault, SyncLoop loop, Quotas quotas) {
  void addTo(Scrape scrape, Set<Fingerprint> nodes) {
    scrape.gauge("keeper.disk.free.bytes", "Free on the data folder's disk", quotas.freeBytes());
    for (Fingerprint node : nodes) {
      scrape.gauge(
          "keeper.node.bytes",
          "Disk that a node's records take",
          vault.bytes(node),
          "node",
          node.brief());
    }
    loop.call(
        () -> {
          loop.report(scrape);
          nodes.forEach(node -> addState(scrape, node));
          return true;
        });
  }

  private void addState(Scrape scrape, Fingerprint node) {
    String[] label = {"node", node.brief()};
    Replica replica = vault.replica(node);
    scrape.gauge(
        "keeper.node.caught.up",
        "1 once it has caught up for a node",
        replica.counts() ? 1 : 0,
        label);
    Quotas.Excess excess = quotas.excess(node);
    scrape.gauge(
        "keeper.node.over.quota",
        "1 while a node has stored too much",
        excess == null ? 0 : 1,
        label);
    scrape.gauge(
        "keeper.node.refused",
        "1 while nothing more is saved for it",
        excess != null && excess.refused() ? 1 : 0,
        label);
    scrape.gauge(
        "keeper.node.entry", "The last entry of a node's log", replica.head().seq(), label);
  }
}
