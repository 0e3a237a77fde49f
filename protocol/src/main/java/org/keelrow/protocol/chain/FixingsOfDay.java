package org.keelrow.protocol.chain;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.keelrow.protocol.rules.Curves;
import org.keelrow.protocol.rules.Fixings;

/**
 * The fixings for a day that is over: all that was posted by its last block, and the values and
 * curves of that day or before that came late.
 */
public record FixingsOfDay(FixingBook book, int day, long height) implements Fixings {
  @Override
  public List<Posting> postings(int publisher, String index, String unit, int date) {
    return book.postings(publisher, index, unit, date).stream()
        .filter(posting -> posting.height() <= height || date <= day)
        .toList();
  }

  /** A curve's prices need no test, since they are read as of a seal. */
  @Override
  public NavigableMap<Long, Revision> byHeight(int publisher, String index, String unit, int date) {
    NavigableMap<Long, Revision> all = book.byHeight(publisher, index, unit, date);
    if (!unit.equals(Curves.SEAL_UNIT)) {
      return all;
    }
    long last = height;
    for (Map.Entry<Long, Revision> seal : all.tailMap(height, false).entrySet()) {
      if (seal.getValue().value() > day) {
        break;
      }
      last = seal.getKey();
    }
    return all.headMap(last, true);
  }

  @Override
  public Iterable<Integer> dates(int publisher, String index) {
    return book.dates(publisher, index);
  }

  @Override
  public List<Series> series(int publisher) {
    return book.series(publisher);
  }

  @Override
  public OptionalLong valueBefore(int publisher, String index, int date, long before) {
    return book.valueBefore(
        publisher, index, date, date <= day ? before : Math.min(before, height + 1));
  }

  @Override
  public OptionalLong latest(int publisher, String index) {
    OptionalInt date = latestDate(publisher, index);
    return date.isEmpty()
        ? OptionalLong.empty()
        : valueBefore(publisher, index, date.getAsInt(), Long.MAX_VALUE);
  }

  @Override
  public OptionalInt latestDate(int publisher, String index) {
    return book.datesAsSpelt(publisher, index).stream()
        .mapToInt(Integer::intValue)
        .filter(date -> valueBefore(publisher, index, date, Long.MAX_VALUE).isPresent())
        .findFirst();
  }
}
