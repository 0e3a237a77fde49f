package org.keelrow.check.judge;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.check.record.Entry;

/** A request and all its tries. They are in the order in which they ended. */
record Order(Request request, List<Entry> tries) {
  /** The first try that was answered as done or failed. */
  Optional<Entry> ending() {
    return tries.stream()
        .filter(
            entry ->
                entry.answer() instanceof Result result
                    && result.getOutcome() != Result.Outcome.PENDING)
        .findFirst();
  }

  Result result() {
    return ending()
        .map(entry -> (Result) requireNonNull(entry.answer()))
        .orElse(Result.newBuilder().setOutcome(Result.Outcome.PENDING).build());
  }

  boolean isDone() {
    return result().getOutcome() == Result.Outcome.DONE;
  }

  long sentAt() {
    return tries.stream().mapToLong(Entry::sent).min().orElseThrow();
  }

  long endedAt() {
    return ending().map(Entry::answered).orElse(Long.MAX_VALUE);
  }

  boolean overlaps(Order other) {
    return other.sentAt() < endedAt() && sentAt() < other.endedAt();
  }

  String party() {
    return request.getParty();
  }

  /** The contract in which it makes a version, or the empty string. */
  String contract() {
    return switch (request.getCommandCase()) {
      case OPEN ->
          tries.stream()
              .map(entry -> entry.answer() instanceof Result result ? result.getId() : "")
              .filter(id -> !id.isEmpty())
              .findFirst()
              .orElse("");
      case UPDATE -> request.getUpdate().getContract();
      case SETTLE -> request.getSettle().getContract();
      case REROUTE -> request.getReroute().getContract();
      default -> "";
    };
  }

  @Override
  public String toString() {
    return "%s's %s (%s)".formatted(party(), request.getRequestId(), request.getCommandCase());
  }
}
