package org.keelrow.node.api.results;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Former;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.rules.ClosedGains;
import org.keelrow.rules.MonthValue;
import org.keelrow.rules.StripState;
import org.keelrow.rules.StripTerms;

/** One contract's positions over time, put together from its record and its events in any order. */
final class Trade {
  /** What it was until an event, and its lots once its terms are known. */
  private static final class Step {
    final long event;
    final long height;
    final Blob before;
    List<Lot> lots = List.of();

    Step(long event, long height, Blob before) {
      this.event = event;
      this.height = height;
      this.before = before;
    }
  }

  private static final int BYTES = 280;
  private static final int STEP_BYTES = 120;
  private static final int LOT_BYTES = 72;

  final Hash address;

  /** Its place among the history's trades, which decides between equals in a report. */
  final long order;

  /** What the history has counted of its {@link #bytes}. */
  long counted;

  String reference = "";
  int peer;

  /** It is 0 if that was before the events that have been read. */
  long openedAt;

  long closedAt = Long.MAX_VALUE;

  /** The height of the last change that an old release or edition did not describe in full. */
  long unclearUntil = -1;

  /** The earliest block that a step which has had no event yet can come to belong to. */
  long unbookedSince = Long.MAX_VALUE;

  /** Whether it is known to be something other than a forward. */
  boolean isOther;

  private Blob params = Blob.EMPTY;
  private Side side = Side.FIRST;
  private List<Lot> latest = List.of();
  private List<Step> steps = List.of();
  private long[] closedGains = {};

  Trade(Hash address, long order) {
    this.address = address;
    this.order = order;
  }

  /** About how much of the heap it takes. */
  long bytes() {
    long lots = (long) LOT_BYTES * latest.size();
    long step = steps.isEmpty() ? 0 : STEP_BYTES + steps.getFirst().before.size() + lots;
    return BYTES + reference.length() + params.size() + lots + step * steps.size();
  }

  boolean isKnown() {
    return !latest.isEmpty();
  }

  void holds(Blob terms, Side desk, Blob state, Months months) {
    params = terms;
    side = desk;
    latest = lotsOf(state, months);
    closedAt = Long.MAX_VALUE;
    steps.forEach(
        step -> step.lots = step.lots.isEmpty() ? lotsOf(step.before, months) : step.lots);
  }

  void closed(Former.Contract closed, Fixings fixings, Months months) {
    holds(closed.params(), closed.side(), closed.state(), months);
    closedAt = closed.closedAt();
    closedGains =
        ClosedGains.byMonth(
            StripTerms.of(params),
            StripState.of(closed.state()),
            side,
            closed.gain(),
            fixings,
            closedAt);
    closeIfMatured(fixings);
  }

  /** It is closed from its maturity on, however long its money takes and whichever end is off. */
  void closeIfMatured(Fixings fixings) {
    long height = Math.min(closedAt, fixings.height());
    long maturity = 0;
    for (Lot lot : latest) {
      maturity = Math.max(maturity, lot.month().terms().maturity(fixings, height));
    }
    if (maturity > height) {
      return;
    } else if (closedAt == Long.MAX_VALUE) {
      closedGains =
          latest.stream()
              .mapToLong(
                  lot -> lot.realised() + lot.gainAt(MonthValue.of(lot.month().terms(), fixings)))
              .toArray();
    }
    closedAt = maturity;
  }

  void changed(long event, long height, Blob before, Months months, DayEnds ends) {
    if (isOther) {
      return;
    }
    Step step = new Step(event, height, before);
    int place = Collections.binarySearch(steps, step, Comparator.comparingLong(one -> one.event));
    place = place < 0 ? -place - 1 : place;
    // A day's end finds the first step after it, and no other.
    if (place == 0 || ends.separates(steps.get(place - 1).height, height)) {
      step.lots = isKnown() ? lotsOf(before, months) : List.of();
      steps = steps.isEmpty() ? new ArrayList<>(1) : steps;
      steps.add(place, step);
    }
  }

  /** What it held after one of its history's days, which is nothing unless it was open then. */
  List<Lot> at(long height) {
    if (height < openedAt || height >= closedAt) {
      return List.of();
    }
    for (int n = 0; n < steps.size(); n++) {
      if (steps.get(n).height > height) {
        return steps.get(n).lots;
      }
    }
    return latest;
  }

  /** Whether it closed after one block, and by another. */
  boolean closedIn(long after, long last) {
    return closedAt > after && closedAt <= last;
  }

  List<Lot> lastLots() {
    return latest;
  }

  /** The whole gain of one of those, once it has closed. */
  long closedGain(int month) {
    return closedGains[month];
  }

  private List<Lot> lotsOf(Blob state, Months months) {
    return List.copyOf(
        StripState.of(state).holdings(StripTerms.of(params)).stream()
            .map(held -> Lot.of(held, side, months))
            .toList());
  }
}
