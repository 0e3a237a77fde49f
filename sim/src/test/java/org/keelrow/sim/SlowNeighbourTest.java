package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;

/** A hub so slow that its neighbour's next proposal is always there before its own next turn. */
class SlowNeighbourTest {
  private static final int SLOW = 2;
  private static final int FAST = 3;

  private final BareParties parties = new BareParties(2, Stamps::keyOf, _ -> Stamps.SCHEME);
  private int opens;

  @Test
  void itsOwnChangesStillGetIntoTheChannel() {
    IntStream.range(0, 5).forEach(_ -> round());
    open(0, List.of(SLOW, FAST));
    assertThat(IntStream.range(0, 20).filter(_ -> round()).findFirst()).isPresent();
  }

  /** Returns whether party 0's open was confirmed. */
  private boolean round() {
    open(1, List.of(FAST, SLOW));
    boolean confirmed = false;
    for (int i = 0; i < 10; i++) {
      confirmed |= BareParties.stepsDone(parties.flush(0)) > 0;
      parties.flush(1);
      parties.flush(FAST);
    }
    parties.flush(SLOW);
    return confirmed;
  }

  private void open(int first, List<Integer> via) {
    Blob terms = new BalanceTerms(new Amounts(100, 100), 1_000_000).toBlob();
    var open =
        new Command.Open(1 - first, BalanceRules.NAME, terms, "", new Route(via, 0, 0, true));
    parties.get(first).party().onCommand(++opens, "open-" + opens, open);
  }
}
