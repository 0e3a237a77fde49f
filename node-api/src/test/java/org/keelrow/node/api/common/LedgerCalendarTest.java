package org.keelrow.node.api.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.BlockTimes;
import org.keelrow.protocol.chain.Status;

/** A block lasts an hour, and by a right clock its height is the hours since the first midnight. */
class LedgerCalendarTest {
  private static final Instant START = Instant.parse("2030-01-01T00:00:00Z");

  private static final int FIRST = (int) LocalDate.of(2030, 1, 1).toEpochDay();

  private BlockTimes times = new BlockTimes();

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

  @Test
  void norDoesASlowOneThatRanThroughAMidnight() {
    note(0, 0);
    note(80, 22);
    note(84, 84);
    assertThat(midnights()).containsExactly(0L, 0L, 24L, 48L, 72L);
    assertThat(calendar(100).dayOf(83)).isEqualTo(FIRST + 3);
    assertThat(calendar(100).isInDoubt(FIRST, FIRST + 4)).isFalse();
  }

  @Test
  void norOneThatWentBackIntoANightWithNoBlocks() {
    note(0, 0);
    note(10, 33);
    note(40, 14);
    note(42, 65);
    assertThat(midnights()).containsExactly(0L, 0L, 10L, 25L, 49L);
    assertThat(calendar(100).isInDoubt(FIRST, FIRST + 4)).isFalse();
  }

  @Test
  void whileTheClockIsStillSlowTheDaysThatItGoesOverAreInDoubt() {
    note(0, 0);
    note(200, 150);
    assertThat(calendar(205).isInDoubt(FIRST + 6, FIRST + 6)).isTrue();
    assertThat(calendar(205).isInDoubt(FIRST, FIRST + 2)).isFalse();
  }

  @Test
  void soIsAMidnightThatAnOutageInAWrongSpellMayHaveSpanned() {
    note(0, 0);
    note(40, 5);
    note(44, 60);
    assertThat(calendar(100).isInDoubt(FIRST + 1, FIRST + 1)).isTrue();
    assertThat(calendar(100).isInDoubt(FIRST, FIRST)).isFalse();
  }

  @Test
  void aClockThatHasAlwaysBeenALittleFastNeverHasItsOldDaysMoved() {
    note(0, 0);
    note(200, 197);
    note(900, 905);
    for (long height : List.of(210L, 899L, 5000L)) {
      assertThat(calendar(height).endOf(FIRST + 2)).isEqualTo(71);
      assertThat(calendar(height).endOf(FIRST + 20)).isIn(506L, Long.MAX_VALUE - 1);
    }
  }

  /** Any one wrong spell of a few hours, with or without an outage some time after it. */
  @Test
  void aClosedDayNeverChangesUnlessItIsInDoubt() {
    for (int began = 30; began < 80; began++) {
      for (int error : List.of(-900, -50, -25, -3, 3, 25, 900)) {
        for (int outage : List.of(0, 30)) {
          times = new BlockTimes();
          note(0, 0);
          note(began, began + error);
          note(began + 5, began + 5);
          note(95, 95 + outage);
          LedgerCalendar calendar = calendar(200);
          for (int day = 0; day < 3; day++) {
            assertThat(
                    calendar.endOf(FIRST + day) == 24L * day + 23
                        || calendar.isInDoubt(FIRST + day, FIRST + day))
                .as("day %d, after an error of %d in block %d", day, error, began)
                .isTrue();
          }
        }
      }
    }
  }

  private LedgerCalendar calendar(long height) {
    return new LedgerCalendar(new BlockClock(height, START, 3_600_000, times));
  }

  private void note(long height, long hours) {
    times.add(new Status.Time(height, START.plus(Duration.ofHours(hours)).toEpochMilli()));
  }

  /** The first blocks of five days, from the one before the start. */
  private List<Long> midnights() {
    BlockClock clock = calendar(100).clock();
    return IntStream.range(-1, 4)
        .mapToObj(day -> clock.firstFrom(START.plus(Duration.ofDays(day))))
        .toList();
  }
}
