package org.keelrow.protocol.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.keelrow.protocol.ledger.Market.A;
import static org.keelrow.protocol.ledger.Market.ARM_BY;
import static org.keelrow.protocol.ledger.Market.B;
import static org.keelrow.protocol.ledger.Market.BOND;
import static org.keelrow.protocol.ledger.Market.DEPOSIT;
import static org.keelrow.protocol.ledger.Market.H1;
import static org.keelrow.protocol.ledger.Market.H2;
import static org.keelrow.protocol.ledger.Market.STRANGER;
import static org.keelrow.protocol.ledger.Market.TOTAL;
import static org.keelrow.protocol.ledger.Market.WINDOW;
import static org.keelrow.protocol.ledger.Market.chunks;
import static org.keelrow.protocol.ledger.Market.handOff;
import static org.keelrow.protocol.ledger.Market.lease;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.rules.Refusal;
import org.opentest4j.MultipleFailuresError;

class FastHandOffsTest {
  private static final long HANDED_AT = 5;

  private final Market m = new Market();
  private final LeaseTerms lease = lease(0);
  private final Item fast = new Item.FastHandOff(lease, 0);

  @Test
  void itFundsThePotWithNoWindowAndNoLeaseSignatureAndNeverLapses() {
    long checks = m.scheme.checks;
    handOffFast();
    assertThat(m.scheme.checks).isEqualTo(checks + 1);
    m.until(10 * WINDOW);
    assertThat(m.status(lease).unjudged()).isEqualTo(new Status.Unjudged(H1, 0, TOTAL));
    assertThat(m.status(lease).pot()).isEqualTo(new Status.Pot(0, HANDED_AT));
    assertThat(m.channel(0).holds()).isEqualTo(2 * DEPOSIT - TOTAL);
    assertThat(m.balance(H1).bonded()).isEqualTo(BOND);
    assertThat(m.send(A, new Item.CollectPot(lease.address()))).isEqualTo(Refusal.NOT_READY);
  }

  @Test
  void itWaitsUntilNoPartyCanJoinTheLease() {
    LeaseTerms young =
        new LeaseTerms(
            lease.contract(), lease.parties(), lease.channels(), lease.stakes(), WINDOW, 0);
    // Parties join for half a window, and for four blocks at least.
    long lastJoin = 4;
    assertThat(Params.DEFAULT.lastJoin(1030)).isEqualTo(1015);
    m.until(lastJoin - 1);
    assertThat(m.send(H1, new Item.FastHandOff(young, 0))).isEqualTo(Refusal.NOT_READY);
    m.until(lastJoin);
    m.run(H1, new Item.FastHandOff(young, 0));
    assertThat(requireNonNull(m.status(young).pot()).height()).isLessThan(young.armBy());
  }

  @Test
  void itWaitsForAnEditionThatHasIt() {
    Market released = new Market(m.genesis.params(), Edition.FIRST, Bet.BOOK);
    released.until(ARM_BY);
    assertThat(released.send(H1, fast)).isEqualTo(Refusal.INVALID);
  }

  @Test
  void nothingDisplacesIt() {
    handOffFast();
    assertThat(m.send(B, new Item.FastHandOff(lease, 2))).isEqualTo(Refusal.ALREADY_DONE);
    assertThat(m.send(B, handOff(lease, 2, m.active(lease, 1, 99))))
        .isEqualTo(Refusal.ALREADY_DONE);
  }

  @Test
  void aVersionCoversItByTheHeightOfTheHandOffAndOnlyAfterAFullWindow() {
    handOffFast();
    m.until(50);
    assertThat(m.send(STRANGER, claim(null))).isEqualTo(Refusal.INVALID);
    m.run(B, claim(m.active(lease, 1, HANDED_AT)));
    m.until(50 + WINDOW);
    assertThat(m.status(lease).verdict()).isNull();
    m.block();
    assertThat(m.status(lease).verdict()).isInstanceOf(Verdict.HandedOff.class);
    assertThat(m.channel(0).unjudged()).isZero();
    assertThat(List.of(m.gain(H1), m.gain(B))).containsExactly(0L, 0L);
  }

  @Test
  void aLatePotGoesBackAndItsLeaseThenTakesOnlyFullHandOffs() {
    handOffFast();
    m.run(A, claim(m.active(lease, 1, HANDED_AT - 1)));
    m.endWindows();
    assertReturned(BOND);
    assertThat(m.status(lease).verdict()).isNull();
    assertThat(m.send(A, fast)).isEqualTo(Refusal.WRONG_STATE);
    m.run(A, handOff(lease, 0, m.active(lease, 2, 99)));
  }

  @Test
  void anAnswerThatCoversItUpholdsIt() {
    handOffFast();
    m.run(A, new Item.ClaimLease(lease, m.active(lease, 1, HANDED_AT - 1)));
    m.run(m.answer(lease, m.active(lease, 2, 99)));
    m.endWindows();
    assertThat(m.status(lease).verdict()).isInstanceOf(Verdict.HandedOff.class);
  }

  @Test
  void anInventedLeaseIsVoidAndItsSenderIsBarredFromThatChannel() {
    handOffFast();
    m.run(A, claim(null));
    m.endWindows();
    assertReturned(BOND);
    assertThat(m.status(lease).verdict()).isEqualTo(new Verdict.Voided());
    assertThat(m.send(H1, new Item.FastHandOff(lease(1), 0))).isEqualTo(Refusal.WRONG_STATE);
    m.run(A, new Item.FastHandOff(lease(1), 0));
    m.run(H1, new Item.FastHandOff(lease(2), 1));
  }

  @Test
  void closedReturnsItAtOnce() {
    handOffFast();
    m.run(A, claim(m.closed(lease, 7)));
    assertReturned(0);
    assertThat(m.status(lease).verdict()).isInstanceOf(Verdict.Closed.class);
  }

  @Test
  void onlyTheRemovalOfItsSenderCostsABondAndNeverTheClaimants() {
    handOffFast();
    m.run(A, claim(null));
    m.run(m.answer(lease, m.closed(lease, 7), A, H1));
    assertReturned(BOND);

    LeaseTerms other = lease(1);
    m.run(H2, new Item.FastHandOff(other, 2));
    m.run(B, new Item.ClaimPot(other.address(), null));
    m.run(m.answer(other, m.closed(other, 7), B));
    assertThat(List.of(m.gain(H2), m.gain(B))).containsExactly(0L, 0L);
  }

  @Test
  void aWindowFromBeforeItLeavesItUnjudgedAndAnyoneCanStillClaim() {
    m.until(HANDED_AT - 2);
    m.run(A, new Item.ClaimLease(lease, m.active(lease, 1, HANDED_AT - 1)));
    m.run(H1, fast);
    m.endWindows();
    assertThat(m.status(lease).unjudged()).isNotNull();
    m.run(H2, claim(null));
    m.endWindows();
    assertReturned(BOND);
  }

  @Test
  void aCopyOfAClaimFromBeforeItDoesNotClaimIt() {
    Item earlier = new Item.ClaimLease(lease, m.active(lease, 1, HANDED_AT - 1));
    m.until(HANDED_AT - 2);
    m.run(A, earlier);
    m.run(H1, fast);
    m.endWindows();
    assertThat(m.send(A, earlier)).isEqualTo(Refusal.ALREADY_DONE);
  }

  @Test
  void aClaimOnItDoesNotFirstActAsAnAnswerInAWindowFromBeforeIt() {
    Item claim = claim(m.active(lease, 2, 99));
    m.until(HANDED_AT - 2);
    m.run(A, new Item.ClaimLease(lease, m.active(lease, 1, HANDED_AT - 1)));
    m.run(H1, fast);
    assertThat(m.send(B, claim)).isEqualTo(Refusal.ALREADY_DONE);
    m.endWindows();
    m.run(B, claim);
  }

  @Test
  void aWindowFromBeforeItCanVoidIt() {
    m.until(HANDED_AT - 2);
    m.run(A, new Item.ClaimLease(lease, null));
    m.run(H1, fast);
    m.endWindows();
    assertReturned(BOND);
  }

  @Test
  void claimsOnPotsAreRationedWhateverTheyShow() {
    Market one = new Market(Market.params(1, WINDOW, Params.AS_MANY_AS_FIT));
    List<LeaseTerms> leases =
        IntStream.range(0, 9).mapToObj(i -> lease(Hash.ZERO, new Amounts(1, 1), i)).toList();
    one.until(ARM_BY);
    one.run(H1, leases.stream().map(l -> new Item.FastHandOff(l, 0)).toArray(Item[]::new));
    one.queue(
        A,
        leases.stream().map(l -> new Item.ClaimLease(l, one.active(l, 1, 2))).toArray(Item[]::new));
    one.ledger.nextBlock(0, 4, true);
    assertThat(one.ledger.openWindows()).isEqualTo(4);
  }

  @Test
  void claimsOnContractsShareThatRation() {
    Market one = new Market(Market.params(1, WINDOW, Params.AS_MANY_AS_FIT));
    one.queue(A, claims(0, 9));
    one.ledger.nextBlock(0, 4, true);
    assertThat(one.ledger.openWindows()).isEqualTo(4);
  }

  @Test
  void aRicherSendersClaimsLeaveOthersAShareOfThatRation() {
    Market two = richAndPoor();
    two.queue(A, claims(0, 40));
    two.queue(B, claims(40, 50));
    assertThat(claimsOf(B, two.ledger.nextBlock(0, 20, true))).isGreaterThan(1);
    assertThat(two.ledger.openWindows()).isEqualTo(20);
  }

  @Test
  void aRicherSendersSingleClaimsLeaveOthersAPlace() {
    Market two = richAndPoor();
    for (int i = 0; i < 40; i++) {
      two.queue(A, claims(i, i + 1));
    }
    two.queue(B, claims(40, 41));
    assertThat(claimsOf(B, two.ledger.nextBlock(0, 20, true))).isEqualTo(1);
  }

  @Test
  void aShareOfThatRationWhichIsNotTakenGoesToOthers() {
    Market two = richAndPoor();
    two.queue(A, claims(0, 40));
    two.queue(B, claims(40, 41));
    assertThat(claimsOf(A, two.ledger.nextBlock(0, 30, true))).isEqualTo(29);
  }

  private static Market richAndPoor() {
    return new Market(
        Market.params(30, WINDOW, Params.AS_MANY_AS_FIT),
        List.of(1_000_000_000_000L, 0L, 0L, 1_000_000L, 0L),
        List.of());
  }

  private static long claimsOf(int sender, Block block) {
    return block.statuses().stream()
        .filter(
            status ->
                status instanceof Status.Contract claimed
                    && claimed.window() != null
                    && claimed.window().sender() == sender)
        .count();
  }

  @Test
  void aReplicaThatRestartsWhileItIsJudgedGivesTheSameBlocks() {
    handOffFast();
    m.run(A, claim(null));
    assertThat(m.submit(m.answer(lease, m.closed(lease, 7), H1))).isNull();
    Ledger restarted =
        Ledger.read(m.genesis, m.scheme, Bet.BOOK, chunks(m.ledger.image()).iterator());
    assertThat(restarted.nextBlock()).isEqualTo(m.block());
    assertReturned(BOND);
  }

  @Test
  void aFullHandOffNeedsNoProofFromAClosedChannelUntilItsDeadline() {
    m.run(A, m.claimWithProxy(lease, 0));
    m.endWindows();
    long now = m.ledger.height();
    assertThat(m.send(H1, handOff(lease, 0, m.active(lease, 1, now)))).isEqualTo(Refusal.EXPIRED);
    m.run(H1, handOff(lease, 0, m.active(lease, 1, now + 1)));
  }

  @Test
  @ExpectedToFail(
      value = "seam-1: edition 3 lets an item act twice",
      withExceptions = MultipleFailuresError.class)
  void aCopyOfAClaimCostsItsSenderNothingAtTheThirdEdition() {
    Market old =
        new Market(
            Market.params(30, WINDOW, Params.AS_MANY_AS_FIT),
            Bet.BOOK.latest().numbered(3),
            Bet.BOOK);
    Item earlier = new Item.ClaimLease(lease, old.active(lease, 1, HANDED_AT - 1));
    old.until(HANDED_AT - 2);
    old.run(A, earlier);
    old.run(H1, fast);
    old.endWindows();
    long paid = old.balance(A).feesPaid();
    old.send(A, earlier);
    old.block();

    assertAll(() -> assertThat(old.balance(A).feesPaid()).isEqualTo(paid));
  }

  @Test
  @ExpectedToFail(
      value = "read-2: the ledger cannot tell many accounts from many parties",
      withExceptions = MultipleFailuresError.class)
  void aRicherPartysManyAccountsLeaveOthersAShareOfThatRation() {
    List<Long> balances = new ArrayList<>(List.of(0L, 0L, 0L, 1_000_000L));
    balances.addAll(Collections.nCopies(20, 50_000_000_000L));
    Market many = new Market(Market.params(30, WINDOW, Params.AS_MANY_AS_FIT), balances, List.of());
    for (int account = B + 1; account < balances.size(); account++) {
      for (int i = 0; i < 2; i++) {
        var terms = new ContractTerms(account, A, "bet", Bet.number(i), Hash.ZERO);
        many.queue(account, new Item.ClaimContract(terms, null));
      }
    }
    many.queue(B, claims(40, 50));
    Block block = many.ledger.nextBlock(0, 20, true);

    assertThat(many.ledger.openWindows()).isGreaterThanOrEqualTo(20);
    assertAll(() -> assertThat(claimsOf(B, block)).isGreaterThan(1));
  }

  private static Item[] claims(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(i -> new Item.ClaimContract(Market.contract(i), null))
        .toArray(Item[]::new);
  }

  private void handOffFast() {
    m.until(HANDED_AT - 1);
    m.run(H1, fast);
  }

  private Item claim(@Nullable SignedLease version) {
    return new Item.ClaimPot(lease.address(), version);
  }

  private void assertReturned(long bondLost) {
    assertThat(m.status(lease).pot()).isNull();
    assertThat(m.channel(0).holds()).isEqualTo(2 * DEPOSIT);
    assertThat(m.channel(0).unjudged()).isZero();
    assertThat(m.channel(0).bars(H1)).isEqualTo(bondLost > 0);
    assertThat(List.of(m.gain(A), m.gain(H1))).containsExactly(0L, -bondLost);
  }
}
