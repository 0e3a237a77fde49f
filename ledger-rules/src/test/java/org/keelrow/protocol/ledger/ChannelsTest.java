package org.keelrow.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.protocol.ledger.Market.A;
import static org.keelrow.protocol.ledger.Market.B;
import static org.keelrow.protocol.ledger.Market.BOND;
import static org.keelrow.protocol.ledger.Market.DEPOSIT;
import static org.keelrow.protocol.ledger.Market.H1;
import static org.keelrow.protocol.ledger.Market.STRANGER;
import static org.keelrow.protocol.ledger.Market.TOTAL;
import static org.keelrow.protocol.ledger.Market.WINDOW;
import static org.keelrow.protocol.ledger.Market.count;
import static org.keelrow.protocol.ledger.Market.handOff;
import static org.keelrow.protocol.ledger.Market.lease;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Lane;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.Withdrawal;
import org.keelrow.protocol.rules.Refusal;

class ChannelsTest {
  private final Market m = new Market();

  @Test
  void opensOnceForEachNonceAndTakesCumulativeDeposits() {
    m.run(A, new Item.OpenChannel(B, 1, 50));
    assertThat(m.send(A, new Item.OpenChannel(B, 1, 60))).isEqualTo(Refusal.ALREADY_DONE);
    assertThat(m.send(A, new Item.OpenChannel(A, 1, 60))).isEqualTo(Refusal.INVALID);
    m.run(A, new Item.Deposit(3, 80));
    m.run(B, new Item.Deposit(3, 5));
    assertThat(m.channel(3).deposited()).isEqualTo(new Amounts(80, 5));
    assertThat(m.gain(A)).isEqualTo(-80);
    assertThat(m.send(A, new Item.Deposit(3, 80))).isEqualTo(Refusal.ALREADY_DONE);
  }

  @Test
  void takesNothingFromAStranger() {
    for (Item item :
        List.of(new Item.Deposit(0, 1), new Item.ClaimChannel(0, null), withdraw(5, 0, 9))) {
      assertThat(m.send(STRANGER, item)).isEqualTo(Refusal.INVALID);
    }
  }

  @Test
  void paysTheWithdrawerWhoeverSendsItAndOnlyOnce() {
    m.run(H1, withdraw(300, 0, 9));
    assertThat(m.gain(A)).isEqualTo(300);
    assertThat(m.send(A, withdraw(300, 0, 9))).isEqualTo(Refusal.ALREADY_DONE);
    assertThat(m.send(A, withdraw(400, 0, 1))).isEqualTo(Refusal.EXPIRED);
    assertThat(m.send(A, withdraw(2 * DEPOSIT + 1, 0, 9))).isEqualTo(Refusal.INSUFFICIENT_FUNDS);
    Withdrawal alone = new Withdrawal(0, Side.FIRST, 400, 0, 9);
    assertThat(m.send(A, new Item.Withdraw(m.cosigned(alone, A, A))))
        .isEqualTo(Refusal.BAD_SIGNATURE);
  }

  /** The model's noFloor. */
  @Test
  void refusesAClaimBelowAWithdrawalsFloor() {
    m.run(A, withdraw(300, 4, 9));
    m.run(A, withdraw(301, 0, 9));
    assertThat(m.send(A, new Item.ClaimChannel(0, m.version(0, 3, 2, 0))))
        .isEqualTo(Refusal.EXPIRED);
    m.run(A, new Item.ClaimChannel(0, m.version(0, 4, 3, 50)));
    m.endWindows();
    assertThat(m.gain(A)).isEqualTo(DEPOSIT + 50);
    assertThat(m.gain(H1)).isEqualTo(DEPOSIT - 50);
  }

  @Test
  void aClaimStopsWithdrawalsAndClosingStopsDeposits() {
    m.run(A, new Item.ClaimChannel(0, null));
    assertThat(m.send(A, withdraw(1, 0, 99))).isEqualTo(Refusal.DISPUTED);
    m.run(A, new Item.Deposit(0, DEPOSIT + 1));
    m.endWindows();
    assertThat(m.send(A, new Item.Deposit(0, DEPOSIT + 2))).isEqualTo(Refusal.WRONG_STATE);
    assertThat(m.channel(0).holds()).isZero();
  }

  @Test
  void theHighestVersionStandsAndNoAnswerRestartsTheWindow() {
    m.run(A, new Item.ClaimChannel(0, m.version(0, 1, 0, 900)));
    assertThat(m.send(H1, new Item.ClaimChannel(0, m.version(0, 2, 1, 0))))
        .isEqualTo(Refusal.DISPUTED);
    m.until(WINDOW);
    assertThat(m.channel(0).window()).isEqualTo(new Status.Window(A, 1, 1 + WINDOW));
    Block last = m.run(new Answer.OnChannel(m.version(0, 2, 1, -40)));
    assertThat(count(last, Lane.LAST_ANSWERS)).isEqualTo(1);
    assertThat(m.channel(0).closed()).isTrue();
    assertThat(m.gain(H1)).isEqualTo(DEPOSIT + 40);
    assertThat(m.balance(H1).feesPaid()).isZero();
    assertThat(m.ledger.signedChannel(0)).isEqualTo(m.version(0, 2, 1, -40));
    assertThat(m.submit(new Answer.OnChannel(m.version(0, 3, 2, 0))))
        .isEqualTo(Refusal.WRONG_STATE);
  }

  @Test
  void refusesAnotherChannelsVersionAndHalfSignedOnes() {
    assertThat(m.send(H1, new Item.ClaimChannel(0, m.version(1, 1, 0, 0))))
        .isEqualTo(Refusal.INVALID);
    Cosigned<ChannelVersion> half = m.cosigned(m.version(0, 1, 0, 9).body(), A, A);
    assertThat(m.send(A, new Item.ClaimChannel(0, half))).isEqualTo(Refusal.BAD_SIGNATURE);
    m.run(A, new Item.ClaimChannel(0, null));
    assertThat(m.submit(new Answer.OnChannel(half))).isEqualTo(Refusal.BAD_SIGNATURE);
  }

  /** A claims at version 2. It proposes odd versions, and accepts even ones. */
  @ParameterizedTest
  @CsvSource({"3, 2, false", "5, 2, false", "5, 4, true", "4, 2, true"})
  void losesTheBondOnlyOnProofOfRevocation(long number, long base, boolean lost) {
    m.run(A, new Item.ClaimChannel(0, m.version(0, 2, 1, 0)));
    assertThat(m.balance(A).bonded()).isEqualTo(BOND);
    m.run(new Answer.OnChannel(m.version(0, number, base, 0)));
    m.endWindows();
    assertThat(m.balance(A).bondsLost()).isEqualTo(lost ? BOND : 0);
    assertThat(m.gain(A)).isEqualTo(lost ? DEPOSIT - BOND : DEPOSIT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void revocationCountsWhicheverAnswerComesFirst(boolean proofFirst) {
    m.run(A, new Item.ClaimChannel(0, m.version(0, 2, 1, 0)));
    List<Answer> answers =
        List.of(
            new Answer.OnChannel(m.version(0, 4, 2, 0)),
            new Answer.OnChannel(m.version(0, 5, 2, 0)));
    for (Answer answer : proofFirst ? answers : answers.reversed()) {
      assertThat(m.submit(answer)).isNull();
    }
    assertThat(m.ledger.waiting(Lane.ANSWERS)).isEqualTo(1);
    m.endWindows();
    assertThat(m.channel(0).shown()).isEqualTo(5);
    assertThat(m.balance(A).bondsLost()).isEqualTo(BOND);
  }

  /** The model's noCap. */
  @Test
  void neverPaysMoreThanItHolds() {
    m.run(A, new Item.ClaimChannel(0, m.version(0, 1, 0, In.MAX_CENTS)));
    m.endWindows();
    assertThat(m.gain(A)).isEqualTo(2 * DEPOSIT);
    assertThat(m.gain(H1)).isZero();
  }

  /** The model's noWait. */
  @Test
  void paysWhatItOwesWhenAPotComesBack() {
    m.run(A, new Item.ClaimChannel(0, null));
    LeaseTerms stale = lease(0);
    m.run(A, handOff(stale, 0, m.active(stale, 1, 99)));
    m.until(1 + WINDOW);
    assertThat(m.channel(0).owed()).isEqualTo(new Amounts(0, TOTAL));
    m.run(m.answer(stale, m.closed(stale, 0)));
    assertThat(m.channel(0).owed()).isEqualTo(Amounts.NONE);
    assertThat(m.gain(H1)).isEqualTo(DEPOSIT);
  }

  private Item withdraw(long total, long floor, long expiry) {
    return new Item.Withdraw(m.onChannel(0, new Withdrawal(0, Side.FIRST, total, floor, expiry)));
  }
}
