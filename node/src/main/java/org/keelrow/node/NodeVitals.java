package org.keelrow.node;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Problem;
import org.keelrow.net.RelayServer;
import org.keelrow.net.Scrape;
import org.keelrow.protocol.engine.CommandQueues;
import org.keelrow.protocol.engine.MailClass;

/** A running node's measurements. */
record NodeVitals(Tally tally, List<Shard> shards, Silences silences, Peers peers)
    implements Vitals {
  SaveTimes saves() {
    return tally.saves;
  }

  @Nullable Problem overload() {
    return commands().refusing()
        ? Problem.warning("overloaded", "refuses requests that it or a peer has no time for")
        : null;
  }

  private CommandQueues commands() {
    return shards.stream()
        .map(Shard::commandQueues)
        .reduce(CommandQueues.EMPTY, CommandQueues::and);
  }

  @Override
  public Duration unsavedFor() {
    return saves().unsavedFor();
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
    scrape.histogram("save.seconds", "From a write until a quorum has it", saves().timings());
    scrape.gauge("neighbours.silent", "Neighbouring hubs that do not answer", silences.count());
    scrape.gauge("relays", "Relays that it is attached to", peers.relays());
    scrape.gauge("relay.attached", "Nodes that have it for a relay", load.attached());
    scrape.gauge("relay.tunnels", "Tunnels that run through it", load.tunnels());
    scrape.counter("relay.bytes", "What it has passed on for others", load.bytes());
    CommandQueues commands = commands();
    scrape.gauge("commands.queued", "Commands that wait for room or credit", commands.length());
    scrape.gauge(
        "commands.oldest.seconds",
        "The longest wait for room or credit",
        commands.oldestNanos() / 1e9);
    for (MailClass kind : MailClass.values()) {
      String[] label = {"class", kind.name().toLowerCase(Locale.ROOT)};
      long waiting = shards.stream().mapToLong(shard -> shard.mailbox().waiting(kind)).sum();
      long age = shards.stream().mapToLong(shard -> shard.mailAgeNanos(kind)).max().orElse(0);
      scrape.gauge("mail.queued", "Messages that wait to be read", waiting, label);
      scrape.gauge("mail.oldest.seconds", "The age of the oldest unread message", age / 1e9, label);
      scrape.counter(
          "mail.shed", "Messages dropped beyond a sender's share", tally.shed(kind), label);
    }
  }
}
