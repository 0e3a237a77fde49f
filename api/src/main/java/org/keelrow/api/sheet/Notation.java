package org.keelrow.api.sheet;

import java.util.Optional;

/**
 * What a file's owner says about how it is written. Every cell must keep to a stated mark or order.
 */
public record Notation(
    Optional<Numbers.Mark> mark, Optional<Dates.Order> order, Accepted accepted) {
  public static final Notation UNSTATED =
      new Notation(Optional.empty(), Optional.empty(), Accepted.NOTHING);
}
