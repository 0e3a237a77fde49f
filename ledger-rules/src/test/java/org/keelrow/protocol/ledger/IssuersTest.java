package org.keelrow.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelrow.protocol.ledger.Market.A;
import static org.keelrow.protocol.ledger.Market.B;
import static org.keelrow.protocol.ledger.Market.FUNDS;
import static org.keelrow.protocol.ledger.Market.H1;
import static org.keelrow.protocol.ledger.Market.H2;
import static org.keelrow.protocol.ledger.Market.STRANGER;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Issuer;
import org.keelrow.protocol.chain.IssuerBook;
import org.keelrow.protocol.chain.IssuerOrder;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Payment;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.rules.Refusal;

class IssuersTest {
  private static final int BANK = STRANGER;

  private final Market m =
      new Market(
          new Params(2000, 30, 6, 24, Params.AS_MANY_AS_FIT, 1, 500),
          Bet.BOOK.latest().naming(List.of(new Issuer(BANK, 2, List.of(H1, H2, B)))),
          Bet.BOOK);

  @Test
  void badItemsChangeNothing() {
    m.run(A, new Item.Redeem(0, BANK, 50, ""));
    sign(IssuerOrder.issue(BANK, A, 9, "IN 1"), H1, H2);
    List<byte[]> before = Market.chunks(m.ledger.image());

    assertThat(m.send(A, new Item.Redeem(0, BANK, 50, ""))).isEqualTo(Refusal.ALREADY_DONE);
    assertThat(m.send(A, new Item.Redeem(1, B, 50, ""))).isEqualTo(Refusal.NOT_FOUND);
    assertThat(m.send(A, new Item.Redeem(1, BANK, FUNDS, "")))
        .isEqualTo(Refusal.INSUFFICIENT_FUNDS);
    assertThat(send(BANK, IssuerOrder.issue(BANK, A, 9, "IN 2"))).isEqualTo(Refusal.DECLINED);
    assertThat(send(B, IssuerOrder.issue(BANK, 99, 9, "IN 2"))).isEqualTo(Refusal.NOT_FOUND);
    assertThat(send(B, IssuerOrder.issue(BANK, A, In.MAX_CENTS, "IN 2")))
        .isEqualTo(Refusal.INVALID);
    assertThat(send(B, IssuerOrder.redeem(BANK, A, 1, 49, "OUT"))).isEqualTo(Refusal.INVALID);
    assertThat(send(B, IssuerOrder.redeem(BANK, A, 2, 50, "OUT"))).isEqualTo(Refusal.NOT_FOUND);
    assertThat(Market.chunks(m.ledger.image())).containsExactlyElementsOf(before);
  }

  @Test
  void aSignatureTooManyInOneBlockIsTakenAndIssuesNothing() {
    IssuerOrder order = IssuerOrder.issue(BANK, A, 9, "IN");
    sign(order, H1, H2, B);
    assertThat(m.gain(A)).isEqualTo(9);
    assertThat(List.of(H1, H2, B)).allMatch(signer -> m.balance(signer).transfers() == 1);
    assertThat(m.ledger.issuerBook(B, "").endorsements()).isEmpty();
    assertThatThrownBy(() -> m.ledger.rehearse(B, new Item.Endorse(0, order)))
        .hasMessageContaining("used in block 1, to issue $0.09");
  }

  @Test
  void aSignatureCountsOnlyWhileItIsFreshAndItsSignerIsOne() {
    IssuerOrder order = IssuerOrder.issue(BANK, A, 9, "IN");
    sign(order, H2);
    m.until(m.ledger.height() + m.genesis.params().issuerPatience());
    sign(order, B);
    assertThat(m.ledger.adopt(Bet.BOOK.latest())).isFalse();
    assertThat(name(new Issuer(BANK, 1, List.of(99)))).isFalse();
    assertThat(name(new Issuer(BANK, 2, List.of(H1, H2)))).isTrue();
    sign(order, H1);
    assertThat(m.gain(A)).isZero();
    sign(order, H2);
    assertThat(m.gain(A)).isEqualTo(9);
  }

  @Test
  void aRetiredIssuersRedemptionsGoBackAlsoAfterARestart() {
    IntStream.range(0, 8).forEach(n -> m.run(A, new Item.Redeem(n, BANK, 50, "")));
    assertThat(m.send(A, new Item.Redeem(8, BANK, 50, ""))).isEqualTo(Refusal.WRONG_STATE);
    sign(IssuerOrder.redeem(BANK, A, 1, 50, "OUT 1"), H1, H2);
    sign(IssuerOrder.redeem(BANK, A, 2, 50, "OUT 2"), H1);
    name(new Issuer(BANK, 0, List.of()));
    Ledger copy =
        Ledger.read(m.genesis, m.scheme, Bet.BOOK, Market.chunks(m.ledger.image()).iterator());
    assertThat(Market.chunks(copy.image()))
        .containsExactlyElementsOf(Market.chunks(m.ledger.image()));
    assertThat(copy.issuerBook(BANK, "out1").carriedOut()).hasSize(1);
    for (int i = 0; i < m.genesis.params().issuerPatience(); i++) {
      assertThat(copy.nextBlock()).isEqualTo(m.block());
    }
    assertThat(m.gain(A)).isEqualTo(-50);
  }

  @Test
  void aSignerSeesItsOwnRedemptionsHoweverManyOlderOnesWait() {
    int accounts = 135;
    Market busy =
        new Market(
            new Params(2000, 30, 6, 86_400, Params.AS_MANY_AS_FIT, 1, 500),
            m.directory.edition(),
            Bet.BOOK,
            Collections.nCopies(accounts, FUNDS),
            List.of());
    Item[] eight =
        IntStream.range(0, 8).mapToObj(n -> new Item.Redeem(n, BANK, 50, "")).toArray(Item[]::new);
    IntStream.range(BANK + 1, accounts).forEach(member -> busy.run(member, eight));
    busy.run(B, eight);

    IssuerBook book = busy.ledger.issuerBook(B, "");
    assertThat(book.redemptionsOpen()).isEqualTo(1048);
    assertThat(book.redemptions())
        .hasSize(IssuerBook.MOST_REDEMPTIONS)
        .map(open -> open.asked().from())
        .startsWith(BANK + 1)
        .filteredOn(member -> member == B)
        .hasSize(8);

    int newest = accounts - 1;
    assertThat(book.redemptions()).noneMatch(open -> open.asked().from() == newest);
    assertThat(busy.ledger.issuerBook(B, IssuerOrder.endOf(newest, 8)).redemptions())
        .hasSize(IssuerBook.MOST_REDEMPTIONS)
        .anyMatch(open -> open.asked().from() == newest && open.asked().number() == 8);
  }

  @Test
  void usedReferencesLeaveTheHeapAndStillActOnce() {
    var ledger = new Ledger(m.genesis, m.scheme, Bet.BOOK, new HeapColdStore());
    for (int n = 0; n < 1000; n++) {
      for (int signer : List.of(H1, H2)) {
        ledger.submit(
            m.tx(signer, 9999, new Item.Endorse(n, IssuerOrder.issue(BANK, A, 1, "IN-" + n))));
      }
      ledger.nextBlock();
      ledger.moveFinished(500);
    }
    assertThat(ledger.totals().banked().issued()).isEqualTo(1000);
    assertThat(Market.chunks(ledger.image()).stream().mapToInt(chunk -> chunk.length).sum())
        .isLessThan(1500);
    assertThat(
            ledger.submit(
                m.tx(B, 9999, new Item.Endorse(0, IssuerOrder.issue(BANK, B, 1, "in-7")))))
        .isNull();
    assertRefusal(ledger.nextBlock(), Refusal.WRONG_STATE);
    assertThat(ledger.totals().banked().issued()).isEqualTo(1000);
    assertThat(ledger.statusSnapshot(null).toBlock().statuses())
        .hasSameSizeAs(m.ledger.statusSnapshot(null).toBlock().statuses());
  }

  @Test
  void whatOneAccountCanMakeOthersKeepIsBounded() {
    for (int n = 0; n < 256; n++) {
      m.queue(B, new Item.Endorse(n, IssuerOrder.issue(BANK, A, 1, "IN-" + n)));
    }
    m.until(10);
    assertThat(send(B, IssuerOrder.issue(BANK, A, 1, "more"))).isEqualTo(Refusal.WRONG_STATE);

    Item[] transfers =
        IntStream.range(0, 99).mapToObj(n -> new Item.Transfer(n, B, 1)).toArray(Item[]::new);
    assertThat(m.run(A, transfers).statuses()).filteredOn(Payment.class::isInstance).hasSize(16);
  }

  @Test
  void aRedemptionsEndIsKeptAndASignatureThatCameTooLateIsToldSo() {
    m.run(A, new Item.Redeem(0, BANK, 50, ""), new Item.Redeem(1, BANK, 50, ""));
    IssuerOrder paid = IssuerOrder.redeem(BANK, A, 1, 50, "OUT");
    sign(paid, H1, H2);
    assertRefusal(
        m.run(B, new Item.Endorse(0, IssuerOrder.redeem(BANK, A, 2, 50, "out"))),
        Refusal.WRONG_STATE);
    m.until(m.ledger.height() + m.genesis.params().issuerPatience());
    assertRefusal(
        m.run(B, new Item.Endorse(1, IssuerOrder.redeem(BANK, A, 2, 50, "LATE"))),
        Refusal.NOT_FOUND);

    assertThat(m.gain(A)).isEqualTo(-50);
    Ledger copy =
        Ledger.read(m.genesis, m.scheme, Bet.BOOK, Market.chunks(m.ledger.image()).iterator());
    assertThat(List.of(1, 2, 3))
        .flatMap(number -> copy.issuerBook(B, IssuerOrder.endOf(A, number)).carriedOut())
        .map(end -> end.order().essence())
        .containsExactly(paid, IssuerOrder.giveBack(BANK, A, 2, ""));
  }

  private static void assertRefusal(Block block, Refusal code) {
    assertThat(block.statuses().stream().filter(Payment.class::isInstance).map(Payment.class::cast))
        .singleElement()
        .matches(
            told ->
                told.kind() == Payment.Kind.SIGNATURE_REFUSED
                    && told.reference().equals(code.name()));
  }

  private boolean name(Issuer issuer) {
    return m.ledger.adopt(Bet.BOOK.latest().naming(List.of(issuer)));
  }

  private @Nullable Refusal send(int signer, IssuerOrder order) {
    return m.send(signer, new Item.Endorse(m.balance(signer).transfers(), order));
  }

  private void sign(IssuerOrder order, int... signers) {
    IntStream.of(signers).forEach(signer -> assertThat(send(signer, order)).isNull());
    m.block();
  }
}
