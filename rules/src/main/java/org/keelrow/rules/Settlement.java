package org.keelrow.rules;

import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;

/**
 * What a forward settles on, if its publisher posts nothing more. It never changes once the chain
 * has reached its maturity.
 *
 * @param values by date, those that count, as they were posted
 * @param missing the dates that have neither a value that counts nor a holiday
 */
public record Settlement(
    long maturity, LotUnit unit, SortedMap<Integer, Long> values, List<Integer> missing) {
  /** The average for one lot, rounded half up to a multiple of the step. */
  public OptionalLong average(long step) {
    long count = (long) values.size() * unit.parts();
    long sum = values.values().stream().reduce(0L, Math::addExact);
    return count == 0
        ? OptionalLong.empty()
        : OptionalLong.of(step * Math.floorDiv(2 * sum + count * step, 2 * count * step));
  }
}
