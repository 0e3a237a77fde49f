package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.ChannelView;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.party.Effects;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;

/** Counts what the four live parties do for each lease when the middle one of three hubs dies. */
class ExitWorkTest {
  private static final int LEASES = 1000;
  private static final int LEFT_HUB = 2;
  private static final int DEAD_HUB = 3;
  private static final int RIGHT_HUB = 4;
  private static final List<Integer> LIVE = List.of(0, LEFT_HUB, RIGHT_HUB, 1);

  private final BareParties parties = new BareParties(3, Stamps::keyOf, _ -> Stamps.SCHEME);
  private final Map<String, Double> work = new TreeMap<>();

  @Test
  void aRepaidLeaseIsWrittenOnceByEachParty() {
    open();
    long reads = reads();
    parties.watcher = this::count;
    closeChannelsOfTheDeadHub();
    for (int block = 0; block < 8; block++) {
      parties.nextBlock();
      parties.settle();
    }
    add("reads", reads() - reads);

    assertThat(work.get("LEASE writes")).isEqualTo(4.0 * LEASES);
    assertThat(work.get("reads"))
        .as("and once by each hub to see who hands off")
        .isLessThan(6.1 * LEASES);
    assertThat(work.get("bytes")).isLessThan(3300.0 * LEASES);
    assertThat(work.get("versions")).isLessThan(0.04 * LEASES);
    assertThat(channel(LEFT_HUB, 0).proxies()).isZero();
    assertThat(channel(RIGHT_HUB, 1).proxies()).isZero();
    LIVE.forEach(party -> assertThat(events(party, Event.Kind.HANDED_OFF)).isEqualTo(LEASES));
  }

  private void open() {
    Blob terms = new BalanceTerms(new Amounts(100_00, 100_00), 1_000_000).toBlob();
    Route route = Route.via(List.of(LEFT_HUB, DEAD_HUB, RIGHT_HUB));
    for (int i = 0; i < LEASES; i++) {
      Command open = new Command.Open(1, BalanceRules.NAME, terms, "", route);
      parties.get(0).party().onCommand(i, "open-" + i, open);
    }
    parties.settle();
    assertThat(parties.done).isEqualTo(LEASES);
    for (int block = 0; block < 2 * parties.network.params().window(); block++) {
      parties.nextBlock();
      parties.settle();
    }
  }

  private void closeChannelsOfTheDeadHub() {
    parties.stop(DEAD_HUB);
    for (int hub : List.of(LEFT_HUB, RIGHT_HUB)) {
      int channel = channel(hub, DEAD_HUB).status().id();
      parties.get(hub).party().onCommand(0, "close", new Command.CloseChannel(channel, ""));
    }
    parties.settle();
  }

  private void count(Effects effects) {
    for (Write write : effects.writes()) {
      Records.Kind kind = Records.Kind.values()[write.key()[Integer.BYTES]];
      int bytes = write.key().length + (write.value() == null ? 0 : write.value().length);
      add(kind + " writes", 1);
      add(kind + " bytes", bytes);
      add("bytes", bytes);
    }
    for (Effects.Send send : effects.sends()) {
      add("messages", 1);
      add("versions", send.message() instanceof ChannelMessage.Propose ? 1 : 0);
    }
    effects.submissions().forEach(submission -> add("ledger bytes", submission.encode().length));
  }

  private void add(String what, long count) {
    work.merge(what, (double) count, Double::sum);
  }

  private long reads() {
    return LIVE.stream().mapToLong(party -> parties.get(party).disk().reads).sum();
  }

  private long events(int party, Event.Kind kind) {
    IntStream.Builder found = IntStream.builder();
    views(party)
        .events(
            0,
            event -> {
              found.add(event.kind() == kind ? 1 : 0);
              return true;
            });
    return found.build().sum();
  }

  private ChannelView channel(int party, int neighbour) {
    int id = requireNonNull(parties.get(party).directory().neighbours(party).get(neighbour));
    return requireNonNull(views(party).channel(id));
  }

  private Views views(int party) {
    return new Views(party, parties.network, parties.get(party).disk());
  }
}
