package org.keelrow.check.judge;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractAsk;
import org.keelrow.api.v1.ContractState;
import org.keelrow.api.v1.Operation;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.WithdrawAsk;

/** Checks that the other end approved each step that its policy does not allow. */
final class Consent {
  /** The default band of 10%, around every price that the clients publish or mark at unasked. */
  static final long FAR_PRICE = 3_000_000;

  private Consent() {}

  static void check(History history, Events events, Verdict verdict) {
    Map<Long, ContractAsk> asks = new HashMap<>();
    for (History.Seen<Contract> seen : history.contracts) {
      for (ContractAsk ask : seen.value().getAsksList()) {
        if (ask.getNeedsDecision()) {
          ContractAsk earlier = asks.put(ask.getId(), ask);
          boolean anew = earlier != null && earlier.getExpiry() != ask.getExpiry();
          verdict.that(
              Promise.RESOLVES,
              !anew,
              "asking after ask",
              ask.getId(),
              "put it to",
              seen.party(),
              "again, in place of telling how it ended");
        }
      }
    }
    Map<String, List<Order>> approvals =
        history.orders.stream()
            .filter(order -> order.request().getDecide().getApprove())
            .filter(order -> order.result().getOutcome() != Result.Outcome.FAILED)
            .collect(Collectors.groupingBy(order -> order.request().getDecide().getContract()));
    // With nothing published the band is around the last mark, which may itself be far.
    long published =
        history.done(Request::hasPostFixings).stream()
            .mapToLong(Order::endedAt)
            .min()
            .orElse(Long.MAX_VALUE);
    Trust trust = new Trust(history);
    Map<String, String> firstEnds = new HashMap<>();
    history.done(Request::hasOpen).forEach(open -> firstEnds.put(open.contract(), open.party()));
    for (Order order : history.done(_ -> true)) {
      if (!needsApproval(order, order.party().equals(firstEnds.get(order.contract())), published)
          || isPaidAnyway(order, history, events)) {
        continue;
      }
      boolean approved =
          approvals.getOrDefault(order.contract(), List.of()).stream()
              .anyMatch(
                  approval ->
                      !approval.party().equals(order.party())
                          && approval.sentAt() < order.endedAt()
                          && isFor(
                              asks.get(approval.request().getDecide().getAsk()), order.request()));
      verdict.that(
          Promise.CONSENT, approved || trust.covers(order), order, "was done with no approval");
    }
    trust.checkLimits(events, verdict);
  }

  /** An ask is known by its operation, whose numbers are random, or else it is the open. */
  static void checkWithdrawals(History history, Verdict verdict) {
    Map<Long, Operation> operations = new HashMap<>();
    history.contracts.stream()
        .flatMap(seen -> seen.value().getAsksList().stream())
        .forEach(ask -> operations.put(ask.getId(), ask.getOperation()));
    for (Order withdrawal : history.done(Request::hasWithdrawAsk)) {
      WithdrawAsk ask = withdrawal.request().getWithdrawAsk();
      Operation asked = operations.getOrDefault(ask.getAsk(), Operation.getDefaultInstance());
      List<Order> doneAnyway =
          history.done(request -> request.getUpdate().getOperation().equals(asked)).stream()
              .filter(order -> order.contract().equals(ask.getContract()))
              .toList();
      verdict.that(
          Promise.CONSENT, doneAnyway.isEmpty(), withdrawal, "was done, and so was", doneAnyway);
    }
  }

  private static boolean needsApproval(Order order, boolean byFirstEnd, long published) {
    Request request = order.request();
    Operation operation = request.getUpdate().getOperation();
    return switch (request.getCommandCase()) {
      case OPEN, SETTLE -> true;
      case REROUTE -> !byFirstEnd;
      case UPDATE ->
          operation.hasMark()
              ? operation.getMark() > FAR_PRICE && order.sentAt() > published
              : !operation.hasPay();
      default -> false;
    };
  }

  /** A contract that matured and paid by its rules has also met a request for that gain. */
  private static boolean isPaidAnyway(Order order, History history, Events events) {
    String id = order.contract();
    if (!order.request().hasSettle() || history.readsOf(id).isEmpty()) {
      return false;
    }
    Contract last = history.readsOf(id).getLast().value();
    ContractState state = last.getState();
    Model model = new Model(last.getTerms(), last.getFirst().getName(), history.posts);
    // A frozen contract is paid from its pot, with no version that settles it.
    var kind = state.getSettled() ? PartyEvent.Kind.CONTRACT_SETTLED : PartyEvent.Kind.POT_PAID;
    String subject = state.getSettled() ? id : state.getLease();
    return model.outcome(state) == order.request().getSettle().getGain()
        && (state.getSettled() || Contracts.frozenAt(history).containsKey(id))
        && events.of(order.party()).values().stream()
            .filter(event -> event.getKind() == kind && event.getSubject().equals(subject))
            .anyMatch(event -> event.getHeight() >= model.maturity(state));
  }

  private static boolean isFor(@Nullable ContractAsk ask, Request request) {
    if (ask == null) {
      return false;
    }
    return request.hasSettle()
        ? ask.getKind() == ContractAsk.Kind.SETTLE && ask.getGain() == request.getSettle().getGain()
        : ask.getKind() != ContractAsk.Kind.SETTLE
            && ask.getOperation().equals(request.getUpdate().getOperation());
  }
}
