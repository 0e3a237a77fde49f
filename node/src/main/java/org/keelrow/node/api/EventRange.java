package org.keelrow.node.api;

import java.time.LocalDate;
import java.time.ZoneOffset;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.protocol.party.Views;

/** The events numbered above {@code after}, up to and with {@code last}. */
record EventRange(long after, long last) {
  /** Those of them from one day to another, in UTC. An empty day is no limit. */
  EventRange within(String from, String to, Views views, BlockClock clock) {
    int first = from.isEmpty() ? 0 : Inputs.date("from", from);
    int end = to.isEmpty() ? Integer.MAX_VALUE : Inputs.date("to", to) + 1;
    Inputs.require(first < end, "from must not be later than to");
    EventRange rest = from.isEmpty() ? this : from(heightOn(first, clock), views);
    return to.isEmpty()
        ? rest
        : new EventRange(rest.after, rest.from(heightOn(end, clock), views).after);
  }

  /** Those in a block from this height on. Events that are lost count as the next that is kept. */
  EventRange from(long height, Views views) {
    long low = after;
    long high = last;
    while (low < high) {
      long middle = (low + high) >>> 1;
      long[] found = {Long.MAX_VALUE};
      views.events(
          middle,
          event -> {
            found[0] = event.height();
            return false;
          });
      if (found[0] >= height) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return new EventRange(low, last);
  }

  static ApiError missing(long first, long last) {
    return new ApiError(
        ErrorCode.EXPIRED,
        "events %d to %d are in neither the node's records nor its archive; put the archive back and restart the node, or ask for the statement after event %d"
            .formatted(first, last, last));
  }

  private static long heightOn(int day, BlockClock clock) {
    return clock.heightAt(LocalDate.ofEpochDay(day).atStartOfDay(ZoneOffset.UTC).toInstant());
  }
}
