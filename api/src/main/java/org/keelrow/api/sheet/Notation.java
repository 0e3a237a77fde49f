package org.keelrow.api.sheet;

import java.util.Optional;

/**
 * How a file's owner says that it writes its numbers and dates. Every cell must then keep to it.
 */
public record Notation(Optional<Numbers.Mark> mark, Optional<Dates.Order> order) {
  public static final Notation UNSTATED = new Notation(Optional.empty(), Optional.empty());
}
