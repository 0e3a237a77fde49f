package org.keelrow.protocol.party.account;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.keelrow.protocol.chain.FixingBook;
import org.keelrow.protocol.chain.Item.PostFixing;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command.PostFixings.Value;
import org.keelrow.protocol.rules.IndexNames;

/**
 * Numbers the values that a publisher posts. A new revision starts a date's correction time again,
 * so a value that changes nothing keeps the revision that is posted or on its way.
 */
final class FixingRevisions {
  private record Day(String index, int date) {
    static Day of(String index, int date) {
      return new Day(IndexNames.key(index), date);
    }
  }

  private final FixingBook fixings;
  private final int publisher;

  /** Those that are on their way, or earlier in this request. */
  private final Map<Day, List<PostFixing>> coming = new HashMap<>();

  private long highest;

  private FixingRevisions(FixingBook fixings, int publisher) {
    this.fixings = fixings;
    this.publisher = publisher;
  }

  /** An item for each value. The ledger may have some of them already. */
  static List<PostFixing> of(
      FixingBook fixings, int publisher, List<PostFixing> underWay, List<Value> values) {
    FixingRevisions revisions = new FixingRevisions(fixings, publisher);
    underWay.forEach(revisions::note);
    Map<Day, List<Value>> byDay = new HashMap<>();
    for (Value value : values) {
      byDay.computeIfAbsent(Day.of(value.index(), value.date()), _ -> new ArrayList<>()).add(value);
    }
    List<PostFixing> items = new ArrayList<>();
    for (Value value : values) {
      List<Value> later = byDay.getOrDefault(Day.of(value.index(), value.date()), List.of());
      later.removeFirst();
      if (later.stream().noneMatch(other -> other.holiday() || replaces(other, value))) {
        boolean lastAsSpelt =
            later.stream().noneMatch(other -> other.index().equals(value.index()));
        items.add(revisions.repeat(value, lastAsSpelt).orElseGet(() -> revisions.add(value)));
      }
    }
    return items;
  }

  private static boolean replaces(Value later, Value earlier) {
    return later.index().equals(earlier.index()) && later.unit().equals(earlier.unit());
  }

  /**
   * An item by which contracts read this value, and which corrects nothing. {@code forward.2} reads
   * the last revision in its unit, and {@code forward.1} the last with its spelling. If only the
   * second lacks it, the item is a new bare one, which the first does not read.
   */
  private Optional<PostFixing> repeat(Value value, boolean lastAsSpelt) {
    List<PostFixing> all = posted(value);
    all.addAll(coming.getOrDefault(Day.of(value.index(), value.date()), List.of()));
    all.sort(Comparator.comparingLong(PostFixing::revision));
    if (value.holiday()) {
      return last(all, item -> !item.isBare()).filter(PostFixing::holiday);
    }
    Optional<PostFixing> asSpelt =
        last(all, item -> !item.holiday() && item.index().equals(value.index()))
            .filter(item -> item.value() == value.value());
    if (value.unit().isEmpty()) {
      return asSpelt;
    }
    Optional<PostFixing> inItsUnit =
        last(all, item -> item.holiday() || item.unit().equals(value.unit()))
            .filter(item -> !item.holiday() && item.value() == value.value());
    if (!lastAsSpelt || asSpelt.isPresent()) {
      return inItsUnit;
    }
    // One that is only on its way may never arrive.
    return inItsUnit
        .filter(posted(value)::contains)
        .map(_ -> add(new Value(value.index(), value.date(), value.value(), "", false)));
  }

  private List<PostFixing> posted(Value value) {
    List<PostFixing> posted = new ArrayList<>();
    for (Status.Fixing f : fixings.revisions(publisher, value.index(), value.date())) {
      posted.add(
          new PostFixing(f.index(), f.date(), f.revision(), f.value(), f.unit(), f.holiday()));
    }
    return posted;
  }

  private static Optional<PostFixing> last(List<PostFixing> all, Predicate<PostFixing> isRead) {
    return all.reversed().stream().filter(isRead).findFirst();
  }

  private PostFixing add(Value value) {
    long revision = Math.max(highest, fixings.revision(publisher, value.index(), value.date())) + 1;
    PostFixing item =
        new PostFixing(
            value.index(), value.date(), revision, value.value(), value.unit(), value.holiday());
    note(item);
    return item;
  }

  private void note(PostFixing item) {
    highest = Math.max(highest, item.revision());
    coming.computeIfAbsent(Day.of(item.index(), item.date()), _ -> new ArrayList<>()).add(item);
  }
}
