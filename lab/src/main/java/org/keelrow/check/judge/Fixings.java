package org.keelrow.check.judge;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.IndexValue;

/**
 * What the publisher was told it had posted, and which of that counts, from
 * docs/reference/forward.md.
 */
final class Fixings {
  /** By date, oldest first. The clients post one index, one request at a time. */
  private final Map<String, List<IndexValue>> posted = new TreeMap<>();

  Fixings(List<Order> done) {
    done.stream()
        .sorted(Comparator.comparingLong(Order::sentAt))
        .forEach(
            order -> {
              for (IndexValue value : order.request().getPostFixings().getValuesList()) {
                posted
                    .computeIfAbsent(value.getDate(), _ -> new ArrayList<>())
                    .add(value.toBuilder().setHeight(order.result().getNumber()).build());
              }
            });
  }

  /** The ledger must end with each date's last post, in the block that its result named. */
  void check(History history, Verdict verdict) {
    Map<String, List<Object>> last = new TreeMap<>();
    posted.forEach((date, values) -> last.put(date, facts(values.getLast())));
    Map<String, List<Object>> listed =
        history.closing(history.fixings, seen -> seen.value().getDate()).stream()
            .map(History.Seen::value)
            .collect(Collectors.toMap(IndexValue::getDate, Fixings::facts));
    verdict.that(
        Promise.FUNDS,
        last.equals(listed),
        "the fixings are",
        new TreeMap<>(listed),
        "and not",
        last);
  }

  /** A forward.1 has neither a correction time nor a long-stop, so it matures at its cut-off. */
  long maturity(Forward forward) {
    long height = forward.getCutOff();
    while (height < forward.getLongStop() && !isComplete(forward, height)) {
      height++;
    }
    return height;
  }

  List<Long> valuesThatCount(Forward forward) {
    long maturity = maturity(forward);
    return forward.getDatesList().stream()
        .flatMap(date -> lastThatStood(date, maturity, forward.getCorrectionBlocks()).stream())
        .filter(value -> !value.getHoliday())
        .map(IndexValue::getValue)
        .toList();
  }

  private boolean isComplete(Forward forward, long height) {
    return forward.getDatesList().stream()
        .map(date -> before(date, height))
        .allMatch(
            values ->
                !values.isEmpty()
                    && values.getLast().getHeight() + forward.getCorrectionBlocks() <= height);
  }

  private Optional<IndexValue> lastThatStood(String date, long maturity, long blocks) {
    long until = maturity;
    for (IndexValue value : before(date, maturity).reversed()) {
      if (value.getHeight() + blocks <= until) {
        return Optional.of(value);
      }
      until = value.getHeight();
    }
    return Optional.empty();
  }

  private List<IndexValue> before(String date, long height) {
    return posted.getOrDefault(date, List.of()).stream()
        .filter(value -> value.getHeight() < height)
        .toList();
  }

  private static List<Object> facts(IndexValue value) {
    return List.of(value.getHoliday() ? "holiday" : value.getValue(), value.getHeight());
  }
}
