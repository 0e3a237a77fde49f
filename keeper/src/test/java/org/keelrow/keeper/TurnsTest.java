package org.keelrow.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelrow.net.Fingerprint;

class TurnsTest {
  private static final List<Fingerprint> LOGS =
      IntStream.range(0, 7).mapToObj(n -> Fingerprint.parse(String.valueOf(n).repeat(64))).toList();
  private static final int NEVER = 100_000;

  @Test
  void guestsThatStallForGoodOnlyDelayAnotherLog() {
    assertThat(secondsUntilTheLastHasHad(1, _ -> true)).isLessThan(40);
    assertThat(secondsUntilTheLastHasHad(600, _ -> true)).isLessThan(10 * 600);
  }

  @Test
  void aLogOfTheConfigIsNeverStopped() {
    assertThat(secondsUntilTheLastHasHad(1, _ -> false)).isEqualTo(NEVER);
  }

  /** All ask every second, and no turn ends by itself. */
  private static int secondsUntilTheLastHasHad(int unbroken, Predicate<Fingerprint> isGuest) {
    int[] now = {0};
    Turns turns = new Turns(3, isGuest, () -> Duration.ofSeconds(now[0]).toNanos());
    Map<Fingerprint, Integer> since = new HashMap<>();
    for (;
        now[0] < NEVER && now[0] - since.getOrDefault(LOGS.getLast(), now[0]) < unbroken;
        now[0]++) {
      for (Fingerprint log : LOGS) {
        if (!since.containsKey(log) && turns.makeRoomFor(log)) {
          since.put(log, now[0]);
          turns.begin(log, () -> since.remove(log));
        }
      }
      assertThat(since).hasSize(3);
    }
    return now[0];
  }
}
