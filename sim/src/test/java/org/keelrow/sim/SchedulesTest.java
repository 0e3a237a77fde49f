package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SchedulesTest {
  private static final int SEEDS_OF_EACH_KIND = 100;

  /** A seed's last digit is its kind; see {@link Plan#of}. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9})
  void everyPromiseHolds(int kind) {
    for (long seed = kind; seed < 10L * SEEDS_OF_EACH_KIND; seed += 10) {
      assertThatCode(new Schedule(Plan.of(seed), null)::run)
          .as("sim/run --trace %d", seed)
          .doesNotThrowAnyException();
    }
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
