package org.keelrow.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.protocol.ledger.Market.ARM_BY;
import static org.keelrow.protocol.ledger.Market.DEPOSIT;
import static org.keelrow.protocol.ledger.Market.FEE;
import static org.keelrow.protocol.ledger.Market.FUNDS;
import static org.keelrow.protocol.ledger.Market.STAKES;
import static org.keelrow.protocol.ledger.Market.WINDOW;
import static org.keelrow.protocol.ledger.Market.chunks;
import static org.keelrow.protocol.ledger.Market.funded;
import static org.keelrow.protocol.ledger.Market.handOff;
import static org.keelrow.protocol.ledger.Market.params;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.Release;
import org.keelrow.protocol.rules.Refusal;

/** Each of many traders has one pot, with the next trader and through hub 0. */
class MonthEndTest {
  private static final int TRADERS = 300;

  @ParameterizedTest
  @CsvSource({"3, 16384, 4", "3, 10, 30", "3, 1, 300", "2, 16384, 300"})
  void releasesOfDifferentSendersSharePlacesFromTheThirdEdition(
      int edition, int itemsPerTx, int places) {
    Market m = withPots(edition, itemsPerTx);
    long fees = m.ledger.totals().feesPaid();
    IntStream.rangeClosed(1, TRADERS).forEach(trader -> m.queue(trader, release(m, trader, 99)));
    m.queue(7, new Item.Transfer(0, 8, 1));
    assertThat(m.block().transactions()).isEqualTo(places + 1);
    assertThat(m.ledger.totals().inPots()).isZero();
    assertThat(m.ledger.totals().feesPaid() - fees).isEqualTo((TRADERS + 1) * FEE);
  }

  @Test
  void aReleaseThatWasSignedAnewIsQueuedOnlyIfTheLastIsAboutToExpire() {
    Market m = withPots(3, Params.AS_MANY_AS_FIT);
    long next = m.ledger.height() + 1;
    m.queue(1, release(m, 1, next));
    m.queue(1, release(m, 1, 98), release(m, 1, 99));
    assertThat(m.send(1, release(m, 1, 100))).isEqualTo(Refusal.ALREADY_DONE);
    Ledger reopened =
        Ledger.read(m.genesis, m.scheme, Bet.BOOK, chunks(m.ledger.image()).iterator());
    assertThat(reopened.submit(m.tx(1, 999, release(m, 1, 100)))).isEqualTo(Refusal.ALREADY_DONE);
    assertThat(m.send(2, release(m, 1, 100))).as("the other end is not shut out").isNull();
    m.block();
    assertThat(m.status(lease(1)).potPaid()).isNotNull();
  }

  private static Market withPots(int edition, int itemsPerTx) {
    var m =
        new Market(
            params(400, WINDOW, itemsPerTx),
            Bet.BOOK.latest().numbered(edition),
            Bet.BOOK,
            Collections.nCopies(1 + TRADERS, FUNDS),
            IntStream.rangeClosed(1, TRADERS)
                .mapToObj(trader -> funded(trader, 0, DEPOSIT))
                .toList());
    for (int trader = 1; trader <= TRADERS; trader++) {
      m.queue(trader, handOff(lease(trader), 0, m.active(lease(trader), 1, 99)));
    }
    m.until(3 * WINDOW);
    return m;
  }

  private static LeaseTerms lease(int trader) {
    int other = 1 + trader % TRADERS;
    return new LeaseTerms(
        Hash.ZERO, List.of(trader, 0, other), List.of(trader - 1, other - 1), STAKES, ARM_BY, 0);
  }

  private static Item release(Market m, int trader, long expiry) {
    LeaseTerms terms = lease(trader);
    return new Item.ReleasePot(
        m.cosigned(new Release(terms.address(), 1, expiry), trader, terms.parties().getLast()));
  }
}
