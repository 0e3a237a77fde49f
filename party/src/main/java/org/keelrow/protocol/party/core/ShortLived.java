package org.keelrow.protocol.party.core;

import java.util.ArrayList;
import java.util.List;

/**
 * Lists that hold something only while their party is at work. Between times they are the one
 * shared {@code List.of()}, which is always in the processor's cache. A list of each party's own
 * would not be, and making a new one costs less than fetching that.
 */
public final class ShortLived {
  private ShortLived() {}

  /** Returns the list to keep from now on. */
  public static <T> List<T> add(List<T> list, T element) {
    List<T> own = list.isEmpty() ? new ArrayList<>(4) : list;
    own.add(element);
    return own;
  }
}
