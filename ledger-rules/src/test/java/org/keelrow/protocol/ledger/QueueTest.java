package org.keelrow.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelrow.protocol.ledger.Market.A;
import static org.keelrow.protocol.ledger.Market.B;
import static org.keelrow.protocol.ledger.Market.FEE;
import static org.keelrow.protocol.ledger.Market.FUNDS;
import static org.keelrow.protocol.ledger.Market.H1;
import static org.keelrow.protocol.ledger.Market.H2;
import static org.keelrow.protocol.ledger.Market.WINDOW;
import static org.keelrow.protocol.ledger.Market.chunks;
import static org.keelrow.protocol.ledger.Market.contract;
import static org.keelrow.protocol.ledger.Market.count;
import static org.keelrow.protocol.ledger.Market.funded;
import static org.keelrow.protocol.ledger.Market.handOff;
import static org.keelrow.protocol.ledger.Market.lease;
import static org.keelrow.protocol.ledger.Market.params;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Lane;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.rules.Refusal;

class QueueTest {
  private static final long FIXING = 10 * FEE;

  private static final Amounts TINY = new Amounts(1, 1);

  private int date;

  @Test
  void refusesForgedExpiredAndOversizedTransactions() {
    Market m = new Market();
    Item item = fixing();
    assertThat(m.submit(Tx.sign(m.network, A, m.key(B), 9, List.of(item))))
        .isEqualTo(Refusal.BAD_SIGNATURE);
    assertThat(m.submit(Tx.sign(Hash.ZERO, A, m.key(A), 9, List.of(item))))
        .isEqualTo(Refusal.BAD_SIGNATURE);
    assertThat(m.submit(m.tx(A, 0, item))).isEqualTo(Refusal.EXPIRED);
    assertThat(m.send(99, item)).isEqualTo(Refusal.NOT_FOUND);
    assertThat(m.send(A, fixings(400))).isEqualTo(Refusal.INVALID);
    assertThat(new Market(params(30, WINDOW, 2)).send(A, fixings(3))).isEqualTo(Refusal.INVALID);
  }

  @Test
  void aBadItemDoesNotSpoilItsTransaction() {
    Market m = new Market();
    m.run(
        A,
        handOff(lease(0), 0, m.active(lease(1), 1, 9)),
        handOff(lease(1), 0, m.active(lease(1), 1, 9)));
    assertThat(m.ledger.lease(lease(0).address())).isNull();
    assertThat(m.status(lease(1)).pot()).isNotNull();
  }

  @Test
  void repeatsAndHopelessItemsCostNoSignatureCheck() {
    Market m = new Market();
    Item item = timely(m, 0, 99);
    m.queue(A, item);
    long checks = m.scheme.checks;
    assertThat(m.submit(m.tx(A, 2000, item))).isEqualTo(Refusal.ALREADY_DONE);
    assertThat(m.send(A, timely(m, 1, 0))).isEqualTo(Refusal.EXPIRED);
    assertThat(m.scheme.checks).isEqualTo(checks);
    m.queue(H1, item);
    assertThat(m.scheme.checks).as("a fallback costs only its own signature").isEqualTo(checks + 1);
  }

  @Test
  void aRepeatExtendsTheExpiryWithoutGrowingTheQueue() {
    Market m = new Market(params(1, WINDOW, 1));
    Item kept = fixing();
    m.queue(A, fixing());
    assertThat(m.submit(m.tx(A, 1, kept))).isNull();
    assertThat(m.submit(m.tx(A, 1, fixing()))).isNull();
    assertThat(m.submit(m.tx(A, 9, kept))).isNull();
    assertThat(m.ledger.waiting(Lane.REST)).isEqualTo(3);
    m.until(5);
    assertThat(m.balance(A).feesPaid()).isEqualTo(2 * FIXING);
    assertThat(m.send(A, kept)).isEqualTo(Refusal.ALREADY_DONE);
  }

  @Test
  void eachLaneGetsItsFloorAndHandOffsTheRest() {
    Market m = new Market(params(60, WINDOW, 1));
    for (int i = 0; i < 70; i++) {
      m.queue(A, timely(m, i, 99));
      m.queue(B, new Item.ClaimContract(contract(i), null));
      m.queue(B, fixing());
    }
    assertThat(m.block().byLane()).containsExactly(0, 0, 56, 0, 2, 2);
    assertThat(m.block().byLane()).containsExactly(0, 0, 14, 0, 44, 2);
    assertThat(m.block().byLane()).containsExactly(0, 0, 0, 0, 24, 36);
  }

  @Test
  void furtherAnswersCannotCrowdOutHandOffs() {
    Market m = new Market(params(30, 30, 1));
    IntStream.range(0, 30).forEach(i -> m.queue(A, timely(m, i, 99)));
    m.block();
    for (int number = 2; number <= 3; number++) {
      for (int i = 0; i < 30; i++) {
        assertThat(m.submit(m.answer(tiny(i), m.active(tiny(i), number, 99)))).isNull();
        m.queue(A, timely(m, 100 * number + i, 99));
      }
      assertThat(count(m.block(), Lane.HAND_OFFS)).isEqualTo(number == 2 ? 1 : 29);
      if (number == 2) {
        m.block();
      }
    }
  }

  @Test
  void handOffsGoByEarliestDeadlineWithinAndBetweenSenders() {
    Market m = new Market(params(8, WINDOW, 1));
    for (int i = 0; i < 40; i++) {
      m.queue(i % 4, handOff(tiny(i), i % 4 < 2 ? 0 : 2, m.active(tiny(i), 1, 99)));
    }
    // Twice its share of the block, and behind all that it has queued already.
    IntStream.range(40, 44).forEach(i -> m.queue(A, timely(m, i, 1)));
    m.block();
    assertThat(IntStream.range(40, 44)).allMatch(i -> m.ledger.lease(tiny(i).address()) != null);
  }

  @Test
  void aPlaceIsFilledWithOneSendersMostUrgentHandOffs() {
    Market m = new Market(params(1, WINDOW, 10));
    m.replay(
        H1,
        IntStream.range(0, 10)
            .mapToObj(i -> Market.brief(tiny(i), 0, m.active(tiny(i), 1, 40), 1))
            .toArray(Item[]::new));
    m.replay(A, briefs(m, 30, 40, 99));
    m.replay(A, briefs(m, 20, 28, 60));
    IntStream.range(0, 16).forEach(i -> m.replay(A, brief(m, i, i < 10 ? 40 : 50)));
    m.until(2);
    assertThat(handedOff(m, 40)).as("the ten that both sent take one place").hasSize(20);
    assertThat(handedOff(m, 40)).containsSequence(9, 10, 11, 12, 13, 14, 15, 20, 21, 22, 23);
    m.until(4);
    assertThat(handedOff(m, 40)).hasSize(34);
    assertThat(m.balance(A).feesPaid() + m.balance(H1).feesPaid()).isEqualTo(34 * FEE);
  }

  @Test
  void whatIsLeftOfASplitTransactionWaitsByItsOwnDeadline() {
    Market m = new Market(params(1, WINDOW, 2));
    m.replay(A, brief(m, 0, 40));
    m.replay(A, brief(m, 1, 41), brief(m, 4, 99));
    m.replay(A, brief(m, 2, 50), brief(m, 3, 50));
    m.block();
    Ledger restored =
        Ledger.read(m.genesis, m.scheme, Bet.BOOK, chunks(m.ledger.image()).iterator());
    assertThat(restored.nextBlock()).isEqualTo(m.block());
    assertThat(handedOff(m, 5)).containsExactly(0, 1, 2, 3);
  }

  @Test
  void aPlaceHoldsNoMoreBytesThanATransaction() {
    Market m = new Market(params(1, WINDOW, Params.AS_MANY_AS_FIT));
    List<Item> all = List.of(briefs(m, 0, 120, 99));
    all.forEach(item -> m.replay(A, item));
    m.block();
    int fit = Tx.pack(m.ledger.network(), A, m.key(A), 99, all).getFirst().items().size();
    assertThat(handedOff(m, 120)).hasSizeBetween(fit - 1, fit);
  }

  @Test
  void fastHandOffsThatWereSentOneByOneShareAPlace() {
    Market m = new Market(params(1, WINDOW, 10));
    m.until(Market.ARM_BY + 1);
    IntStream.range(0, 14).forEach(i -> m.queue(A, new Item.FastHandOff(tiny(i), 0)));
    m.block();
    assertThat(handedOff(m, 14)).hasSize(10);
    m.block();
    assertThat(handedOff(m, 14)).hasSize(14);
  }

  @Test
  void aLogFromBeforePackingKeepsATransactionToAPlace() {
    Market m = new Market(params(1, WINDOW, 10));
    IntStream.range(0, 3).forEach(i -> m.replay(A, brief(m, i, 99)));
    m.ledger.nextBlock(0, 1, false);
    assertThat(handedOff(m, 3)).containsExactly(0);
  }

  @Test
  void falseDeadlinesLeaveOthersHalfTheirShare() {
    Market m = new Market(params(40, WINDOW, 1));
    for (int i = 0; i < 100; i++) {
      m.queue(A, timely(m, i, 5));
      m.queue(H1, timely(m, 100 + i, 9999));
    }
    m.block();
    assertThat(m.balance(H1).feesPaid()).isGreaterThanOrEqualTo(10);
  }

  @Test
  void sendersShareALaneByTheirDeposits() {
    Market m =
        new Market(
            params(10, WINDOW, 1),
            List.of(1_000_000L, 1_000_000L, 50_000L, 0L),
            List.of(funded(0, 3, 2_000_000)));
    for (int i = 0; i < 1000; i++) {
      IntStream.range(0, 3).forEach(sender -> m.queue(sender, fixing()));
    }
    m.until(81);
    assertThat(m.balance(0).feesPaid() / FIXING).isBetween(590L, 610L);
    assertThat(m.balance(1).feesPaid() / FIXING).isBetween(190L, 210L);
    assertThat(m.balance(2).feesPaid() / FIXING)
        .as("owed an eighth of a place a block")
        .isBetween(7L, 13L);
  }

  @Test
  void aCrowdOfTinyAccountsNeitherFillsALaneNorEvicts() {
    List<Long> balances = new ArrayList<>(Collections.nCopies(200, 100L));
    balances.set(0, FUNDS);
    Market m = new Market(params(2, WINDOW, Params.AS_MANY_AS_FIT), balances, List.of());
    IntStream.range(0, 5).forEach(_ -> m.queue(0, fixings(100)));
    List<@Nullable Refusal> crowd = new ArrayList<>();
    IntStream.range(1, 200).forEach(sender -> crowd.add(m.send(sender, fixings(100))));
    assertThat(crowd).contains(Refusal.OVERLOADED);
    IntStream.range(0, 5).forEach(_ -> m.queue(0, fixings(100)));
    m.until(6);
    assertThat(m.balance(0).feesPaid()).isEqualTo(10 * 100 * FIXING);
  }

  @Test
  void oneSenderCannotFillTheQueue() {
    Market m = new Market(params(1, WINDOW, Params.AS_MANY_AS_FIT));
    IntStream.range(0, 11).forEach(_ -> m.queue(A, fixings(100)));
    assertThat(m.send(A, fixings(100))).isEqualTo(Refusal.OVERLOADED);
    m.queue(B, fixings(100));
    m.until(3);
    m.queue(A, fixings(100));
  }

  @Test
  void aSnapshotHasWhatIsPublicAndWhatConcernsItsAccounts() {
    Market m = new Market();
    m.run(A, timely(m, 0, 99));
    m.run(A, new Item.ClaimContract(contract(1), null));
    Block snapshot = m.ledger.snapshot(List.of(H1, H2, H2, 99));
    assertThat(snapshot.snapshot()).isTrue();
    assertThat(snapshot.height()).isEqualTo(2);
    assertThat(snapshot.statuses().stream().filter(Status::isPublic)).hasSize(1 + 5 + 3);
    assertThat(snapshot.statuses().stream().filter(status -> !status.isPublic()))
        .containsExactlyInAnyOrder(m.balance(H1), m.balance(H2), m.status(tiny(0)));
    assertThat(m.ledger.snapshot(List.of(B)).statuses())
        .contains(m.ledger.contract(contract(1).address()));
  }

  @Test
  void listsOpenWindowsByTheirEnd() {
    Market m = new Market();
    m.run(B, new Item.ClaimLease(tiny(0), m.active(tiny(0), 1, 99)));
    m.run(A, new Item.ClaimChannel(0, null));
    m.run(A, timely(m, 0, 99));
    assertThat(m.ledger.endingFirst(9)).containsExactly(m.channel(0), m.status(tiny(0)));
    assertThat(m.ledger.endingFirst(1)).containsExactly(m.channel(0));
  }

  @Test
  void anImageIsUnmovedByLaterBlocksAndRefusedIfDamagedOrForeign() {
    Market m = new Market();
    m.queue(A, timely(m, 0, 99));
    Image image = m.ledger.image();
    Block next = m.block();
    List<byte[]> chunks = chunks(image);
    assertThat(Ledger.read(m.genesis, m.scheme, Bet.BOOK, chunks.iterator()).nextBlock())
        .isEqualTo(next);
    Genesis foreign = new Market(params(7, WINDOW, 1)).genesis;
    assertThatThrownBy(() -> Ledger.read(foreign, m.scheme, Bet.BOOK, chunks.iterator()))
        .hasMessageContaining("another network");
    chunks.removeLast();
    assertThatThrownBy(() -> Ledger.read(m.genesis, m.scheme, Bet.BOOK, chunks.iterator()))
        .hasMessageContaining("cut short");
    chunks.getFirst()[0] = 2;
    assertThatThrownBy(() -> Ledger.read(m.genesis, m.scheme, Bet.BOOK, chunks.iterator()))
        .hasMessageContaining("format 2");
  }

  private static LeaseTerms tiny(long nonce) {
    return lease(Hash.ZERO, TINY, nonce);
  }

  private static Item timely(Market m, long nonce, long deadline) {
    return handOff(tiny(nonce), 0, m.active(tiny(nonce), 1, deadline));
  }

  private static Item brief(Market m, long nonce, long deadline) {
    return Market.brief(tiny(nonce), 0, m.active(tiny(nonce), 1, deadline), 0);
  }

  private static Item[] briefs(Market m, int from, int to, long deadline) {
    return IntStream.range(from, to).mapToObj(i -> brief(m, i, deadline)).toArray(Item[]::new);
  }

  private static List<Integer> handedOff(Market m, int below) {
    return IntStream.range(0, below)
        .filter(i -> m.ledger.lease(tiny(i).address()) != null)
        .boxed()
        .toList();
  }

  private Item fixing() {
    return new Item.PostFixing("i".repeat(40), date++, 0, 0);
  }

  private Item[] fixings(int count) {
    return Stream.generate(this::fixing).limit(count).toArray(Item[]::new);
  }
}
