package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.party.Views;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;

/** A block pays a hub more proxies than the one turn that it gets before the next can book. */
class BusyHubDatesTest {
  private static final int HUB = 2;
  private static final int LEASES = 200;
  private static final int MOST_A_TURN = 64;

  private final BareParties parties = new BareParties(1, Stamps::keyOf, _ -> Stamps.SCHEME);
  private final Views views = new Views(HUB, parties.network, parties.get(HUB).disk());

  @ParameterizedTest(name = "it is killed after that turn: {0}")
  @ValueSource(booleans = {false, true})
  void eachPayoutIsBookedInTheBlockThatPaidIt(boolean killed) {
    var terms = new BalanceTerms(new Amounts(100_00, 100_00), 1_000_000).toBlob();
    for (int i = 0; i < LEASES; i++) {
      Command open = new Command.Open(1, BalanceRules.NAME, terms, "", Route.via(List.of(HUB)));
      parties.get(0).party().onCommand(i, "open-" + i, open);
    }
    parties.settle();
    assertThat(parties.done).isEqualTo(LEASES);
    List<Hash> leases = new ArrayList<>();
    views.leases(Hash.ZERO, lease -> leases.add(lease.address()));
    List<Integer> channels = requireNonNull(views.lease(leases.getFirst())).terms().channels();
    parties.stop(0);
    parties.stop(1);
    for (int id : channels) {
      parties.get(HUB).party().onCommand(id, "close-" + id, new Command.CloseChannel(id, ""));
    }
    parties.settle();

    Map<List<Object>, Long> paidIn = new HashMap<>();
    int most = 0;
    for (int block = 0; block < 8 * parties.network.params().window(); block++) {
      parties.nextBlock();
      int before = paidIn.size();
      for (int hop = 0; block > parties.network.params().window() && hop < 2; hop++) {
        for (Hash lease : leases) {
          if (parties.status(lease).hasPaid(hop)) {
            paidIn.putIfAbsent(List.of(lease, channels.get(hop)), parties.height());
          }
        }
      }
      most = Math.max(most, paidIn.size() - before);
      if (paidIn.size() > before) {
        parties.flush(HUB, 1);
        if (killed) {
          parties.stop(HUB);
        }
      } else {
        if (!parties.isRunning(HUB)) {
          parties.restartWithPostings(HUB);
        }
        parties.settle();
      }
    }

    List<Event> events = new ArrayList<>();
    views.events(0, events::add);
    assertThat(most).isGreaterThan(2 * MOST_A_TURN);
    assertThat(events)
        .filteredOn(event -> event.kind() == Event.Kind.PROXY_PAID && event.amount() > 0)
        .hasSize(LEASES)
        .allMatch(
            event ->
                Long.valueOf(event.height())
                    .equals(paidIn.get(List.of(event.subject(), event.channel()))));
  }
}
