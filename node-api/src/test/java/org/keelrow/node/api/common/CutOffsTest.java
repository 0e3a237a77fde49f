package org.keelrow.node.api.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.CutOffQuery;
import org.keelrow.protocol.chain.BlockTimes;
import org.keelrow.protocol.chain.Status;

/** The ledger is at block 1,000, and a block lasts an hour. */
class CutOffsTest {
  private static final Instant NOW = Instant.parse("2030-01-01T00:00:00Z");

  @Test
  void aMonthEndsByTheLedgersTimeAndNotByTheNodesClock() {
    BlockClock aLittleSlow = clock(NOW.minus(Duration.ofMinutes(50)));
    assertThat(CutOffs.of(month("Q1-30"), true, aLittleSlow).getHeight()).isEqualTo(1000 + 34 * 24);
    assertThatThrownBy(() -> CutOffs.of(month("2029-11"), true, aLittleSlow))
        .hasMessageContaining("2029-11 is over");
  }

  @Test
  void aViewThatMayBeOldGivesNoCutOff() {
    CutOffQuery inADay = CutOffQuery.newBuilder().setInMs(Duration.ofDays(1).toMillis()).build();
    assertThat(CutOffs.of(inADay, true, clock(NOW)).getHeight()).isEqualTo(1024);
    assertThatThrownBy(() -> CutOffs.of(inADay, false, clock(NOW))).hasMessageContaining("behind");
    assertThatThrownBy(() -> CutOffs.of(inADay, true, clock(NOW.plus(Duration.ofDays(10)))))
        .hasMessageContaining("clock");
  }

  private static CutOffQuery month(String month) {
    return CutOffQuery.newBuilder().setMonth(month).build();
  }

  private static BlockClock clock(Instant machine) {
    BlockTimes times = new BlockTimes();
    times.add(new Status.Time(1000, NOW.toEpochMilli()));
    return new BlockClock(1000, machine, 3_600_000, times);
  }
}
