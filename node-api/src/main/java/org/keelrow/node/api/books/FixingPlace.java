package org.keelrow.node.api.books;

import java.util.Comparator;
import org.keelrow.node.api.common.Inputs;
import org.keelrow.protocol.chain.Status;

/** Where a page of fixings starts. Unlike a count, it stays put while publishers post. */
record FixingPlace(int publisher, String index, int date, long revision) {
  private static final Comparator<FixingPlace> ORDER =
      Comparator.comparingInt(FixingPlace::publisher)
          .thenComparing(FixingPlace::index)
          .thenComparingInt(FixingPlace::date)
          .thenComparingLong(FixingPlace::revision);

  static FixingPlace of(Status.Fixing fixing) {
    return new FixingPlace(fixing.publisher(), fixing.index(), fixing.date(), fixing.revision());
  }

  static FixingPlace parse(String token) {
    if (token.isEmpty()) {
      return new FixingPlace(0, "", 0, 0);
    }
    Inputs.require(
        token.matches("(?s)[0-9]{1,9}:[0-9]{1,9}:[0-9]{1,18}:.*"),
        "page_token must be a next_page_token of this list");
    String[] parts = token.split(":", 4);
    return new FixingPlace(
        Integer.parseInt(parts[0]), parts[3], Integer.parseInt(parts[1]), Long.parseLong(parts[2]));
  }

  boolean isAfter(FixingPlace other) {
    return ORDER.compare(this, other) > 0;
  }

  String token() {
    return publisher + ":" + date + ":" + revision + ":" + index;
  }
}
