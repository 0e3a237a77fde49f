package org.keelrow.node.api.results;

import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.keelrow.api.v1.BookQuery;
import org.keelrow.api.v1.BookQuery.Grouping;
import org.keelrow.node.api.common.Inputs;
import org.keelrow.node.api.common.LedgerCalendar;
import org.keelrow.protocol.crypto.Hash;

/** A query about a book that has been checked, with its first and last day. */
record BookQuestion(
    List<Grouping> by,
    LedgerCalendar days,
    int from,
    int to,
    boolean withDays,
    Consumer<BiConsumer<Hash, String>> books) {
  /** More than a month, which the console draws. An older day has a history of its own made. */
  private static final int DAYS_KEPT = 45;

  private static final int MOST_DAYS = 366;
  private static final Set<Grouping> GROUPINGS =
      Set.of(Grouping.INDEX, Grouping.MONTH, Grouping.COUNTERPARTY, Grouping.BOOK);

  static BookQuestion of(
      BookQuery query, LedgerCalendar days, Consumer<BiConsumer<Hash, String>> books) {
    int today = days.today();
    int to = query.getTo().isEmpty() ? today : Math.min(today, Inputs.date("to", query.getTo()));
    int from = query.getFrom().isEmpty() ? to : Inputs.date("from", query.getFrom());
    Inputs.require(from <= to, "from must not be later than to, or than today");
    Inputs.require(
        !query.getWithDays() || to - from < MOST_DAYS, "with_days is for up to 366 days");
    List<Grouping> by =
        query.getByCount() == 0 ? List.of(Grouping.INDEX, Grouping.MONTH) : query.getByList();
    Inputs.require(
        GROUPINGS.containsAll(by) && Set.copyOf(by).size() == by.size(),
        "by may have each of INDEX, MONTH, COUNTERPARTY and BOOK once");
    return new BookQuestion(by, days, from, to, query.getWithDays(), books);
  }

  /** Whether its last day is before today. */
  boolean isOver() {
    return to < days.today();
  }

  boolean isRecent() {
    return days.endOf(from - 1) >= days.endOf(days.today() - DAYS_KEPT);
  }

  /** The days that have a result of their own, after the one before them. */
  IntStream eachDay() {
    return withDays ? IntStream.rangeClosed(from - 1, to) : IntStream.empty();
  }

  /** The ends at which it needs the book, with the last weeks' if those are to be kept. */
  DayEnds ends(boolean keeps) {
    IntStream asked = IntStream.concat(IntStream.of(from - 1, to), eachDay());
    IntStream recent = IntStream.rangeClosed(days.today() - (keeps ? DAYS_KEPT : 0), days.today());
    return new DayEnds(IntStream.concat(asked, recent).mapToLong(days::endOf));
  }
}
