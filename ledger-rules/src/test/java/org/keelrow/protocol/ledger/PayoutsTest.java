package org.keelrow.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.protocol.ledger.Market.A;
import static org.keelrow.protocol.ledger.Market.ARM_BY;
import static org.keelrow.protocol.ledger.Market.B;
import static org.keelrow.protocol.ledger.Market.BOND;
import static org.keelrow.protocol.ledger.Market.DEPOSIT;
import static org.keelrow.protocol.ledger.Market.H1;
import static org.keelrow.protocol.ledger.Market.H2;
import static org.keelrow.protocol.ledger.Market.STAKES;
import static org.keelrow.protocol.ledger.Market.STRANGER;
import static org.keelrow.protocol.ledger.Market.TOTAL;
import static org.keelrow.protocol.ledger.Market.contract;
import static org.keelrow.protocol.ledger.Market.handOff;
import static org.keelrow.protocol.ledger.Market.lease;
import static org.keelrow.protocol.ledger.Market.proxy;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.Release;
import org.keelrow.protocol.rules.Refusal;

class PayoutsTest {
  private static final long MATURITY = 40;

  private final Market m = new Market();
  private final ContractTerms contract = contract(MATURITY);
  private final LeaseTerms lease = lease(contract.address(), STAKES, 0);
  private final Item collect = new Item.CollectPot(lease.address());

  /** Hubs earn 3 cents each, which A pays. Under a hand-off the stakes are in the pot. */
  @ParameterizedTest
  @CsvSource({
    "void, 0, 0, 0",
    "closed, -1106, 3, 1100",
    "0, -1206, 3, -800",
    "1, -1206, 3, -800",
    "2, -1206, 3, -800"
  })
  void everyVerdictRepaysBothHubs(String verdict, long a, long hub, long b) {
    m.until(ARM_BY);
    switch (verdict) {
      case "void" -> m.run(B, new Item.ClaimLease(lease, null));
      case "closed" -> m.run(B, new Item.ClaimLease(lease, m.closed(lease, 100)));
      default -> {
        int hop = Integer.parseInt(verdict);
        m.run(hop, handOff(lease, hop, m.active(lease, 1, 99)));
      }
    }
    IntStream.range(0, 3).forEach(hop -> m.run(hop, m.claimWithProxy(lease, hop)));
    m.endWindows();
    for (int hop = 0; hop < 3; hop++) {
      m.run(hop + 1, new Item.PayProxy(hop, proxy(lease)));
      assertThat(m.send(hop, new Item.PayProxy(hop, proxy(lease)))).isEqualTo(Refusal.ALREADY_DONE);
    }
    assertThat(List.of(m.gain(A), m.gain(H1), m.gain(H2), m.gain(B)))
        .containsExactly(DEPOSIT + a, 2 * DEPOSIT + hub, 2 * DEPOSIT + hub, DEPOSIT + b);
    assertThat(m.ledger.totals().inChannels()).isZero();
  }

  /** The model's naive. */
  @Test
  void aProxyPastItsDeadlineStillWaitsForTheVerdict() {
    m.run(A, m.claimWithProxy(lease, 0));
    m.run(A, new Item.ClaimLease(lease, m.active(lease, 1, 5)));
    m.until(50);
    assertThat(m.send(A, new Item.PayProxy(0, proxy(lease)))).isEqualTo(Refusal.NOT_READY);
  }

  @Test
  void aProxyIsPaidOnlyFromAClosedChannelOnItsPathByProof() {
    LeaseTerms elsewhere =
        new LeaseTerms(Hash.ZERO, lease.parties(), List.of(1, 0, 2), STAKES, 0, 0);
    for (LeaseTerms terms : List.of(lease, elsewhere)) {
      m.run(A, new Item.ClaimLease(terms, m.closed(terms, 0)));
    }
    m.run(A, m.claimWithProxy(elsewhere, 1));
    assertThat(m.send(A, new Item.PayProxy(0, proxy(lease)))).isEqualTo(Refusal.WRONG_STATE);
    m.endWindows();
    assertThat(m.send(A, new Item.PayProxy(0, proxy(lease)))).isEqualTo(Refusal.INVALID);
    assertThat(m.send(A, new Item.PayProxy(0, proxy(elsewhere)))).isEqualTo(Refusal.INVALID);
  }

  /** The model's earlyPot and noExpiry. */
  @Test
  void aReleasePaysOnceAfterTheVerdictAndBeforeItsExpiry() {
    m.run(A, handOff(lease, 0, m.active(lease, 1, 99)));
    assertThat(m.send(A, release(99, A))).isEqualTo(Refusal.NOT_READY);
    m.endWindows();
    assertThat(m.send(A, release(m.ledger.height(), A))).isEqualTo(Refusal.EXPIRED);
    assertThat(m.send(B, release(99, B))).isEqualTo(Refusal.BAD_SIGNATURE);
    assertThat(m.send(H1, release(99, A))).isEqualTo(Refusal.INVALID);
    m.run(B, release(m.ledger.height() + 1, A));
    assertPaid(300);
    assertThat(m.send(A, release(99, A))).isEqualTo(Refusal.ALREADY_DONE);
  }

  /** The model's settledAtOnce. */
  @Test
  void aSettledVersionPaysOnlyAfterItsWindow() {
    handedOff(lease);
    assertThat(m.send(A, collect)).isEqualTo(Refusal.NOT_READY);
    m.run(A, new Item.ClaimContract(contract, settled(1, 700)));
    assertThat(m.send(A, collect)).isEqualTo(Refusal.NOT_READY);
    m.run(new Answer.OnContract(settled(2, -50)));
    m.endWindows();
    m.run(B, collect);
    assertThat(m.status(lease).potPaid()).isEqualTo(new Amounts(1150, 850));
    assertThat(m.balance(A).bondsLost()).isEqualTo(BOND);
    assertThat(m.ledger.signedContract(contract.address())).isEqualTo(settled(2, -50));
    assertThat(m.send(A, new Item.ClaimContract(contract, settled(3, 0))))
        .isEqualTo(Refusal.DISPUTED);
  }

  @Test
  void aLiveContractPaysByItsRulesAtMaturity() {
    frozenAt(running(Bet.number(20)));
    m.run(STRANGER, new Item.PostFixing("index", 1, 0, 5));
    m.until(MATURITY - 2);
    assertThat(m.send(A, collect)).isEqualTo(Refusal.NOT_READY);
    m.block();
    m.run(A, collect);
    assertPaid(1225);
  }

  @Test
  void anOutcomeIsCappedByTheStakes() {
    frozenAt(running(Bet.number(Long.MAX_VALUE)));
    m.until(MATURITY);
    m.run(A, collect);
    assertPaid(TOTAL);
  }

  @Test
  void aStateThatTheRulesRefusePaysTheStakes() {
    frozenAt(running(Blob.EMPTY));
    m.until(MATURITY);
    m.run(A, collect);
    assertPaid(STAKES.first());
  }

  /** The model's otherAtNamed. */
  @Test
  void aPotThatTheVersionDoesNotNamePaysItsOwnStakes() {
    LeaseTerms other = lease(contract.address(), new Amounts(4, 10), 1);
    handedOff(other);
    frozenAt(settled(1, 700));
    m.run(A, new Item.CollectPot(other.address()));
    assertThat(m.status(other).potPaid()).isEqualTo(new Amounts(4, 10));
  }

  @Test
  void aPotWithOtherEndsPaysItsOwnStakes() {
    LeaseTerms other =
        new LeaseTerms(contract.address(), List.of(A, H1, H2), List.of(0, 1), STAKES, 0, 0);
    handedOff(other);
    frozenAt(
        m.cosigned(
            new ContractVersion(contract.address(), 1, 0, other.address(), true, 700, Blob.EMPTY),
            A,
            B));
    m.run(H2, new Item.CollectPot(other.address()));
    assertThat(m.gain(H2)).isEqualTo(STAKES.second());
  }

  @Test
  void versionZeroRefundsAndOnlyAnEndMayClaim() {
    assertThat(m.send(H1, new Item.ClaimContract(contract, null))).isEqualTo(Refusal.INVALID);
    assertThat(m.send(A, new Item.ClaimContract(contract(1), settled(1, 0))))
        .isEqualTo(Refusal.INVALID);
    frozenAt(null);
    m.run(A, collect);
    assertPaid(STAKES.first());
  }

  @Test
  void aReleaseStillPaysAfterAFreeze() {
    frozenAt(running(Bet.number(20)));
    m.run(A, release(99, A));
    assertPaid(300);
    assertThat(m.send(A, collect)).isEqualTo(Refusal.ALREADY_DONE);
  }

  private void handedOff(LeaseTerms terms) {
    m.run(A, handOff(terms, 0, m.active(terms, 1, 99)));
    m.endWindows();
  }

  private void frozenAt(@Nullable Cosigned<ContractVersion> version) {
    handedOff(lease);
    m.run(B, new Item.ClaimContract(contract, version));
    m.endWindows();
  }

  private void assertPaid(long left) {
    assertThat(List.of(m.gain(A), m.gain(B))).containsExactly(left, TOTAL - left);
  }

  private Cosigned<ContractVersion> settled(long number, long gain) {
    return m.cosigned(
        new ContractVersion(
            contract.address(), number, number - 1, lease.address(), true, gain, Blob.EMPTY),
        A,
        B);
  }

  private Cosigned<ContractVersion> running(Blob state) {
    return m.cosigned(
        new ContractVersion(contract.address(), 1, 0, lease.address(), false, 0, state), A, B);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void payoutsThatWereSentOneByOneShareAPlaceFromTheSecondEdition(boolean upgraded) {
    Market small = new Market(Market.params(30, Market.WINDOW, 4), Edition.FIRST, Bet.BOOK);
    List<LeaseTerms> leases =
        IntStream.range(0, 7).mapToObj(i -> lease(Hash.ZERO, new Amounts(1, 1), i)).toList();
    leases.forEach(terms -> small.run(A, handOff(terms, 0, small.active(terms, 1, 99))));
    small.endWindows();
    if (upgraded) {
      small.ledger.adopt(Bet.BOOK.latest());
      small.block();
    }
    for (int i = 0; i < leases.size(); i++) {
      Release release = new Release(leases.get(i).address(), 1, 99);
      small.queue(B, new Item.ReleasePot(small.cosigned(release, A, B)));
      if (i == 4) {
        small.queue(B, new Item.Transfer(0, A, 1));
      }
    }
    // Four releases, the fifth, the transfer, and the last two.
    assertThat(small.block().transactions()).isEqualTo(upgraded ? 4 : 8);
    assertThat(small.ledger.totals().inPots()).isZero();
  }

  private Item release(long expiry, int firstSigner) {
    return new Item.ReleasePot(
        m.cosigned(new Release(lease.address(), 300, expiry), firstSigner, B));
  }
}
