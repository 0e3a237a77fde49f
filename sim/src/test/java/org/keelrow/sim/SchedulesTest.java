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

class SchedulesTest {
  private static final int SEEDS = 1000;

  @Test
  void everyPromiseHoldsInEverySituation() {
    Set<Situation> missed = EnumSet.allOf(Situation.class);
    for (long seed = 0; seed < SEEDS; seed++) {
      Schedule schedule = new Schedule(Plan.of(seed), null);
      assertThatCode(schedule::run).as("sim/run --trace %d", seed).doesNotThrowAnyException();
      missed.removeIf(situation -> situation.cameUpIn(schedule));
    }
    assertThat(missed).isEmpty();
  }

  /** Both ends of a contract cheat: beside a flood of claims, and with 34 pots. */
  @ParameterizedTest
  @ValueSource(longs = {12608019, 20011445})
  void theCheatsReleasesDoNotMultiply(long seed) {
    assertThatCode(new Schedule(Plan.of(seed), null)::run).doesNotThrowAnyException();
  }

  /** Cheats hand over withheld renewals one by one, while a slow keeper answers their claims. */
  @Test
  void furtherAnswersDoNotCrowdOutFirstOnes() {
    assertThatCode(new Schedule(Plan.of(108315), null)::run).doesNotThrowAnyException();
  }

  /** Cheats claim 45 contracts in one block, at versions that cost them no bond. */
  @Test
  void staleClaimsOnContractsComeNoFasterThanASlowKeeperAnswers() {
    assertThatCode(new Schedule(Plan.of(20191935), null)::run).doesNotThrowAnyException();
  }

  /** A cheat claims old versions of 52 contracts at once, after their pots have paid. */
  @Test
  void staleClaimsAfterThePotsPaidUndoNoStep() {
    assertThatCode(new Schedule(Plan.of(20080035), null)::run).doesNotThrowAnyException();
  }

  /** An approval that no person gave is withdrawn, and its step comes after it has lapsed. */
  @ParameterizedTest
  @ValueSource(longs = {30172293, 30036219, 30042576, 30157936})
  void aWithdrawnApprovalStaysWithdrawn(long seed) {
    assertThatCode(new Schedule(Plan.of(seed), null)::run).doesNotThrowAnyException();
  }

  /** A lease catches up in the middle of a proposal, and has its channel claimed. */
  @ParameterizedTest
  @ValueSource(longs = {50100979, 50124879})
  void aPartyAcceptsNoVersionAfterItsClaim(long seed) {
    assertThatCode(new Schedule(Plan.of(seed), null)::run).doesNotThrowAnyException();
  }

  /**
   * A hub's claims on torn opens wait behind the ration for longer than its neighbour's patience.
   */
  @Test
  void theRationClosesNoChannelBetweenHonestHubs() {
    assertThatCode(new Schedule(Plan.of(50020575), null)::run).doesNotThrowAnyException();
  }

  /** The last block has 208 statuses, which take a slow party longer than a block to take in. */
  @Test
  void theBooksAgreeOnceTheLastBlockIsTakenIn() {
    assertThatCode(new Schedule(Plan.of(50030226), null)::run).doesNotThrowAnyException();
  }

  /** A fenced copy, or a cheat's party on an old disk, hears of another copy's withdrawal. */
  @ParameterizedTest
  @ValueSource(longs = {50120534, 50129218, 50177416})
  void onlyAnOutdatedCopyFindsItselfInDebt(long seed) {
    assertThatCode(new Schedule(Plan.of(seed), null)::run).doesNotThrowAnyException();
  }

  /** A cheat names a spare lease, and moves off it three blocks later, between two looks. */
  @Test
  void aLeaseThatBackedItsContractBrieflyIsIdleOnlyFromThen() {
    assertThatCode(new Schedule(Plan.of(70057886), null)::run).doesNotThrowAnyException();
  }

  @Test
  void twoMonthsOfAStripThatAreAskedForInOneBlockHaveTheirOwnIds() {
    assertThatCode(new Schedule(Plan.of(91038820), null)::run).doesNotThrowAnyException();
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
}
