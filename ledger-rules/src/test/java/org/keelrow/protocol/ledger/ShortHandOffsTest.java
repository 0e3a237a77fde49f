package org.keelrow.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.protocol.ledger.Market.A;
import static org.keelrow.protocol.ledger.Market.ARM_BY;
import static org.keelrow.protocol.ledger.Market.B;
import static org.keelrow.protocol.ledger.Market.H1;
import static org.keelrow.protocol.ledger.Market.H2;
import static org.keelrow.protocol.ledger.Market.STAKES;
import static org.keelrow.protocol.ledger.Market.lease;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.ChannelEnds;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.rules.Refusal;

class ShortHandOffsTest {
  private final Market m = new Market();

  @Test
  void itMakesTheSameBlockAsTheLongFormInEitherDirection() {
    var back =
        new LeaseTerms(Hash.ZERO, List.of(B, H2, H1, A), List.of(2, 1, 0), STAKES, ARM_BY, 0);
    var model = new Market();
    for (LeaseTerms terms : List.of(lease(0), back)) {
      var whole = new Item.FastHandOff(terms, 1);
      Item shorter = Item.ShortHandOff.orLong(whole, ChannelEnds.in(m.ledger::channel));
      assertThat(shorter.encode().length).isEqualTo(whole.encode().length - 6);
      assertThat(m.run(H1, shorter)).isEqualTo(model.run(H1, whole));
      assertThat(m.send(H2, whole)).isEqualTo(Refusal.ALREADY_DONE);
    }
  }

  @Test
  void termsThatNameOtherChannelsThanTheirPathsKeepTheLongForm() {
    for (List<Integer> channels : List.of(List.of(2, 1, 0), List.of(0, 1, 1), List.of(0, 1, 9))) {
      var terms = new LeaseTerms(Hash.ZERO, List.of(A, H1, H2, B), channels, STAKES, ARM_BY, 0);
      var whole = new Item.FastHandOff(terms, 1);
      assertThat(Item.ShortHandOff.orLong(whole, ChannelEnds.in(m.ledger::channel)))
          .isSameAs(whole);
    }
  }

  @Test
  void channelsThatMakeNoPathAreRefused() {
    for (List<Integer> channels :
        List.of(List.of(0, 2), List.of(0, 0), List.of(0, 9), List.of(0, 1, 1))) {
      assertThat(m.send(H1, new Item.ShortHandOff(Hash.ZERO, channels, 0, STAKES, ARM_BY, 0)))
          .isEqualTo(Refusal.INVALID);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 7})
  void aPlaceHoldsWhatOnePackedTransactionDoesHoweverTheyWereSent(int atOnce) {
    var small = new Market(Market.params(1, Market.WINDOW, Params.AS_MANY_AS_FIT));
    List<Item> all =
        LongStream.range(0, 1000)
            .mapToObj(nonce -> new Item.FastHandOff(lease(Hash.ZERO, new Amounts(1, 1), nonce), 1))
            .map(whole -> Item.ShortHandOff.orLong(whole, ChannelEnds.in(small.ledger::channel)))
            .toList();
    Function<List<Item>, List<Tx>> pack =
        items -> Tx.pack(small.genesis.network(), H1, small.key(H1), 100, items);
    all.stream()
        .gather(Gatherers.windowFixed(atOnce))
        .flatMap(some -> pack.apply(some).stream())
        .forEach(tx -> assertThat(small.submit(tx)).isNull());

    assertThat(small.block().statuses())
        .filteredOn(Status.Lease.class::isInstance)
        .hasSameSizeAs(pack.apply(all).getFirst().items())
        .hasSizeGreaterThan(Params.MAX_TX_BYTES / 34);
  }

  @Test
  void theSecondEditionRefusesIt() {
    var old = new Market(m.genesis.params(), Bet.BOOK.latest().numbered(2), Bet.BOOK);
    assertThat(
            old.send(
                H1,
                Item.ShortHandOff.orLong(
                    new Item.FastHandOff(lease(0), 1), ChannelEnds.in(old.ledger::channel))))
        .isEqualTo(Refusal.INVALID);
  }
}
