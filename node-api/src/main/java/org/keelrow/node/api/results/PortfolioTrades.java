package org.keelrow.node.api.results;

import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.keelrow.node.api.books.EventRange;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Former;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.Views;
import org.keelrow.rules.Lots;
import org.keelrow.rules.PortfolioOperation;
import org.keelrow.rules.PortfolioTrade;

/**
 * The trades of a party's portfolios, from its events. A portfolio's state has only net lots and
 * one sum of cash, so what each month cost takes every trade since the open. It keeps only how each
 * month stood at some days' ends, and reads an event once, unless an older portfolio or another day
 * is asked about. It is of no more use once a method has thrown.
 */
final class PortfolioTrades {
  /**
   * One month of a portfolio after a trade, for the first end.
   *
   * @param cost of the net lots, which is negative for sales
   * @param realised the gain on the lots that have been netted, at their average cost
   */
  record Net(long lots, long cost, long realised) {
    static final Net NONE = new Net(0, 0, 0);

    Net plus(long more, long price) {
      long netted =
          Long.signum(more) == -Long.signum(lots) ? Math.min(Math.abs(more), Math.abs(lots)) : 0;
      long freed =
          netted == 0
              ? 0
              : cost / Math.abs(lots) * netted + cost % Math.abs(lots) * netted / Math.abs(lots);
      long proceeds = Long.signum(lots) * netted * price;
      return new Net(
          lots + more, cost - freed + more * price + proceeds, realised + proceeds - freed);
    }
  }

  private static final int MONTH_BYTES = 200;
  private static final int STEP_BYTES = 88;

  /**
   * For each month of each portfolio, how it stood after the last block that traded it each day.
   */
  private final Map<Hash, Map<Lots.Slot, NavigableMap<Long, Net>>> months = new HashMap<>();

  /** The heights at which those of them ended that have. */
  private final Map<Hash, Long> ended = new HashMap<>();

  private final ReportRoom.Kept size;
  private DayEnds ends = new DayEnds(LongStream.empty());
  private long since = Long.MAX_VALUE;
  private long read;

  /** The height of the last trade or end that it took in. Nothing later has been merged. */
  private long newest;

  PortfolioTrades(ReportRoom.Claim claim) {
    size = new ReportRoom.Kept(claim);
  }

  /**
   * Whether it can go on to answer for these days, and for portfolios that opened from a height.
   */
  boolean canCover(long height, DayEnds wanted) {
    return height >= since && ends.hasAll(wanted, newest);
  }

  /** Takes in the trades of every portfolio that opened from a height on. */
  void cover(Views views, long lastEvent, long height, DayEnds wanted, ReportRoom.Claim claim) {
    if (since == Long.MAX_VALUE) {
      read = new EventRange(0, lastEvent).from(height, views).after();
      since = height;
    }
    size.countFor(claim);
    if (!wanted.hasAll(ends, Long.MAX_VALUE)) {
      keepOnly(wanted);
    }
    ends = wanted;
    new EventRange(read, lastEvent)
        .readOn(
            views,
            event -> {
              if (event.former() instanceof Former.Operation(Blob operation)
                  && PortfolioOperation.of(operation).order().trade()
                      instanceof PortfolioTrade trade) {
                newest = Math.max(newest, event.height());
                add(event, trade);
              } else if (event.kind() == Event.Kind.CONTRACT_ENDED
                  && months.containsKey(event.subject())) {
                newest = Math.max(newest, event.height());
                if (!forgets(event.subject(), event.height(), wanted)) {
                  ended.put(event.subject(), event.height());
                }
              }
              read = event.number();
              return true;
            });
  }

  /** It is right only after the days' ends that it covers. */
  Map<Lots.Slot, NavigableMap<Long, Net>> of(Hash portfolio) {
    return months.getOrDefault(portfolio, Map.of());
  }

  private void add(Event event, PortfolioTrade trade) {
    var slots = months.computeIfAbsent(event.subject(), _ -> new TreeMap<>());
    for (Lots.Slot slot : trade.slots()) {
      NavigableMap<Long, Net> steps = slots.computeIfAbsent(slot, _ -> new TreeMap<>());
      Map.Entry<Long, Net> last = steps.isEmpty() ? Map.entry(0L, Net.NONE) : steps.lastEntry();
      long height = Math.max(event.signedAt(), last.getKey());
      if (steps.isEmpty()) {
        size.add(MONTH_BYTES + STEP_BYTES);
      } else if (ends.separates(last.getKey(), height)) {
        size.add(STEP_BYTES);
      } else {
        steps.pollLastEntry();
      }
      steps.put(height, last.getValue().plus(trade.lots(), trade.price()));
    }
  }

  private void keepOnly(DayEnds wanted) {
    ended.entrySet().removeIf(end -> forgets(end.getKey(), end.getValue(), wanted));
    months.values().forEach(slots -> slots.values().forEach(steps -> merge(steps, wanted)));
  }

  private void merge(NavigableMap<Long, Net> steps, DayEnds wanted) {
    Iterator<Long> heights = steps.descendingKeySet().iterator();
    for (long later = heights.next(); heights.hasNext(); ) {
      long height = heights.next();
      if (!wanted.separates(height, later)) {
        heights.remove();
        size.add(-STEP_BYTES);
      }
      later = height;
    }
  }

  /** A portfolio that ended before the first day has no part in a report. */
  private boolean forgets(Hash portfolio, long endedAt, DayEnds wanted) {
    if (endedAt > wanted.first()) {
      return false;
    }
    of(portfolio)
        .values()
        .forEach(steps -> size.add(-MONTH_BYTES - STEP_BYTES * (long) steps.size()));
    months.remove(portfolio);
    return true;
  }
}
