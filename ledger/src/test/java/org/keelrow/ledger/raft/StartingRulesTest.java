package org.keelrow.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class StartingRulesTest {
  private static final List<Integer> THREE = List.of(0, 1, 2);
  private static final List<Integer> FIVE = List.of(0, 1, 2, 3, 4);

  @Test
  void duringAChangeItNeedsTheTermsOfBothGroups() {
    var standing = new Standing(0, () -> List.of(THREE, FIVE));
    List.of(1, 3, 4).forEach(peer -> standing.heard(peer, 7));
    assertThat(standing.knowsTerms()).isFalse();
    standing.heard(2, 7);
    assertThat(standing.knowsTerms()).isTrue();
  }

  @Test
  void aNewcomersVoteDoesNotPayForADoubtAmongTheOld() {
    var ballot = new Ballot(1, false, false, List.of(FIVE, THREE));
    assertThat(ballot.counts(3, true)).isFalse();
    assertThat(ballot.counts(1, true)).isFalse();
    assertThat(ballot.counts(2, true)).isTrue();
  }

  @Test
  void anEmptyDiskIsSoundOnlyAtAReplicaThatHasNoSeatYet() {
    for (int self : List.of(0, 3)) {
      var standing = new Standing(self, () -> List.of(THREE));
      standing.blank();
      List.of(1, 2).forEach(peer -> standing.heard(peer, 7));
      assertThat(standing.knowsTerms()).isTrue();
      assertThat(standing.asVoter())
          .isEqualTo(self == 0 ? Ballot.Voter.DAMAGED : Ballot.Voter.SOUND);
    }
  }

  @Test
  void anEmptyDiskBesideEmptyOnesTakesNoPartUntilItsOperatorSaysSoOrAnotherHasALedger() {
    for (boolean isTold : List.of(true, false)) {
      var standing = new Standing(0, () -> List.of(THREE));
      standing.blank();
      List.of(1, 2).forEach(peer -> standing.heard(peer, 0));
      assertThatIOException().isThrownBy(standing::floor);
      assertThat(standing.waitsToBegin()).isTrue();

      if (isTold) {
        standing.begin();
      } else {
        standing.heard(2, 7);
      }

      assertThat(standing.knowsTerms()).isTrue();
      assertThat(standing.waitsToBegin()).isFalse();
      assertThat(standing.isDamaged()).isNotEqualTo(isTold);
    }
  }

  @Test
  void oneOfFiveNeedsTheTermsOfThreeOthersAndVotesOnlyAboveThem() throws IOException {
    var standing = new Standing(0, () -> List.of(FIVE));
    standing.heard(1, 7);
    standing.heard(1, 7);
    standing.heard(2, 4);
    assertThatIOException().isThrownBy(standing::floor);

    standing.heard(3, 2);

    assertThat(standing.floor()).isEqualTo(7);
    assertThatIOException().isThrownBy(() -> standing.checkMayVoteIn(7));
    standing.checkMayVoteIn(8);
  }

  @Test
  void whileAnElectionFromBeforeItsStartMayBeUnderWayItNeedsEveryTerm() throws IOException {
    var standing = new Standing(0, () -> List.of(FIVE));
    standing.heardEarly(1, 7);
    standing.heardEarly(2, 7);
    standing.heardEarly(3, 7);
    assertThatIOException().isThrownBy(standing::floor);

    standing.heardEarly(4, 8);

    assertThat(standing.floor()).isEqualTo(8);
  }

  @Test
  void exactlyOneVoteInDoubtIsStruckOut() {
    var ballot = new Ballot(1, false, false, List.of(FIVE));
    assertThat(ballot.counts(1, false)).isTrue();
    assertThat(ballot.counts(1, true)).isFalse();
    assertThat(ballot.counts(1, true)).isTrue();
  }

  @Test
  void aCandidateInDoubtPaysForItsOwnVoteOnce() {
    var ballot = new Ballot(1, false, true, List.of(FIVE));
    assertThat(ballot.counts(1, false)).isFalse();
    assertThat(ballot.counts(1, true)).isTrue();
  }

  @Test
  void askingAVoterAgainIsANewRound() {
    var ballot = new Ballot(3, true, true, List.of(FIVE));
    assertThat(ballot.admit(3, true, 1)).isTrue();
    assertThat(ballot.admit(3, true, 1)).isFalse();
    assertThat(ballot.admit(3, false, 2)).isFalse();
    assertThat(ballot.admit(4, true, 2)).isFalse();
  }
}
