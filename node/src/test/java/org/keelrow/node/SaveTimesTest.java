package org.keelrow.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.keelrow.net.Problem;
import org.keelrow.net.Scrape;

class SaveTimesTest {
  private long millis;
  private final SaveTimes times = new SaveTimes(() -> millis * 1_000_000);

  @Test
  void threeSlowSavesInARowAreAProblemUntilAQuickOne() {
    save(1500);
    save(1500);
    assertThat(times.problem()).isNull();
    save(1200);
    assertThat(times.problem())
        .isEqualTo(Problem.warning("save_slow", "takes 1200 ms to save at its keepers"));
    save(5);
    assertThat(times.problem()).isNull();

    Scrape scrape = new Scrape();
    scrape.histogram("save.seconds", "", times.timings());
    assertThat(scrape.text())
        .contains(
            "keelrow_save_seconds_bucket{le=\"0.002\"} 0",
            "keelrow_save_seconds_bucket{le=\"0.005\"} 1",
            "keelrow_save_seconds_bucket{le=\"2.0\"} 4",
            "keelrow_save_seconds_sum 4.205");
  }

  @Test
  void oneStallIsAProblemOnlyWhileItLasts() {
    for (int batch = 0; batch < 5; batch++) {
      times.onAppended();
    }
    millis += 6000;
    assertThat(times.problem())
        .isEqualTo(Problem.warning("save_slow", "has waited 6 s for its keepers to save"));
    for (int batch = 0; batch < 5; batch++) {
      times.onSaved(1);
    }
    assertThat(times.problem()).isNull();
  }

  private void save(int takesMillis) {
    times.onAppended();
    millis += takesMillis;
    times.onSaved(1);
  }
}
