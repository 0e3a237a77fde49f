package org.keelrow.node.api.blotter;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.YearMonth;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.api.sheet.Period;
import org.keelrow.api.v1.BlotterRow.State;
import org.keelrow.node.api.ScriptedHost;
import org.keelrow.node.api.books.EventRange;
import org.keelrow.node.api.common.BlockClock;
import org.keelrow.protocol.chain.BlockTimes;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.rules.LotUnit;

/** A ledger can hold wrong times, from an earlier release or from most of its replicas' clocks. */
class WrongLedgerClockTest {
  private static final int BLOCK_MS = 2000;
  private static final Instant NOON = Instant.parse("2030-01-10T12:00:00Z");

  @TempDir Path folder;
  private final BlockTimes times = new BlockTimes();

  @Test
  void eachEventIsInTheDayThatItIsDated() {
    note(1, 0);
    note(4, -365);
    note(6, 0);
    note(8, 40);
    note(9, 0);

    assertThat(events("2030-01-10", "2030-01-10")).containsExactly(1L, 2L, 3L, 6L, 7L, 9L, 10L);
    assertThat(events("", "2030-01-09")).containsExactly(4L, 5L);
    assertThat(events("2030-01-11", "")).containsExactly(8L);
    assertThat(events("2030-01-09", "2030-01-09")).isEmpty();
  }

  @Test
  void noRowOpensWhileTheLedgersTimeIsFarFromTheNodes() {
    var trade =
        new Trade(1, true, "C5", 2, Period.of(YearMonth.of(2030, 3)), 5, LotUnit.DAY, 100, 30, 40);
    var row = new TradeNote("T1", "", "dry", trade, State.ENTERED, Hash.ZERO, "", 0, 0);
    var matching = new TradeMatching(clock(), 86_400, String::valueOf, _ -> false);

    for (int days : List.of(40, 400, -365)) {
      note(1, days);
      TradeMatching.Move move = matching.next(row, List.of());
      assertThat(move.offer()).isFalse();
      assertThat(move.note().state()).isEqualTo(State.WAITING);
      assertThat(clock().heightAt(NOON.plusSeconds(20))).isEqualTo(20);
    }

    note(1, 0);
    assertThat(matching.next(row, List.of()).offer()).isTrue();
  }

  private void note(long height, int daysOff) {
    Instant time = NOON.plusMillis(height * BLOCK_MS).plus(Duration.ofDays(daysOff));
    times.add(new Status.Time(height, time.toEpochMilli()));
  }

  private BlockClock clock() {
    return new BlockClock(10, NOON, BLOCK_MS, times);
  }

  /** There is one event in each of ten blocks. */
  private List<Long> events(String from, String to) {
    var host = new ScriptedHost(folder);
    host.events =
        LongStream.rangeClosed(1, 10)
            .mapToObj(n -> new Event(n, n, Event.Kind.LOCKED, Hash.ZERO, 0, -n, 0, 0, ""))
            .toList();
    EventRange range =
        new EventRange(0, 10).within(from, to, host.views(ScriptedHost.ALICE), clock());
    return LongStream.rangeClosed(range.after() + 1, range.last())
        .filter(number -> !range.leavesOut(number))
        .boxed()
        .toList();
  }
}
