package org.keelrow.node.api.common;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.keelrow.node.Host;
import org.keelrow.protocol.chain.Status;

/**
 * The day in UTC that each block belongs to, for every report. Days are counted from 1970.
 *
 * <p>A step back in the ledger's time either ends a spell in which its clock was fast, or begins
 * one in which it is slow. The blocks of that spell are dated by the beat of those before it. Where
 * the times do not show which it was, they stand as they are, and the midnights near them are in
 * doubt.
 */
public final class LedgerCalendar {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  /** Replicas' clocks may differ by so much, and none of them is wrong. */
  private static final long SAME_WITHIN_MS = Duration.ofMinutes(1).toMillis();

  /** A step back that is undone so soon was a slow spell, whatever came before it. */
  private static final long SOON_MS = Duration.ofHours(1).toMillis();

  private record Times(long firstMs, long lastMs) {}

  private final int blockMs;
  private final List<Status.Time> noted;
  private final List<Status.Time> kept = new ArrayList<>();
  private final List<Times> doubted = new ArrayList<>();
  private final BlockClock clock;

  public LedgerCalendar(BlockClock ledgers) {
    blockMs = ledgers.blockMs();
    noted = ledgers.times().all();
    for (int n = 0; n < noted.size(); n++) {
      if (!kept.isEmpty() && isBehind(noted.get(n), kept.getLast())) {
        n = judgeStepBack(n, ledgers.height());
      }
      kept.add(noted.get(n));
    }
    if (corrections() == 0) {
      clock = ledgers;
    } else {
      clock = new BlockClock(ledgers.height(), ledgers.now(), blockMs);
      kept.forEach(clock.times()::add);
    }
  }

  public static LedgerCalendar of(Host host) {
    return new LedgerCalendar(BlockClock.of(host));
  }

  /** Blocks' times, with the wrong spells put right. */
  public BlockClock clock() {
    return clock;
  }

  /** While this stays the same, so does the day of every block. */
  public int corrections() {
    return noted.size() - kept.size();
  }

  public int dayOf(long block) {
    return Math.toIntExact(Math.floorDiv(clock.epochMsOf(block), DAY_MS));
  }

  public int today() {
    return dayOf(clock.height());
  }

  public static Instant startOf(int day) {
    return Instant.ofEpochMilli(day * DAY_MS);
  }

  /** A day's last block, or -1 if there was none by then. Today has all that have come. */
  public long endOf(int day) {
    return day >= today() ? Long.MAX_VALUE - 1 : Math.max(0, clock.firstFrom(startOf(day + 1))) - 1;
  }

  /** Whether a wrong clock may have moved the start or the end of one of these days. */
  public boolean isInDoubt(int from, int to) {
    return doubted.stream()
        .anyMatch(
            times ->
                Math.max(from, Math.ceilDiv(times.firstMs, DAY_MS))
                    <= Math.min(to + 1, Math.floorDiv(times.lastMs, DAY_MS)));
  }

  /** Drops the wrong spell, if it can tell which that is. Returns the next note to keep. */
  private int judgeStepBack(int n, long height) {
    Status.Time back = noted.get(n);
    int fastFrom = kept.size();
    while (fastFrom > 0 && isBehind(back, kept.get(fastFrom - 1))) {
      fastFrom--;
    }
    int slowUntil = n;
    while (slowUntil < noted.size() && isBehind(noted.get(slowUntil), kept.getLast())) {
      slowUntil++;
    }
    boolean undone = slowUntil < noted.size();
    long fastBegan = fastFrom == 0 ? 0 : kept.get(fastFrom).height();
    long fastMs = (back.height() - fastBegan) * blockMs;
    long slowMs = ((undone ? noted.get(slowUntil).height() : height) - back.height()) * blockMs;
    long errorMs = onBeat(kept.getLast(), back.height()) - back.epochMs();
    Times overlap = new Times(back.epochMs() - Math.min(fastMs, errorMs), back.epochMs() + errorMs);
    // To date a longer spell anew would change days that have long been closed.
    long longestMs = Math.max(DAY_MS, errorMs);

    if (undone && slowMs <= Math.clamp(fastMs, SOON_MS, longestMs)) {
      doubtAnOutage(back.height(), noted.get(slowUntil));
      if (slowMs > fastMs) {
        doubted.add(overlap);
      }
      return slowUntil;
    } else if (fastMs < slowMs && fastMs <= longestMs) {
      kept.subList(fastFrom, kept.size()).clear();
      doubtAnOutage(fastBegan, back);
    } else {
      doubted.add(overlap);
    }
    return n;
  }

  /**
   * If the ledger also stood still in a wrong spell, nothing says which blocks came before that.
   */
  private void doubtAnOutage(long began, Status.Time next) {
    if (!kept.isEmpty() && isBehind(kept.getLast(), next)) {
      doubted.add(new Times(onBeat(kept.getLast(), began), next.epochMs()));
    }
  }

  private boolean isBehind(Status.Time one, Status.Time other) {
    return one.epochMs() < onBeat(other, one.height()) - Math.max(SAME_WITHIN_MS, blockMs);
  }

  private long onBeat(Status.Time time, long height) {
    return time.epochMs() + (height - time.height()) * blockMs;
  }
}
