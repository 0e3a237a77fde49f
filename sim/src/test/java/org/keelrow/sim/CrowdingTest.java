package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.api.Test;

/** A few of the seeds that {@code sim/run --crowded} runs. */
class CrowdingTest {
  @Test
  void callsAreMetThoughEveryLimitIsUsedUp() {
    for (long seed = 0; seed < 40; seed++) {
      assertThatCode(new Crowding(seed, null)::run).as("seed %d", seed).doesNotThrowAnyException();
    }
  }
}
