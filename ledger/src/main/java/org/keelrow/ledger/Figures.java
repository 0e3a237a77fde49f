package org.keelrow.ledger;

import java.util.List;
import java.util.Locale;
import org.keelrow.ledger.archive.Archive;
import org.keelrow.ledger.wire.Traffic;
import org.keelrow.net.Scrape;
import org.keelrow.protocol.chain.Lane;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.ledger.Ledger;

/** A replica's metrics. They are its own view, and need no quorum. */
record Figures(Chain chain, Intake intake, Archive archive) {
  void addTo(Scrape scrape, boolean leads) {
    scrape.gauge("replica.leader", "1 if it leads", leads ? 1 : 0);
    scrape.counter(
        "signatures.checked", "Signatures checked by the whole process", Ed25519.SCHEME.checked());
    scrape.counter(
        "replica.archived.bytes",
        "The history that it has archived, without the copies of its state",
        archive.length());
    for (Traffic traffic : Traffic.values()) {
      scrape.gauge(
          "replica.unchecked.bytes",
          "Submissions that wait to be checked, by traffic. If answers stay here, add cores",
          intake.bytesWaiting(traffic),
          "traffic",
          label(traffic));
    }
    chain.locked(ledger -> addState(scrape, ledger));
  }

  private static Scrape addState(Scrape scrape, Ledger ledger) {
    scrape.gauge("ledger.height", "The latest block seen", ledger.height());
    scrape.gauge(
        "replica.edition", "The number of the rules in force", ledger.rules().edition().number());
    scrape.gauge(
        "replica.open.windows", "Claims and hand-offs not decided yet", ledger.openWindows());
    for (Lane lane : List.of(Lane.ANSWERS, Lane.HAND_OFFS, Lane.CLAIMS, Lane.REST)) {
      scrape.gauge(
          "replica.queued",
          "What waits for a block, by lane",
          ledger.waiting(lane),
          "lane",
          label(lane));
    }
    return scrape;
  }

  private static String label(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
