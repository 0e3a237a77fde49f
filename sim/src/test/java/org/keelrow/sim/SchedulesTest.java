package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Edition;

class SchedulesTest {
  private static final int SEEDS = 1000;

  /** The rarest situation comes up about once in 200 seeds, and any change draws them afresh. */
  private static final int MOST_SEEDS = 5000;

  @Test
  void everyPromiseHoldsInEverySituation() {
    Set<Situation> missed = EnumSet.allOf(Situation.class);
    for (long seed = 0; seed < (missed.isEmpty() ? SEEDS : MOST_SEEDS); seed++) {
      Schedule schedule = new Schedule(Plan.of(seed), null);
      assertThatCode(schedule::run).as("sim/run --trace %d", seed).doesNotThrowAnyException();
      missed.removeIf(situation -> situation.cameUpIn(schedule));
    }
    assertThat(missed).isEmpty();
  }

  /** Two proposals of a channel cross, and the winning one is lost twice. */
  @ParameterizedTest
  @ValueSource(longs = {2762, 710301})
  void aCrossedProposalGoesAgainInTime(long seed) {
    assertThatCode(Schedule.of(seed, null)::run).doesNotThrowAnyException();
  }

  /** Both ends of a contract cheat: beside a flood of claims, and with 34 pots. */
  @ParameterizedTest
  @ValueSource(longs = {12608019, 20011445})
  void theCheatsReleasesDoNotMultiply(long seed) {
    passes(seed);
  }

  /** Cheats hand over withheld renewals one by one, while a slow keeper answers their claims. */
  @Test
  void furtherAnswersDoNotCrowdOutFirstOnes() {
    passes(108315);
  }

  /** Cheats claim 45 contracts in one block, at versions that cost them no bond. */
  @Test
  void staleClaimsOnContractsComeNoFasterThanASlowKeeperAnswers() {
    passes(20191935);
  }

  /** A cheat claims old versions of 52 contracts at once, after their pots have paid. */
  @Test
  void staleClaimsAfterThePotsPaidUndoNoStep() {
    passes(20080035);
  }

  /** A cheat shows a higher version in the last block of a hub's lone withdrawal. */
  @Test
  void aHubProvesItsProxyAgainUnderAHigherVersion() {
    passes(272000898);
  }

  @Test
  void aChannelThatIsReopenedAsTheOwnersCashOutIsClosedToo() {
    passes(272005863);
  }

  @Test
  void aPotThatIsClaimedAsTheOwnersCashOutIsAuditedByItsVerdict() {
    passes(272017726);
  }

  @Test
  void anEndPaysTheInterestThatItSignedThoughItsHubThenAsksForLess() {
    passes(274027128);
  }

  @Test
  void aHubNeedsNoVerdictIfATornRenewalWouldPayTheSame() {
    passes(274070615);
  }

  @Test
  void aClosedChannelPaysInterestThatACheatOverpaid() {
    passes(274117269);
  }

  /** An approval that no person gave is withdrawn, and its step comes after it has lapsed. */
  @ParameterizedTest
  @ValueSource(longs = {30172293, 30036219, 30042576, 30157936})
  void aWithdrawnApprovalStaysWithdrawn(long seed) {
    passes(seed);
  }

  /** A lease catches up in the middle of a proposal, and has its channel claimed. */
  @ParameterizedTest
  @ValueSource(longs = {50100979, 50124879})
  void aPartyAcceptsNoVersionAfterItsClaim(long seed) {
    passes(seed);
  }

  /**
   * A hub's claims on torn opens wait behind the ration for longer than its neighbour's patience.
   */
  @Test
  void theRationClosesNoChannelBetweenHonestHubs() {
    passes(50020575);
  }

  /** The last block has 208 statuses, which take a slow party longer than a block to take in. */
  @Test
  void theBooksAgreeOnceTheLastBlockIsTakenIn() {
    passes(50030226);
  }

  /** A fenced copy, or a cheat's party on an old disk, hears of another copy's withdrawal. */
  @ParameterizedTest
  @ValueSource(longs = {50120534, 50129218, 50177416})
  void onlyAnOutdatedCopyFindsItselfInDebt(long seed) {
    passes(seed);
  }

  /** A cheat names a spare lease, and moves off it three blocks later, between two looks. */
  @Test
  void aLeaseThatBackedItsContractBrieflyIsIdleOnlyFromThen() {
    passes(70057886);
  }

  @Test
  void twoMonthsOfAStripThatAreAskedForInOneBlockHaveTheirOwnIds() {
    passes(91038820);
  }

  /** A notice takes an inquiry's place, and is answered in the same block. */
  @Test
  void noAnswerCutsAnInquiryShort() {
    passes(1808);
  }

  /** A cheat shows a half-signed proxy as its channel closes, and its lease has no verdict yet. */
  @Test
  void aPromisedHeightLeavesTimeForAVerdictAfterTheChannelCloses() {
    passes(7006838);
  }

  /** A closed lease gets its verdict one block before an end would have claimed its channel. */
  @Test
  void aPromisedHeightLeavesTimeForAVerdictAtTheEndOfTheWait() {
    passes(7070858);
  }

  @Test
  void aLoneWithdrawalIsNotTakenForALaterRequestOfTheSameCent() {
    passes(7024365);
  }

  @Test
  void aClosePaysTheRestOfAWithdrawal() {
    passes(7024999);
  }

  @Test
  void aGarbledProposalWithAHugeSlotStopsNobody() {
    passes(7074436);
  }

  @Test
  void theSecondEditionOwesCheatsNoAnswerByMandates() {
    passes(7105188);
  }

  @Test
  void aSeedReplaysExactly() {
    List<String> first = new ArrayList<>();
    List<String> second = new ArrayList<>();
    long fingerprint = new Schedule(Plan.of(19), first::add).run();
    assertThat(new Schedule(Plan.of(19), second::add).run()).isEqualTo(fingerprint);
    assertThat(second).isEqualTo(first).hasSizeGreaterThan(200);
    assertThat(new Schedule(Plan.of(19), null).run()).isEqualTo(fingerprint);
    assertThat(new Schedule(Plan.of(29), null).run()).isNotEqualTo(fingerprint);
  }

  @Test
  void hubsRemoveAProxyOfInterestInTime() {
    passes(7261395);
  }

  @Test
  void anEndWithNoStakeHandsOffASpareLeaseInTime() {
    Schedule.of(7263069, null).withoutPortfolios().run();
  }

  @Test
  void aPayoutIsLateOnlyIfTheLedgerHasRoom() {
    passes(7218349);
  }

  @Test
  void anEndWithNoStakeCollectsItsPotInTimeToo() {
    passes(7221995);
  }

  @Test
  void anEndCollectsItsPotInTime() {
    passes(7427096);
  }

  @Test
  void whatIsHalfSignedIsBackByItsPromisedHeight() {
    passes(7376129);
  }

  /** A cheat hands an end an extension 17 blocks after the lease's verdict. */
  @Test
  void aTermThatComesAfterTheVerdictPutsOffNoClaim() {
    passes(55004396);
  }

  /**
   * One hub lowers its rate before the first lease, and another raises its own by nearly as much.
   */
  @Test
  void anOpenThatIsStillUnansweredIsRenewedAtNoHigherPrice() {
    passes(56018014);
  }

  /** A close cuts a lease's window short in the block in which a hub's promise is first read. */
  @Test
  void aPromisedHeightIsBoundedByTheBlocksThatItsPartyCouldHaveRead() {
    passes(55007856);
  }

  /** A trade that stands late closes the portfolio out before the last call that was told. */
  @Test
  void aCloseOutIsToldThoughALaterCallWas() {
    assertThatCode(Schedule.of(3913, null)::run).doesNotThrowAnyException();
  }

  /** It is of a first term and of a joint version, whose record its successor has moved on. */
  @ParameterizedTest
  @ValueSource(longs = {590007184, 590012092})
  void aReplacedCopyMayShowASignatureThatItHadSaved(long seed) {
    assertThatCode(Schedule.of(seed, null)::run).doesNotThrowAnyException();
  }

  /** It is withdrawn before it has a lease, and the node begins another later. */
  @Test
  void aMoveThatTheNodeBeganDoesNotComeBackUnderItsId() {
    assertThatCode(Schedule.of(810038433, null)::run).doesNotThrowAnyException();
  }

  @Test
  void anOpenThatIsAcceptedInBlockZeroAndToldLateKeepsItsDate() {
    assertThatCode(Schedule.of(810062994, null)::run).doesNotThrowAnyException();
  }

  /** Its saves stall until the open has expired, and arrive while it is paused. */
  @Test
  void anOpensFirstOfferMayLeaveWithItsFailure() {
    assertThatCode(Schedule.of(810071353, null)::run).doesNotThrowAnyException();
  }

  /** A seed takes another course under each edition. */
  private static void passes(long seed) {
    assertThatCode(Schedule.of(seed, null).withoutPortfolios()::run).doesNotThrowAnyException();
    for (int edition = 2; edition <= Edition.LATEST; edition++) {
      assertThatCode(
              new Schedule(Plan.of(seed), Chain.BOOK.latest().numbered(edition), null)
                      .withoutPortfolios()
                  ::run)
          .doesNotThrowAnyException();
    }
  }
}
