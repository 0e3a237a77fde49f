package org.keelrow.rules;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.rules.Curves;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.protocol.rules.Fixings.Posting;
import org.keelrow.rules.MonthValue.Basis;

/**
 * Which of a publisher's values count for a forward, and when. Whether it matures at a height, and
 * on what, depends only on blocks before that height, so both ends and the ledger always agree.
 */
record Pricing(ForwardTerms terms, Fixings fixings) {
  Settlement settlement() {
    Waits waits = terms.waits();
    return waits == null ? atCutOff() : afterWaiting(waits);
  }

  /**
   * Whether some of the dates are posted, and the publisher or the calendar has passed the others.
   */
  boolean isOver() {
    List<Integer> dates = terms.dates().all();
    int reached = reached();
    return dates.stream().anyMatch(date -> !postings(date).isEmpty())
        && dates.stream()
            .allMatch(date -> date <= reached || hasEnded(date) || !postings(date).isEmpty());
  }

  private boolean hasEnded(int date) {
    long end = fixings.startOf(date + 1);
    return end != 0 && end <= fixings.height();
  }

  /** Whether the index has a value for a date in the last so many days of the ledger's calendar. */
  boolean hasAValueWithin(int days) {
    return datesWithValues()
        .takeWhile(date -> fixings.startOf(date + days) > fixings.height())
        .anyMatch(date -> fixings.startOf(date - 1) <= fixings.height());
  }

  /** Whether the index has been posted, and every value is now a holiday. */
  boolean isAllHolidays() {
    return datesWithValues().findAny().isEmpty()
        && StreamSupport.stream(
                fixings.dates(terms.publisher(), terms.index()).spliterator(), false)
            .anyMatch(date -> !postings(date).isEmpty());
  }

  /** The same values, with their average rounded only to a cent. */
  Pricing unrounded() {
    return new Pricing(terms.unrounded(), fixings);
  }

  /** The value for the latest date that has one which counts by now. */
  OptionalLong latest() {
    Waits waits = terms.waits();
    if (waits == null) {
      return fixings.latest(terms.publisher(), terms.index());
    }
    for (int date : fixings.dates(terms.publisher(), terms.index())) {
      Posting counted = counted(postings(date), waits, fixings.height());
      if (counted != null && counted.value().isPresent()) {
        return ofALot(counted);
      }
    }
    return OptionalLong.empty();
  }

  /** The same, but it may still be corrected. */
  OptionalLong newest() {
    if (terms.waits() != null) {
      for (int date : fixings.dates(terms.publisher(), terms.index())) {
        List<Posting> postings = postings(date);
        if (hasValue(postings)) {
          return ofALot(postings.getLast());
        }
      }
    }
    return latest();
  }

  /**
   * The price at which it is expected to settle, by the values and the curve that count by now.
   * With no curve, the latest value stands in for each date that has none.
   */
  long expected() {
    Waits waits = terms.waits();
    Function<List<Posting>, @Nullable Posting> choice =
        all -> waits == null ? last(all) : counted(all, waits, fixings.height());
    CurveValues curve =
        waits == null
            ? CurveValues.NONE
            : CurveValues.of(terms, fixings, curves().counted(waits.correction()), choice);
    return expected(latest(), curve, choice, _ -> true).orElse(terms.price());
  }

  /** The same, by values and a curve that may still be corrected. */
  long expectedByNewest() {
    return expected(newest(), newestCurve(Pricing::last), Pricing::last, _ -> true)
        .orElse(terms.price());
  }

  /** It has no price if nothing is published, or if every date is a holiday. */
  MonthValue value() {
    OptionalLong newest = newest();
    CurveValues curve = newestCurve(Pricing::last);
    List<Integer> dates = curve.date().isEmpty() ? List.of() : terms.dates().all();
    boolean byCurve =
        dates.stream()
                .anyMatch(date -> curve.byDate().containsKey(date) && postings(date).isEmpty())
            && (newest.isPresent() || curve.byDate().keySet().containsAll(dates));
    if (!byCurve && newest.isEmpty()) {
      return new MonthValue(Basis.NONE, OptionalLong.empty(), OptionalInt.empty());
    }
    OptionalLong price = expected(newest, curve, Pricing::last, _ -> true);
    return byCurve
        ? new MonthValue(Basis.CURVE, price, curve.date())
        : new MonthValue(Basis.INDEX, price, OptionalInt.empty());
  }

  /** What the newest curve makes it worth, if that prices it. */
  OptionalLong atTheCurve() {
    MonthValue value = curves().newest() == null ? null : value();
    return value != null && value.basis() == Basis.CURVE ? value.price() : OptionalLong.empty();
  }

  private CurveValues newestCurve(Function<List<Posting>, @Nullable Posting> choice) {
    return CurveValues.of(terms, fixings, curves().newest(), choice);
  }

  private Curves curves() {
    return new Curves(fixings, terms.publisher());
  }

  /**
   * The same again, by values that can count in time. Nothing stands in for a date that begins too
   * late for that, or that the publisher has passed over.
   */
  long expectedInTime(long mark) {
    Waits waits = terms.waits();
    long last = waits == null ? terms.cutOff() - 1 : waits.longStop() - waits.correction();
    int reached = reached();
    Function<List<Posting>, @Nullable Posting> choice =
        all -> waits == null ? last(all) : counted(all, waits, waits.longStop());
    return expected(
            newest(),
            newestCurve(choice),
            choice,
            date -> date > reached && Math.max(fixings.height(), fixings.startOf(date)) <= last)
        .orElse(unpriced(mark));
  }

  /** The price at which it has matured, if it has. */
  OptionalLong finalPrice(long mark) {
    return fixings.height() < terms.maturity(fixings, fixings.height())
        ? OptionalLong.empty()
        : OptionalLong.of(terms.settlementPrice(fixings).orElse(unpriced(mark)));
  }

  private long unpriced(long mark) {
    return terms.waits() == null ? mark : terms.price();
  }

  /** The latest date with a value. The first version also reads those in another unit, or none. */
  private int reached() {
    int inItsUnit = datesWithValues().findFirst().orElse(Integer.MIN_VALUE);
    return terms.waits() != null
        ? inItsUnit
        : Math.max(
            inItsUnit, fixings.latestDate(terms.publisher(), terms.index()).orElse(inItsUnit));
  }

  /** The latest first. */
  private Stream<Integer> datesWithValues() {
    return StreamSupport.stream(
            fixings.dates(terms.publisher(), terms.index()).spliterator(), false)
        .filter(date -> hasValue(postings(date)));
  }

  private OptionalLong expected(
      OptionalLong ofALot,
      CurveValues curve,
      Function<List<Posting>, @Nullable Posting> choice,
      IntPredicate isDue) {
    long standIn = ofALot.orElse(terms.price()) * terms.unit().parts();
    SortedMap<Integer, Long> values = new TreeMap<>();
    for (int date : terms.dates().all()) {
      OptionalLong ifNone =
          isDue.test(date)
              ? OptionalLong.of(curve.byDate().getOrDefault(date, standIn))
              : OptionalLong.empty();
      OptionalLong value;
      if (terms.waits() == null) {
        OptionalLong posted = valueAtCutOff(date);
        value = posted.isPresent() ? posted : ifNone;
      } else {
        Posting posting = choice.apply(postings(date));
        value = posting == null ? ifNone : posting.value();
      }
      value.ifPresent(cents -> values.put(date, cents));
    }
    return new Settlement(terms.cutOff(), terms.unit(), values, List.of()).average(terms.step());
  }

  private static @Nullable Posting last(List<Posting> postings) {
    return postings.isEmpty() ? null : postings.getLast();
  }

  private OptionalLong valueAtCutOff(int date) {
    return fixings.valueBefore(terms.publisher(), terms.index(), date, terms.cutOff());
  }

  private OptionalLong ofALot(Posting posting) {
    return OptionalLong.of(posting.value().orElseThrow() / terms.unit().parts());
  }

  private Settlement atCutOff() {
    SortedMap<Integer, Long> values = new TreeMap<>();
    List<Integer> missing = new ArrayList<>();
    for (int date : terms.dates().all()) {
      valueAtCutOff(date)
          .ifPresentOrElse(value -> values.put(date, value), () -> missing.add(date));
    }
    return new Settlement(terms.cutOff(), terms.unit(), values, missing);
  }

  private Settlement afterWaiting(Waits waits) {
    List<Integer> dates = terms.dates().all();
    List<List<Posting>> postings = dates.stream().map(this::postings).toList();
    long maturity = maturity(postings, waits);
    SortedMap<Integer, Long> values = new TreeMap<>();
    List<Integer> missing = new ArrayList<>();
    for (int i = 0; i < dates.size(); i++) {
      Posting counted = counted(postings.get(i), waits, maturity);
      if (counted == null) {
        missing.add(dates.get(i));
      } else if (counted.value().isPresent()) {
        values.put(dates.get(i), counted.value().getAsLong());
      }
    }
    return new Settlement(maturity, terms.unit(), values, missing);
  }

  /** The first height from the cut-off at which every date is posted and nothing is fresh. */
  private long maturity(List<List<Posting>> byDate, Waits waits) {
    long at = terms.cutOff();
    for (List<Posting> postings : byDate) {
      if (postings.isEmpty()) {
        return waits.longStop();
      }
      at = Math.max(at, postings.getFirst().height() + waits.correction());
    }
    for (long height :
        byDate.stream().flatMap(List::stream).mapToLong(Posting::height).sorted().toArray()) {
      if (height < at) {
        at = Math.max(at, height + waits.correction());
      }
    }
    return Math.min(at, waits.longStop());
  }

  private static @Nullable Posting counted(List<Posting> postings, Waits waits, long height) {
    return Posting.counted(postings, waits.correction(), height);
  }

  private static boolean hasValue(List<Posting> postings) {
    return !postings.isEmpty() && postings.getLast().value().isPresent();
  }

  private List<Posting> postings(int date) {
    return fixings.postings(terms.publisher(), terms.index(), terms.unit().word(), date);
  }
}
