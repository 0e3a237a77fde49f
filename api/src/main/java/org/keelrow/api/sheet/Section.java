package org.keelrow.api.sheet;

import static org.keelrow.api.sheet.Wording.CALLED_OFF;
import static org.keelrow.api.sheet.Wording.OTHER_CURRENCY;
import static org.keelrow.api.sheet.Wording.like;

import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What the titles, captions and headers above a row have against it. Each part names its line, or
 * is empty.
 */
record Section(String cancelled, String currency, String otherHeader) {
  static final Section PLAIN = new Section("", "", "");

  private static final String STATUS = "((trade )?status )?";
  private static final Predicate<String> OF_DEAD_ROWS =
      like(STATUS + "(" + CALLED_OFF + "|cancellations|cancels)\\b.*")
          .and(like(".*\\b(excluded|included|omitted|removed|hidden|not|none)\\b.*").negate());
  private static final Predicate<String> OF_LIVE_ROWS =
      like(STATUS + "(" + RowKind.LIVE + ")( (trades?|deals?|orders?|positions?|\\d+)\\b.*)?")
          .and(like("(buy|sell)\\b.*").negate());
  private static final Predicate<String> IN_OTHER_CURRENCY =
      like("(.* )?(in|currency|ccy|prices|amounts|values) (" + OTHER_CURRENCY + ")( .*)?");
  private static final Predicate<String> IN_DOLLARS = like(".*(\\busd\\b|us\\$|us dollars).*");

  Section underCaption(long line, String text) {
    String words = Wording.words(text);
    String caption = "%s on line %d".formatted(Row.quoted(text), line);
    String dead = OF_DEAD_ROWS.test(words) ? caption + ", so it may be cancelled" : cancelled;
    String foreign = IN_OTHER_CURRENCY.test(words) ? caption + ", so it is not in USD" : currency;
    return new Section(
        OF_LIVE_ROWS.test(words) ? "" : dead, IN_DOLLARS.test(words) ? "" : foreign, otherHeader);
  }

  Section underHeader(long line, boolean likeTheFirst) {
    return new Section(
        cancelled,
        currency,
        likeTheFirst ? "" : "another header, on line %d; give it its own file".formatted(line));
  }

  /** A row that says itself that it is cancelled agrees with a caption that says so. */
  Optional<String> objection(boolean rowIsCancelled) {
    return Stream.of(otherHeader, currency, rowIsCancelled ? "" : cancelled)
        .filter(part -> !part.isEmpty())
        .findFirst();
  }
}
