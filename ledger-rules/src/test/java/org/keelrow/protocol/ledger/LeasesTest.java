package org.keelrow.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.protocol.ledger.Market.A;
import static org.keelrow.protocol.ledger.Market.ARM_BY;
import static org.keelrow.protocol.ledger.Market.B;
import static org.keelrow.protocol.ledger.Market.BOND;
import static org.keelrow.protocol.ledger.Market.DEPOSIT;
import static org.keelrow.protocol.ledger.Market.FEE;
import static org.keelrow.protocol.ledger.Market.FUNDS;
import static org.keelrow.protocol.ledger.Market.H1;
import static org.keelrow.protocol.ledger.Market.H2;
import static org.keelrow.protocol.ledger.Market.STAKES;
import static org.keelrow.protocol.ledger.Market.STRANGER;
import static org.keelrow.protocol.ledger.Market.TOTAL;
import static org.keelrow.protocol.ledger.Market.WINDOW;
import static org.keelrow.protocol.ledger.Market.handOff;
import static org.keelrow.protocol.ledger.Market.lease;
import static org.keelrow.protocol.ledger.Market.proxy;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Lane;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Interest;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.rules.Refusal;

class LeasesTest {
  private final Market m = new Market();
  private final LeaseTerms lease = lease(0);
  private final SignedLease first = m.active(lease, 1, 20);

  @Test
  void aClaimWithNothingWaitsForArmByAndEndsVoid() {
    m.until(ARM_BY - 1);
    assertThat(m.send(H1, new Item.ClaimLease(lease, null))).isEqualTo(Refusal.NOT_READY);
    m.block();
    assertThat(m.send(STRANGER, new Item.ClaimLease(lease, null))).isEqualTo(Refusal.INVALID);
    m.run(H1, new Item.ClaimLease(lease, null));
    m.endWindows();
    assertThat(m.status(lease).verdict()).isEqualTo(new Verdict.Voided());
    assertThat(m.gain(H1)).isZero();
  }

  /** The model's voidAgain. */
  @Test
  void anArmedLeaseGetsNoVerdictAndCanNeverBeVoid() {
    m.until(ARM_BY);
    m.run(H1, new Item.ClaimLease(lease, null));
    m.run(m.answer(lease, first));
    m.endWindows();
    assertThat(m.status(lease).verdict()).isNull();
    assertThat(m.ledger.signedLease(lease.address())).isEqualTo(first);
    assertThat(m.send(H1, new Item.ClaimLease(lease, null))).isEqualTo(Refusal.ALREADY_DONE);
    assertThat(m.send(H1, new Item.ClaimLease(lease, first))).isEqualTo(Refusal.ALREADY_DONE);
  }

  @Test
  void aClaimInAnOpenWindowActsAsAnAnswer() {
    m.run(A, new Item.ClaimLease(lease, first));
    m.queue(B, new Item.ClaimLease(lease, m.active(lease, 2, 30)));
    m.block();
    assertThat(m.status(lease).shownRank()).isEqualTo(2);
    assertThat(m.status(lease).window()).isEqualTo(new Status.Window(A, 1, 1 + WINDOW));
    assertThat(m.balance(B).bonded()).isZero();
  }

  @Test
  void closedGivesTheVerdictAtOnceWithNoBond() {
    m.run(B, new Item.Transfer(0, A, FUNDS - 2 * FEE));
    m.run(B, new Item.ClaimLease(lease, m.closed(lease, 5)));
    assertThat(m.status(lease).verdict()).isEqualTo(new Verdict.Closed(5, List.of(3L, 3L)));
    assertThat(m.ledger.openWindows()).isZero();
  }

  @Test
  void refusesAnIncompleteVersion() {
    SignedLease partial = new SignedLease(first.version(), first.signatures().subList(1, 4));
    assertThat(m.send(A, new Item.ClaimLease(lease, partial))).isEqualTo(Refusal.BAD_SIGNATURE);
    assertThat(m.send(H1, handOff(lease, 0, partial))).isEqualTo(Refusal.INVALID);
    SignedLease padded =
        new SignedLease(first.version(), Collections.nCopies(4, first.signatures().getLast()));
    assertThat(m.send(H1, handOff(lease, 0, padded))).isEqualTo(Refusal.BAD_SIGNATURE);
    m.run(A, handOff(lease, 0, first));
    assertThat(m.submit(m.answer(lease, m.closed(lease(1), 0)))).isEqualTo(Refusal.BAD_SIGNATURE);
  }

  @Test
  void aHandOffMovesTheTotalAndEarnsInterestUpToItsHeight() {
    LeaseTerms large = lease(Hash.ZERO, new Amounts(DEPOSIT, DEPOSIT), 0);
    List<LeaseVersion.Loan> loans =
        List.of(
            new LeaseVersion.Loan(0, Interest.MAX_RATE_PPM), new LeaseVersion.Loan(7_900_000, 0));
    m.until(99);
    m.run(H1, handOff(large, 1, m.signed(large, new LeaseVersion.Active(1, 0, 9999, loans))));
    assertThat(m.channel(1).holds()).isZero();
    assertThat(m.channel(1).deposited()).isEqualTo(new Amounts(DEPOSIT, DEPOSIT));
    assertThat(m.channel(1).isUsable()).isTrue();
    m.endWindows();
    // $200 at 1,000% a year for 200 seconds is 1.27 cents.
    assertThat(m.status(large).verdict()).isEqualTo(new Verdict.HandedOff(1, List.of(1L, 7L)));
    assertThat(m.gain(H1)).isZero();
  }

  @Test
  void theFirstHandOffWinsAndTheOtherTakesNoPlaceOrFee() {
    m.queue(A, handOff(lease, 0, first));
    m.queue(B, handOff(lease, 2, first));
    assertThat(m.block().transactions()).isEqualTo(1);
    assertThat(m.ledger.totals().inPots()).isEqualTo(TOTAL);
    assertThat(m.ledger.totals().feesPaid()).isEqualTo(FEE);
    assertThat(m.ledger.waiting(Lane.HAND_OFFS)).isZero();
  }

  /** The model's aliasHop. */
  @Test
  void aHandOffComesFromThatHopsChannelAndOneOfItsParties() {
    assertThat(m.send(A, handOff(lease, 1, first))).isEqualTo(Refusal.INVALID);
    assertThat(m.send(A, handOff(lease, 3, first))).isEqualTo(Refusal.INVALID);
    LeaseTerms aliased = new LeaseTerms(Hash.ZERO, lease.parties(), List.of(0, 1, 0), STAKES, 0, 0);
    assertThat(m.send(A, handOff(aliased, 2, m.active(aliased, 1, 20)))).isEqualTo(Refusal.INVALID);
  }

  /** The model's partialPot. */
  @Test
  void aShortChannelHandsOffNothing() {
    LeaseTerms large = lease(Hash.ZERO, new Amounts(2 * DEPOSIT, 1), 0);
    assertThat(m.send(A, handOff(large, 0, m.active(large, 1, 20))))
        .isEqualTo(Refusal.INSUFFICIENT_FUNDS);
  }

  /** The model's handoffAfterVerdict. */
  @Test
  void noHandOffFollowsAVerdict() {
    m.run(B, new Item.ClaimLease(lease, m.closed(lease, 5)));
    assertThat(m.send(A, handOff(lease, 0, first))).isEqualTo(Refusal.ALREADY_DONE);
  }

  /** The model's highestDeadline. */
  @Test
  void aHandOffIsJudgedByTheDeadlineThatItShows() {
    m.run(B, new Item.ClaimLease(lease, m.active(lease, 2, 99)));
    m.until(20);
    assertThat(m.send(A, handOff(lease, 0, first))).isEqualTo(Refusal.EXPIRED);
    assertThat(m.send(A, handOff(lease, 0, m.closed(lease, 0)))).isEqualTo(Refusal.INVALID);
  }

  @Test
  void aTimelyHandOffStandsThoughAHigherVersionEndedSooner() {
    m.until(19);
    m.run(A, handOff(lease, 0, first));
    m.run(m.answer(lease, m.active(lease, 2, 5)));
    m.endWindows();
    assertThat(m.status(lease).verdict()).isInstanceOf(Verdict.HandedOff.class);
  }

  /** The model's notAfresh. */
  @Test
  void aHandOffOverAClaimOpensAFullWindow() {
    m.run(B, new Item.ClaimLease(lease, first));
    m.until(WINDOW);
    m.run(A, handOff(lease, 0, null));
    assertThat(m.status(lease).window())
        .isEqualTo(new Status.Window(A, WINDOW + 1, 2 * WINDOW + 1));
    assertThat(m.gain(B)).isZero();
  }

  /** The model's closingIsClosed and noLateHandoff. */
  @Test
  void onlyAClosedChannelTakesALateHandOff() {
    m.until(20);
    m.run(A, m.claimWithProxy(lease, 0));
    Item late = new Item.HandOff(lease, 0, first, proxy(lease));
    assertThat(m.send(A, late)).isEqualTo(Refusal.WRONG_STATE);
    assertThat(m.send(A, handOff(lease, 0, first))).isEqualTo(Refusal.EXPIRED);
    m.endWindows();
    m.run(A, late);
    m.endWindows();
    assertThat(m.status(lease).verdict()).isInstanceOf(Verdict.HandedOff.class);
  }

  @Test
  void pastTheDeadlineAClosedChannelNeedsAVersionAndThatLeasesProxy() {
    m.run(A, m.claimWithProxy(lease, 0));
    m.endWindows();
    m.until(((LeaseVersion.Active) first.version()).deadline());
    assertThat(m.send(A, handOff(lease, 0, first))).isEqualTo(Refusal.EXPIRED);
    assertThat(m.send(A, new Item.HandOff(lease, 0, null, proxy(lease))))
        .isEqualTo(Refusal.INVALID);
    LeaseTerms other = lease(1);
    for (Item.Proven proven : List.of(proxy(lease), proxy(other))) {
      assertThat(m.send(A, new Item.HandOff(other, 0, m.active(other, 1, 20), proven)))
          .isEqualTo(Refusal.INVALID);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, true", "1, false"})
  void closedReturnsThePotAndTheSendersRemovalCostsItsBond(int remover, boolean lost) {
    m.run(A, handOff(lease, 0, first));
    m.run(m.answer(lease, m.closed(lease, 0), H2, remover));
    assertThat(m.status(lease).pot()).isNull();
    assertThat(m.channel(0).holds()).isEqualTo(2 * DEPOSIT);
    assertThat(m.gain(A)).isEqualTo(lost ? -BOND : 0);
  }

  @Test
  void aRemovalCountsWithALaterCopyOfAnEqualAnswer() {
    m.run(A, handOff(lease, 0, first));
    assertThat(m.submit(m.answer(lease, m.closed(lease, 0)))).isNull();
    assertThat(m.submit(m.answer(lease, m.closed(lease, 0), H2))).isEqualTo(Refusal.ALREADY_DONE);
    m.run(m.answer(lease, m.closed(lease, 0), A));
    assertThat(m.balance(A).bondsLost()).isEqualTo(BOND);
  }

  @Test
  void aRemovalCostsNoBondOnAClaim() {
    m.run(A, new Item.ClaimLease(lease, first));
    m.run(m.answer(lease, m.closed(lease, 0), A));
    assertThat(m.gain(A)).isZero();
  }

  @Test
  void termsAloneHandNothingOff() {
    m.until(ARM_BY);
    assertThat(m.send(A, handOff(lease, 0, null))).isEqualTo(Refusal.INVALID);
    m.run(A, new Item.ClaimLease(lease, null));
    assertThat(m.send(A, handOff(lease, 0, null))).isEqualTo(Refusal.INVALID);
    m.block();
    assertThat(m.channel(0).holds()).isEqualTo(2 * DEPOSIT);
  }

  @Test
  void aHandOffOfTheHeldVersionKeepsToItsDeadline() {
    m.run(B, new Item.ClaimLease(lease, first));
    m.until(20);
    assertThat(m.send(A, handOff(lease, 0, null))).isEqualTo(Refusal.EXPIRED);
    m.run(A, handOff(lease, 0, m.active(lease, 2, 99)));
  }
}
