package org.keelrow.node.api.books;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.keelrow.node.api.common.BlockClock;
import org.keelrow.node.api.common.Inputs;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.store.MissingEvents;

/**
 * The events numbered above {@code after}, up to and with {@code last}.
 *
 * @param gaps those among them that are left out, because a wrong clock dated them on other days
 */
public record EventRange(long after, long last, List<EventRange> gaps) {
  public EventRange(long after, long last) {
    this(after, last, List.of());
  }

  /** Those of them from one day to another, in UTC, each by its own time. Empty is no limit. */
  public EventRange within(String from, String to, Views views, BlockClock clock) {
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
      long at = from.isEmpty() ? after : from(clock.firstFrom(startOf(first)), views).after;
      return new EventRange(at, at);
    }
    List<EventRange> between =
        IntStream.range(1, parts.size())
            .mapToObj(i -> new EventRange(parts.get(i - 1).last, parts.get(i).after))
            .toList();
    return new EventRange(parts.getFirst().after, parts.getLast().last, between);
  }

  public boolean leavesOut(long number) {
    return !gaps.isEmpty()
        && gaps.stream().anyMatch(gap -> gap.after < number && number <= gap.last);
  }

  /**
   * Those in a block from this height on.
   *
   * @throws MissingEvents if lost events could be on either side of that height
   */
  public EventRange from(long height, Views views) {
    long low = after;
    long high = last;
    while (low < high) {
      long middle = (low + high) >>> 1;
      long[] found = {Long.MAX_VALUE};
      views.keptEvents(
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
    EventRange rest = new EventRange(low, last);
    rest.read(views, _ -> false);
    return rest;
  }

  /**
   * Visits them in order, for as long as the visitor returns true.
   *
   * @throws MissingEvents on coming to any that are lost
   */
  public void read(Views views, Predicate<Event> visitor) {
    if (after < last) {
      readOn(views, event -> visitor.test(event) && event.number() < last);
    }
  }

  /** The same, but it goes on to any that have been saved since. */
  public void readOn(Views views, Predicate<Event> visitor) {
    long[] seen = {after};
    boolean[] wanted = {true};
    views.events(
        after,
        event -> {
          seen[0] = event.number();
          wanted[0] = visitor.test(event);
          return wanted[0];
        });
    if (wanted[0] && seen[0] < last) {
      throw new MissingEvents(seen[0] + 1, last);
    }
  }

  private static Instant startOf(int day) {
    return Instant.EPOCH.plus(Duration.ofDays(day));
  }
}
