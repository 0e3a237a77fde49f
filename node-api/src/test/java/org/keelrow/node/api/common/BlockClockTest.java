package org.keelrow.node.api.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.BlockTimes;
import org.keelrow.protocol.chain.Status;

/** A block lasts an hour, and by a right clock its height is the hours since the first midnight. */
class BlockClockTest {
  private static final Instant START = Instant.parse("2030-01-01T00:00:00Z");

  private final BlockTimes times = new BlockTimes();

  @Test
  void aClockThatWasSlowForAWhileMovesNoEarlierMidnight() {
    for (int slowBy : List.of(30, 1000)) {
      note(0, 0);
      note(50, 50 - slowBy);
      note(54, 54);
      assertThat(midnights()).containsExactly(0L, 0L, 24L, 48L, 72L);
    }
  }

  @Test
  void norDoesOneThatWasFast() {
    note(0, 0);
    note(26, 1000);
    note(46, 46);
    assertThat(midnights()).containsExactly(0L, 0L, 24L, 48L, 72L);
  }

  @Test
  void norIfTheLedgerThenStoodStillOverMidnight() {
    note(0, 0);
    note(26, 1000);
    note(44, 44);
    note(46, 56);
    assertThat(midnights()).containsExactly(0L, 0L, 24L, 46L, 62L);
  }

  @Test
  void aLedgerThatBeganInTheFutureHasTheMidnightsThatFollowed() {
    note(0, 1000);
    note(20, 20);
    assertThat(midnights().subList(2, 5)).containsExactly(24L, 48L, 72L);
  }

  private void note(long height, long hours) {
    times.add(new Status.Time(height, START.plus(Duration.ofHours(hours)).toEpochMilli()));
  }

  /** The first blocks of five days, from the one before the start. */
  private List<Long> midnights() {
    BlockClock clock = new BlockClock(100, START, 3_600_000, times);
    return IntStream.range(-1, 4)
        .mapToObj(day -> clock.firstFrom(START.plus(Duration.ofDays(day))))
        .toList();
  }
}
