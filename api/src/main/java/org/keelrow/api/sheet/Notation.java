package org.keelrow.api.sheet;

import java.time.ZoneId;
import java.util.Optional;

/**
 * What a file's owner says about how it is written. Every cell must keep to a stated mark or order.
 *
 * @param zone where the days are counted, for a date that is written as an instant
 */
public record Notation(
    Optional<Numbers.Mark> mark,
    Optional<Dates.Order> order,
    Optional<ZoneId> zone,
    Accepted accepted) {
  public static final Notation UNSTATED =
      new Notation(Optional.empty(), Optional.empty(), Optional.empty(), Accepted.NOTHING);
}
