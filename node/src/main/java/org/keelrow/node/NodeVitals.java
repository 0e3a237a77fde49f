package org.keelrow.node;

import org.keelrow.protocol.engine.MailClass;
import java.time.Duration;
import org.keelrow.net.RelayServer;
import org.keelrow.net.Scrape;

/** A running node's measurements. */
record NodeVitals(SaveTimes saves, Silences silences, Peers peers) implements Vitals {
  @Override
  public Duration unsavedFor() {
    return saves.unsavedFor();
  }

  @Override
  public void ping(int account, int other) {
    silences.ping(account, other);
  }

  @Override
  public Duration silenceOf(int other) {
    return silences.of(other);
  }

  @Override
  public void addTo(Scrape scrape) {
    RelayServer.Load load = peers.relaying();
    scrape.histogram("save.seconds", "From a write until a quorum has it", saves.timings());
    scrape.gauge("neighbours.silent", "Neighbouring hubs that do not answer", silences.count());
    scrape.gauge("relays", "Relays that it is attached to", peers.relays());
    scrape.gauge("relay.attached", "Nodes that have it for a relay", load.attached());
    scrape.gauge("relay.tunnels", "Tunnels that run through it", load.tunnels());
    scrape.counter("relay.bytes", "What it has passed on for others", load.bytes());
  }
}
