package org.keelrow.check.judge;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Result;
import org.keelrow.check.record.Entry;

/** Checks each request's answers by themselves. */
final class Answers {
  private static final Set<ErrorCode> NOT_REASONS =
      Set.of(ErrorCode.NO_ERROR, ErrorCode.INTERNAL, ErrorCode.OVERLOADED, ErrorCode.NOT_READY);

  private Answers() {}

  static void check(History history, Verdict verdict) {
    verdict.that(Promise.RECOVERS, history.closingAt < Long.MAX_VALUE, "the record has no ending");
    verdict.that(
        Promise.RECOVERS,
        history.entries.stream().anyMatch(entry -> entry.call().equals(Entry.FAULT)),
        "the record has no fault");
    for (Entry entry : history.entries) {
      if (entry.call().equals(Entry.FAULT) || entry.call().equals(Entry.TROUBLE)) {
        verdict.that(Promise.RECOVERS, entry.call().equals(Entry.FAULT), entry.text());
      } else if (entry.query() != null && entry.answer() == null) {
        verdict.that(
            Promise.REFUSES,
            entry.text().matches("(?s)(UNREACHABLE|NOT_READY|OVERLOADED): .*")
                || Routes.foundNoPath(entry),
            entry.call(),
            entry.query(),
            "failed with",
            entry.text());
      }
    }
    Set<String> ids = new HashSet<>();
    for (Order order : history.orders) {
      Result result = order.result();
      verdict.that(
          Promise.RESOLVES,
          order.ending().isPresent(),
          order,
          "was last told",
          order.tries().getLast().answer());
      if (!ids.add(order.party() + " " + order.request().getRequestId())) {
        verdict.that(
            Promise.REFUSES,
            result.getCode() == ErrorCode.REQUEST_REUSED,
            order,
            "reused an id and got",
            result);
      } else if (order.request().getRequestId().startsWith("bad")) {
        verdict.that(
            Promise.REFUSES,
            result.getOutcome() == Result.Outcome.FAILED,
            order,
            "was bad and got",
            result);
      }
      if (result.getOutcome() == Result.Outcome.FAILED) {
        boolean clear = !NOT_REASONS.contains(result.getCode()) && !result.getDetail().isBlank();
        verdict.that(Promise.REFUSES, clear, order, "failed with", result);
      }
      repeats(order, verdict);
    }
  }

  private static void repeats(Order order, Verdict verdict) {
    Result first = order.result();
    Entry ending = order.ending().orElse(null);
    for (Entry entry : order.tries()) {
      if (!entry.equals(ending)
          && entry.answer() instanceof Result again
          && again.getOutcome() != Result.Outcome.PENDING) {
        boolean same =
            again.getOutcome() == first.getOutcome()
                && again.getCode() == first.getCode()
                && again.getNumber() == first.getNumber()
                && again.getId().equals(first.getId());
        verdict.that(Promise.REPEATS, same, order, "got", first, "and then", again);
      }
    }
    Entry last = Collections.max(order.tries(), Comparator.comparingLong(Entry::sent));
    verdict.that(
        Promise.RESOLVES,
        last.answer() instanceof Result result && result.getOutcome() != Result.Outcome.PENDING,
        order,
        "was repeated, and last told",
        last.answer());
  }
}
