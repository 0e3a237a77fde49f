package org.keelrow.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelrow.protocol.ledger.Market.A;
import static org.keelrow.protocol.ledger.Market.B;
import static org.keelrow.protocol.ledger.Market.H1;
import static org.keelrow.protocol.ledger.Market.H2;
import static org.keelrow.protocol.ledger.Market.STAKES;
import static org.keelrow.protocol.ledger.Market.WINDOW;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.RuleBook;

class TailTest {
  private static final Params PARAMS = Market.params(30, WINDOW, Params.AS_MANY_AS_FIT);
  private static final RuleBook BOOK = Bet.BOOK;

  private final Market m = new Market(PARAMS, BOOK.latest().numbered(2), BOOK);

  @Test
  void noProgramFollowsALaterEditionThanItsOwn() {
    assertThatThrownBy(() -> new Market(PARAMS, BOOK.latest().numbered(Edition.LATEST + 1), BOOK))
        .isInstanceOf(UnsupportedEdition.class);
  }

  @ParameterizedTest(name = "the upgrade comes first: {0}")
  @ValueSource(booleans = {false, true})
  void aYoungLeaseWaitsForBothTheEditionAndAClaimOnItsPath(boolean upgradesFirst) {
    List<Item> early =
        List.of(new Item.ClaimLease(young(1), null), new Item.FastHandOff(young(2), 0));
    List<Runnable> steps =
        List.of(
            () -> m.ledger.adopt(BOOK.latest()), () -> m.run(B, new Item.ClaimChannel(2, null)));
    for (Runnable step : upgradesFirst ? steps : steps.reversed()) {
      early.forEach(item -> assertThat(m.send(H1, item)).isEqualTo(Refusal.NOT_READY));
      step.run();
    }
    early.forEach(item -> m.run(H1, item));

    assertThat(m.status(young(1)).window()).isNotNull();
    assertThat(m.status(young(2)).unjudged()).isNotNull();
  }

  @Test
  void aStubPaysOnlyItsReserveAndOnlyUnderTheEdition() {
    LeaseTerms lease = Market.lease(1);
    m.run(B, Market.handOff(lease, 2, m.active(lease, 1, 99)));
    Item pay = new Item.PayProxy(0, closeWithAStub(lease));
    assertThat(m.send(A, pay)).isEqualTo(Refusal.INVALID);

    m.ledger.adopt(BOOK.latest());
    long held = m.channel(0).holds();
    m.run(A, pay);
    assertThat(held - m.channel(0).holds()).isEqualTo(10);
  }

  @Test
  void aStubIsNoGroundForALateHandOff() {
    m.ledger.adopt(BOOK.latest());
    LeaseTerms lease = Market.lease(1);
    Item late = new Item.HandOff(lease, 0, m.active(lease, 1, 3), closeWithAStub(lease));
    assertThat(m.send(A, late)).isEqualTo(Refusal.INVALID);
  }

  private Item.Proven closeWithAStub(LeaseTerms lease) {
    Proxy stub = Market.proxy(lease).proxy().repaying(Side.SECOND);
    var version = new ChannelVersion(0, 1, 0, 0, stub.locks(lease), stub.leaf());
    m.run(A, new Item.ClaimChannel(0, m.onChannel(0, version)));
    m.endWindows();
    return new Item.Proven(stub, List.of());
  }

  private static LeaseTerms young(long nonce) {
    return new LeaseTerms(
        Hash.ZERO, List.of(A, H1, H2, B), List.of(0, 1, 2), STAKES, 2 * WINDOW, nonce);
  }
}
