package org.keelrow.drill.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PollPaceTest {
  private static final long MS = 1_000_000;

  private final PollPace pace = new PollPace();
  private long nowMs = -123_456;

  @Test
  void aHubThatIsRepaidWithinASecondIsSeenWithinFiftyMilliseconds() {
    pace.onBlock(nowMs * MS, true, false);
    assertThat(askedIn(1000)).startsWith(0L, 50L, 100L).hasSize(20);
  }

  @Test
  void aLateHubIsAskedLessOftenButEachSecond() {
    pace.onBlock(nowMs * MS, true, false);
    List<Long> asked = askedIn(60_000);
    assertThat(asked.stream().filter(at -> at < 10_000)).hasSizeLessThan(70);
    assertThat(asked.stream().filter(at -> at >= 30_000)).hasSize(30);
    for (int i = 1; i < asked.size(); i++) {
      long at = asked.get(i);
      assertThat(at - asked.get(i - 1)).isLessThanOrEqualTo(Math.max(50, at / 20 + 1));
    }
  }

  @Test
  void aLaterHandOffIsFollowedCloselyAgain() {
    pace.onBlock(nowMs * MS, true, false);
    askedIn(60_500);
    pace.onBlock(nowMs * MS, true, false);
    assertThat(askedIn(120)).containsExactly(0L, 50L, 100L);
  }

  @Test
  void nobodyIsAskedWhileHandOffsFillTheBlocks() {
    pace.onBlock(nowMs * MS, true, true);
    assertThat(askedIn(2000)).isEmpty();

    pace.onBlock(nowMs * MS, false, true);
    assertThat(askedIn(150)).containsExactly(0L, 106L);
  }

  /** In milliseconds from now. */
  private List<Long> askedIn(long millis) {
    List<Long> asked = new ArrayList<>();
    for (long passed = 0; passed < millis; passed++, nowMs++) {
      if (pace.takeTurn(nowMs * MS)) {
        asked.add(passed);
      }
    }
    return asked;
  }
}
