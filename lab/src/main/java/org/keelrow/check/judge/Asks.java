package org.keelrow.check.judge;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractAsk;
import org.keelrow.api.v1.ContractState;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Operation;
import org.keelrow.api.v1.Request;

/** Checks that an ask is signed only on the state that it was made on, and as it was shown. */
final class Asks {
  private record Shown(String contract, ContractAsk ask) {}

  private final Verdict verdict;
  private final Map<Long, Shown> shown = new HashMap<>();

  /** By contract, the done payments, unwinds and changes of collateral. */
  private final Map<String, List<Order>> changes;

  /** By ask, when it was first approved. */
  private final Map<Long, Long> approvedAt = new HashMap<>();

  private Asks(History history, Verdict verdict) {
    this.verdict = verdict;
    history
        .done(request -> request.getDecide().getApprove())
        .forEach(
            one -> approvedAt.merge(one.request().getDecide().getAsk(), one.sentAt(), Math::min));
    changes = history.done(Asks::isChange).stream().collect(Collectors.groupingBy(Order::contract));
  }

  static void check(History history, Events events, Verdict verdict) {
    Asks asks = new Asks(history, verdict);
    for (History.Seen<Contract> seen : history.contracts) {
      seen.value().getAsksList().forEach(ask -> asks.read(seen.value().getId(), ask));
    }
    Map<String, Long> frozen = Contracts.frozenAt(history);
    for (Order order : history.orders) {
      long seen = order.request().getSeenVersion();
      if (order.isDone()) {
        asks.checkDone(order);
      } else if (order.result().getCode() == ErrorCode.STALE
          && seen > 0
          && !frozen.containsKey(order.contract())) {
        long latest = versionAfter(history, order);
        verdict.that(
            Promise.AS_SEEN,
            asks.changesAfter(order.contract(), seen).stream()
                    .anyMatch(change -> change.result().getNumber() <= latest)
                || hasAMonthEnd(history, order.contract(), seen, latest)
                || wasMadeDearer(history, events, order),
            order,
            "failed as stale, but only marks and paths changed after version",
            seen);
      }
    }
  }

  /** No version after this one had its party's signature when a request ended. */
  private static long versionAfter(History history, Order order) {
    long ended = order.endedAt();
    return history.readsOf(order.contract()).stream()
        .filter(read -> read.sent() >= ended && read.party().equals(order.party()))
        .map(History.Seen::value)
        .filter(contract -> !contract.getPending())
        .mapToLong(contract -> contract.getState().getVersion())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private static boolean wasMadeDearer(History history, Events events, Order ask) {
    return history.doneOn(ask.contract()).stream()
        .filter(order -> order.request().hasOpen())
        .anyMatch(open -> new CostRises(history, open, ask).any(events));
  }

  /** A strip's month is unwound at its maturity, with no request. */
  private static boolean hasAMonthEnd(History history, String contract, long from, long to) {
    return history.readsOf(contract).stream()
            .map(read -> read.value().getState())
            .filter(state -> from <= state.getVersion() && state.getVersion() <= to)
            .map(state -> StripModel.withLots(state.getForward()))
            .distinct()
            .count()
        > 1;
  }

  static boolean isChange(Request request) {
    return request.hasUpdate() && !request.getUpdate().getOperation().hasMark();
  }

  private void read(String contract, ContractAsk ask) {
    Shown earlier = shown.get(ask.getId());
    if (earlier == null || (ask.hasEffect() && !earlier.ask.hasEffect())) {
      shown.put(ask.getId(), new Shown(contract, ask));
    }
    verdict.that(
        Promise.AS_SEEN,
        earlier == null || terms(earlier.ask).equals(terms(ask)),
        "one ask was shown as",
        earlier,
        "and as",
        ask);
  }

  private void checkDone(Order order) {
    Request request = order.request();
    Operation operation = request.getUpdate().getOperation();
    if (request.getDecide().getApprove()) {
      checkApproval(order);
    } else if (request.hasSettle() || operation.hasUnwind() || operation.hasCollateral()) {
      checkBasis(order, request.getSeenVersion());
      for (Shown one : shown.values()) {
        if (request.hasUpdate()
            && one.contract.equals(order.contract())
            && one.ask.getOperation().equals(operation)) {
          checkBasis(order, one.ask.getSeenVersion());
          checkEffect(order, one.ask);
        }
      }
    }
  }

  private void checkBasis(Order order, long seen) {
    if (seen > 0) {
      List<Order> between =
          changesAfter(order.contract(), seen).stream()
              .filter(change -> !change.request().equals(order.request()))
              .filter(
                  change ->
                      order.request().hasSettle()
                          || change.result().getNumber() <= order.result().getNumber())
              .toList();
      verdict.that(
          Promise.AS_SEEN,
          between.isEmpty(),
          order,
          "was made on version",
          seen,
          "and done after",
          between);
    }
  }

  private void checkEffect(Order order, ContractAsk ask) {
    if (ask.hasEffect() && order.result().hasState()) {
      ContractState signed = unmarked(order.result().getState());
      verdict.that(
          Promise.AS_SEEN,
          signed.equals(unmarked(ask.getEffect().getState())),
          order,
          "was shown as",
          ask,
          "and signed as",
          signed);
    }
  }

  /** An ask's first approval fails if its own party had confirmed a change since it was made. */
  private void checkApproval(Order approval) {
    Shown one = shown.get(approval.request().getDecide().getAsk());
    if (one != null && one.ask.getSeenVersion() > 0 && !one.ask.getOperation().hasMark()) {
      long first = approvedAt.getOrDefault(one.ask.getId(), approval.sentAt());
      List<Order> known =
          changesAfter(one.contract, one.ask.getSeenVersion()).stream()
              .filter(change -> change.party().equals(approval.party()))
              .filter(change -> change.endedAt() < first)
              .toList();
      verdict.that(
          Promise.AS_SEEN, known.isEmpty(), approval, "approved", one, "after its own", known);
    }
  }

  private List<Order> changesAfter(String contract, long version) {
    return changes.getOrDefault(contract, List.of()).stream()
        .filter(change -> change.result().getNumber() > version)
        .toList();
  }

  private static ContractState unmarked(ContractState state) {
    ContractState.Builder bare = Model.withoutMonths(Model.bare(state)).toBuilder();
    bare.getForwardBuilder().clearMark();
    return bare.build();
  }

  private static List<Object> terms(ContractAsk ask) {
    return List.of(ask.getBy(), ask.getOperation(), ask.getGain(), ask.getSeenVersion());
  }
}
