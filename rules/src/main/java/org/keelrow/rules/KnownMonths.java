package org.keelrow.rules;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.Fixings;

/**
 * Fixings that remember where each month is expected to settle, for weighing many deals at one
 * moment. One thread may use it, and it does not see what is posted for a month after that is
 * known.
 */
public final class KnownMonths implements Fixings {
  private static final int MOST_KEPT = 20_000;

  private record Key(Band.Middle by, ForwardTerms month) {}

  private final Fixings all;
  private final Map<Key, Optional<Band.Centre>> centres = new HashMap<>();

  public KnownMonths(Fixings all) {
    this.all = all;
  }

  /**
   * A deal's own price and mark stand in for what is not published, and a higher one never lowers
   * the result. So if the lowest and the highest give the same, every deal of that month does.
   */
  Band.Centre centre(Band.Middle by, ForwardTerms month, long mark) {
    if (centres.size() >= MOST_KEPT) {
      centres.clear();
    }
    return centres
        .computeIfAbsent(
            new Key(by, oneLot(month, 0)),
            key ->
                Optional.of(by.centre(key.month, 0, all))
                    .filter(by.centre(oneLot(month, In.MAX_CENTS), In.MAX_CENTS, all)::equals))
        .orElseGet(() -> centreOfItsOwn(by, month, mark));
  }

  /** Each deal asks many times. */
  private Band.Centre centreOfItsOwn(Band.Middle by, ForwardTerms month, long mark) {
    return mark == 0 || mark != month.price()
        ? by.centre(month, mark, all)
        : centres
            .computeIfAbsent(
                new Key(by, oneLot(month, mark)), _ -> Optional.of(by.centre(month, mark, all)))
            .orElseThrow();
  }

  private static ForwardTerms oneLot(ForwardTerms of, long price) {
    return new ForwardTerms(
        Side.FIRST,
        of.index(),
        of.publisher(),
        of.dates(),
        of.cutOff(),
        1,
        of.unit(),
        price,
        of.step(),
        1,
        1,
        of.waits());
  }

  @Override
  public List<Posting> postings(int publisher, String index, String unit, int date) {
    return all.postings(publisher, index, unit, date);
  }

  @Override
  public NavigableMap<Long, Revision> byHeight(int publisher, String index, String unit, int date) {
    return all.byHeight(publisher, index, unit, date);
  }

  @Override
  public Iterable<Integer> dates(int publisher, String index) {
    return all.dates(publisher, index);
  }

  @Override
  public List<Series> series(int publisher) {
    return all.series(publisher);
  }

  @Override
  public long height() {
    return all.height();
  }

  @Override
  public long startOf(int date) {
    return all.startOf(date);
  }

  @Override
  public OptionalLong valueBefore(int publisher, String index, int date, long height) {
    return all.valueBefore(publisher, index, date, height);
  }

  @Override
  public OptionalLong latest(int publisher, String index) {
    return all.latest(publisher, index);
  }

  @Override
  public OptionalInt latestDate(int publisher, String index) {
    return all.latestDate(publisher, index);
  }
}
