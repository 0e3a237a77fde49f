package org.keelrow.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class StartingRulesTest {
  @Test
  void oneOfFiveNeedsTheTermsOfThreeOthersAndVotesOnlyAboveThem() throws IOException {
    var standing = new Standing(5);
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
    var standing = new Standing(5);
    standing.heardEarly(1, 7);
    standing.heardEarly(2, 7);
    standing.heardEarly(3, 7);
    assertThatIOException().isThrownBy(standing::floor);

    standing.heardEarly(4, 8);

    assertThat(standing.floor()).isEqualTo(8);
  }

  @Test
  void exactlyOneVoteInDoubtIsStruckOut() {
    var ballot = new Ballot(1, false, false);
    assertThat(ballot.counts(false)).isTrue();
    assertThat(ballot.counts(true)).isFalse();
    assertThat(ballot.counts(true)).isTrue();
  }

  @Test
  void aCandidateInDoubtPaysForItsOwnVoteOnce() {
    var ballot = new Ballot(1, false, true);
    assertThat(ballot.counts(false)).isFalse();
    assertThat(ballot.counts(true)).isTrue();
  }

  @Test
  void askingAVoterAgainIsANewRound() {
    var ballot = new Ballot(3, true, true);
    assertThat(ballot.admit(3, true, 1)).isTrue();
    assertThat(ballot.admit(3, true, 1)).isFalse();
    assertThat(ballot.admit(3, false, 2)).isFalse();
    assertThat(ballot.admit(4, true, 2)).isFalse();
  }
}
