package org.keelrow.keeper.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CommitPaceTest {
  private static final long SECOND = 1_000_000_000;

  private final CommitPace pace = new CommitPace(0);
  private long now;

  @Test
  void theStepsOfALoneOpenDoNotWait() {
    commitEightAtOnce();
  }

  private void commitEightAtOnce() {
    for (int i = 0; i < 8; i++) {
      assertThat(pace.waitNanos(now)).isZero();
      pace.onCommit(2, now);
      now += SECOND / 1000;
    }
  }

  @Test
  void commitsFollowTheLoad() {
    commitsInASecond(9_000);
    int light = commitsInASecond(9_000);
    int heavy = commitsInASecond(27_000);
    assertThat((double) heavy / light).isBetween(2.5, 3.2);
  }

  @Test
  void theGapHasALeastAndAMost() {
    commitsInASecond(1_000);
    assertThat(commitsInASecond(1_000))
        .isEqualTo((int) Math.ceilDiv(SECOND, CommitPace.LONGEST_NANOS));
    assertThat(commitsInASecond(1_000_000)).isBetween(990, 1_000);
  }

  @Test
  void aQuietSpellEndsTheWaiting() {
    commitsInASecond(1_000);
    now += SECOND;
    commitEightAtOnce();
  }

  /** Commits as soon as it may, but a commit takes a tenth of a millisecond. */
  private int commitsInASecond(long recordsASecond) {
    int commits = 0;
    for (long end = now + SECOND; now < end; commits++) {
      long waited = Math.max(SECOND / 10_000, pace.waitNanos(now));
      now += waited;
      pace.onCommit((int) Math.ceilDiv(recordsASecond * waited, SECOND), now);
    }
    return commits;
  }
}
