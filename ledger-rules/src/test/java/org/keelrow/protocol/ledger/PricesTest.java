package org.keelrow.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.protocol.ledger.Market.A;
import static org.keelrow.protocol.ledger.Market.FEE;
import static org.keelrow.protocol.ledger.Market.H1;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Prices;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.rules.Refusal;

class PricesTest {
  private static final Params PARAMS = Market.params(30, Market.WINDOW, Params.AS_MANY_AS_FIT);

  @Test
  void whateverLastsIsPaidForByTheItem() {
    assertThat(feesFor(new Market(), i -> new Item.OpenChannel(H1, i + 1, 0))).isEqualTo(5000);
    assertThat(feesFor(new Market(), i -> new Item.PostFixing("x", i, 1, 1))).isEqualTo(500);
    assertThat(feesFor(new Market(), i -> new Item.ClaimLease(Market.lease(i), null)))
        .isEqualTo(50);
    assertThat(feesFor(new Market(), i -> new Item.ClaimContract(Market.contract(i), null)))
        .isEqualTo(50);
  }

  @Test
  void whatLeavesNothingBehindSharesOneFee() {
    assertThat(feesFor(new Market(), i -> new Item.Deposit(0, Market.DEPOSIT + 1 + i)))
        .isEqualTo(FEE);
  }

  @Test
  void theFirstEditionChargesForThePlaceAlone() {
    Market released = new Market(PARAMS, Edition.FIRST, Bet.BOOK);
    assertThat(feesFor(released, i -> new Item.OpenChannel(H1, i + 1, 0))).isEqualTo(FEE);
  }

  @Test
  void aSenderGetsOnlyWhatItCanPayFor() {
    Market m = new Market(PARAMS, List.of(250L, 0L), List.of());
    assertThat(feesFor(m, i -> new Item.OpenChannel(H1, i, 0))).isEqualTo(200);
    assertThat(m.ledger.channel(1)).isNotNull();
    assertThat(m.ledger.channel(2)).isNull();
    assertThat(m.send(A, new Item.OpenChannel(H1, 99, 0))).isEqualTo(Refusal.INSUFFICIENT_FUNDS);
  }

  @Test
  void whatEveryNodeHearsOfGetsDearerAsItPilesUp() {
    Item open = new Item.OpenChannel(H1, 1, 0);
    Directory directory = new Directory(Ed25519.SCHEME);
    directory.apply(
        new Block(1, false, List.of(), List.of(new Status.Rules(Bet.BOOK.latest(), 1))));
    assertThat(List.of(249_999, 250_000, 2_000_000, Integer.MAX_VALUE))
        .map(made -> Prices.of(open, PARAMS, directory, made))
        .containsExactly(100L, 200L, 25_600L, 1L << 53);
  }

  /** What 50 items in one transaction cost. */
  private static long feesFor(Market m, IntFunction<Item> item) {
    m.until(Market.ARM_BY);
    m.run(A, IntStream.range(0, 50).mapToObj(item).toArray(Item[]::new));
    return m.balance(A).feesPaid();
  }
}
