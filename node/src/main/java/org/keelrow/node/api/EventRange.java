package org.keelrow.node.api;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.protocol.party.Views;

/**
 * The events numbered above {@code after}, up to and with {@code last}.
 *
 * @param gaps those among them that are left out, because a wrong clock dated them on other days
 */
record EventRange(long after, long last, List<EventRange> gaps) {
  EventRange(long after, long last) {
    this(after, last, List.of());
  }

  /** Those of them from one day to another, in UTC, each by its own time. Empty is no limit. */
  EventRange within(String from, String to, Views views, BlockClock clock) {
    int first = from.isEmpty() ? Integer.MIN_VALUE : Inputs.date("from", from);
    int end = to.isEmpty() ? Integer.MAX_VALUE : Inputs.date("to", to) + 1;
    Inputs.require(first < end, "from must not be later than to");
    if (from.isEmpty() && to.isEmpty()) {
      return this;
    }
    List<EventRange> parts =
        clock.between(startOf(first), startOf(end)).stream()
            .map(
                span -> {
                  EventRange rest = span.first() <= 0 ? this : from(span.first(), views);
                  return new EventRange(rest.after, rest.from(span.end(), views).after);
                })
            .filter(part -> part.after < part.last)
            .toList();
    if (parts.isEmpty()) {
      long height = clock.between(startOf(first), startOf(Integer.MAX_VALUE)).getLast().first();
      long at = from.isEmpty() ? after : from(height, views).after;
      return new EventRange(at, at);
    }
    List<EventRange> between =
        IntStream.range(1, parts.size())
            .mapToObj(i -> new EventRange(parts.get(i - 1).last, parts.get(i).after))
            .toList();
    return new EventRange(parts.getFirst().after, parts.getLast().last, between);
  }

  boolean leavesOut(long number) {
    return !gaps.isEmpty()
        && gaps.stream().anyMatch(gap -> gap.after < number && number <= gap.last);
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

  private static Instant startOf(int day) {
    return Instant.EPOCH.plus(Duration.ofDays(day));
  }
}
