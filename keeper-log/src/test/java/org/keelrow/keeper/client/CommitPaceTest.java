package org.keelrow.keeper.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CommitPaceTest {
  private static final long MILLI = 1_000_000;
  private static final long SECOND = 1000 * MILLI;

  private CommitPace pace = new CommitPace(8, 0);
  private long now;
  private boolean behind;

  @Test
  void theStepsOfALoneOpenDoNotWait() {
    commitEightAtOnce();
  }

  private void commitEightAtOnce() {
    for (int i = 0; i < 8; i++) {
      assertThat(pace.waitNanos(now)).isZero();
      pace.onCommit(now);
      now += MILLI / 2;
    }
  }

  @Test
  void commitsFollowTheTimeOfASave() {
    assertThat(settledCommitsInASecond(2 * MILLI)).isBetween(320, 345);
    assertThat(settledCommitsInASecond(4 * MILLI)).isBetween(160, 175);
    assertThat(settledCommitsInASecond(2 * MILLI)).isBetween(320, 345);
  }

  @Test
  void theGapHasALeastAndAMost() {
    assertThat(settledCommitsInASecond(80 * MILLI)).isEqualTo(143);
    assertThat(settledCommitsInASecond(MILLI / 5)).isEqualTo(1_000);
  }

  @Test
  void aSingleCoreKeepsTheLongestGap() {
    pace = new CommitPace(1, 0);
    assertThat(settledCommitsInASecond(MILLI)).isEqualTo(143);
  }

  @Test
  void aSingleCoreBacksOffWhileSavesQueueAndOnlyThen() {
    pace = new CommitPace(1, 0);
    assertThat(settledCommitsInASecond(200 * MILLI)).isEqualTo(143);
    assertThat(longAfterCommitsInASecond(210 * MILLI)).isBetween(32, 35);
    assertThat(longAfterCommitsInASecond(SECOND)).isEqualTo(17);
    assertThat(longAfterCommitsInASecond(200 * MILLI)).isEqualTo(143);
  }

  @Test
  void aSingleCoreAlsoBacksOffWhileItIsBehindWithItsOwnWork() {
    pace = new CommitPace(1, 0);
    behind = true;
    assertThat(commitsInASecondAfter(4, MILLI)).isBetween(4, 5);
    assertThat(pace.gapWhenBehindNanos()).isBetween(240 * MILLI, 250 * MILLI);
    behind = false;
    assertThat(commitsInASecondAfter(9, MILLI)).isEqualTo(143);
    assertThat(pace.gapWhenBehindNanos()).isZero();
  }

  @Test
  void aSingleCoreThatHasBeenIdleIsNoLongerBehind() {
    pace = new CommitPace(1, 0);
    behind = true;
    commitsInASecondAfter(4, MILLI);

    pace.onCommit(now + SECOND);

    assertThat(pace.gapWhenBehindNanos()).isZero();
  }

  @Test
  void slowSavesNeitherLengthenThatGapNorKeepItLong() {
    pace = new CommitPace(1, 0);
    pace.onSaved(MILLI);
    commitsInASecondAfter(9, 200 * MILLI);
    assertThat(pace.gapWhenBehindNanos()).isZero();

    behind = true;
    commitsInASecondAfter(4, 200 * MILLI);
    behind = false;

    assertThat(commitsInASecondAfter(9, 200 * MILLI)).isBetween(16, 18);
    assertThat(pace.gapWhenBehindNanos()).isZero();
  }

  @Test
  void severalCoresThatAreAlwaysAtWorkDoNot() {
    behind = true;
    assertThat(settledCommitsInASecond(2 * MILLI)).isBetween(320, 345);
  }

  @Test
  void aSingleCoreLearnsThatItsKeepersHaveMoved() {
    pace = new CommitPace(1, 0);
    settledCommitsInASecond(20 * MILLI);
    for (int second = 0; second < 120; second++) {
      commitsInASecond(30 * MILLI);
    }
    assertThat(commitsInASecond(30 * MILLI)).isEqualTo(143);
  }

  private int commitsInASecondAfter(int seconds, long saveNanos) {
    for (int second = 0; second < seconds; second++) {
      commitsInASecond(saveNanos);
    }
    return commitsInASecond(saveNanos);
  }

  private int longAfterCommitsInASecond(long saveNanos) {
    settledCommitsInASecond(saveNanos);
    return settledCommitsInASecond(saveNanos);
  }

  @Test
  void aStallIsSoonForgotten() {
    settledCommitsInASecond(MILLI / 2);
    pace.onSaved(10 * SECOND);
    assertThat(commitsInASecond(MILLI / 2)).isBetween(999, 1_000);
  }

  @Test
  void aQuietSpellEndsTheWaiting() {
    commitsInASecond(5 * MILLI);
    now += SECOND;
    commitEightAtOnce();
  }

  private int settledCommitsInASecond(long saveNanos) {
    commitsInASecond(saveNanos);
    return commitsInASecond(saveNanos);
  }

  /** Commits as soon as it may, but a commit takes a tenth of a millisecond. */
  private int commitsInASecond(long saveNanos) {
    int commits = 0;
    for (long end = now + SECOND; now < end; commits++) {
      now += Math.max(MILLI / 10, pace.waitNanos(now));
      if (behind) {
        pace.onBehind();
      }
      pace.onCommit(now);
      pace.onSaved(saveNanos);
    }
    return commits;
  }
}
