package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.party.ReferenceIndex;
import org.keelrow.protocol.party.Views;
import org.keelrow.rules.BalanceTerms;

class ReferenceIndexTest {
  private final BareParties parties = new BareParties(1, Stamps::keyOf, _ -> Stamps.SCHEME);
  private final Disk disk = parties.get(0).disk();
  private final ReferenceIndex index = new ReferenceIndex();
  private final Views views = new Views(0, parties.network, disk, index);
  private int requests;

  ReferenceIndexTest() {
    parties.watcher = effects -> index.onWrites(effects.writes(), () -> {});
  }

  @Test
  void onlyTheFirstSearchReadsTheBook() {
    List<Hash> book = IntStream.range(0, 100).mapToObj(i -> open("T" + i)).toList();
    assertThat(under("T7", Hash.ZERO)).containsExactly(book.get(7));
    Hash later = open("caf\u00e9");

    disk.reads = 0;
    assertThat(under("cafe\u0301", Hash.ZERO)).containsExactly(later);
    assertThat(under("T100", Hash.ZERO)).isEmpty();
    assertThat(disk.reads).isLessThan(5);
  }

  @Test
  void itFindsEveryNamesakeInOrderAndNoneThatOnlyHasTheSameHash() {
    List<Hash> namesakes = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      namesakes.add(open("Aa"));
      run(new Command.Settle(namesakes.getLast(), 0L));
      assertThat(under("BB", Hash.ZERO)).isEmpty();
    }
    namesakes.sort(null);

    assertThat(under("Aa", Hash.ZERO)).isEqualTo(namesakes);
    assertThat(under("Aa", namesakes.get(2))).isEqualTo(namesakes.subList(2, 4));
  }

  private Hash open(String reference) {
    var terms = new BalanceTerms(new Amounts(100_00, 100_00), 1_000_000);
    var open = new Command.Open(1, "balance.1", terms.toBlob(), reference, Route.ANY);
    return open.terms(0, run(open)).address();
  }

  private String run(Command command) {
    String id = "r" + requests++;
    parties.get(0).party().onCommand(0, id, command);
    parties.settle();
    return id;
  }

  private List<Hash> under(String reference, Hash from) {
    List<Hash> found = new ArrayList<>();
    views.contractsUnder(reference, from, view -> found.add(view.address()));
    return found;
  }
}
