package org.keelrow.check.judge;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.Lease;
import org.keelrow.api.v1.OpenContract;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.RerouteContract;
import org.keelrow.api.v1.Result;

/**
 * Checks what hubs charge against what first ends accepted, from
 * docs/reference/waits-and-prices.md.
 */
final class Prices {
  private Prices() {}

  static void check(History history, Verdict verdict) {
    Map<String, List<History.Seen<Contract>>> reads =
        history.contracts.stream()
            .filter(seen -> seen.value().hasAcceptedRatePpm())
            .sorted(Comparator.comparingLong(History.Seen::sent))
            .collect(Collectors.groupingBy(seen -> seen.value().getId()));
    Map<String, List<Order>> consents =
        history.orders.stream()
            .filter(order -> mostAccepted(order.request()) > 0)
            .filter(order -> order.result().getOutcome() != Result.Outcome.FAILED)
            .collect(Collectors.groupingBy(Prices::contract));
    reads.forEach((id, all) -> checkRises(all, consents.getOrDefault(id, List.of()), verdict));
    for (History.Seen<Lease> seen : history.leases) {
      if (seen.value().getPosition() == 0 && seen.value().getTerm() > 0) {
        checkTerm(seen, reads.getOrDefault(seen.value().getContract(), List.of()), verdict);
      }
    }
    for (Order open : history.done(Request::hasOpen)) {
      String id = open.contract();
      mostFor(open, history)
          .ifPresent(
              most ->
                  checkOpen(
                      open,
                      most,
                      reads.getOrDefault(id, List.of()),
                      consents.getOrDefault(id, List.of()),
                      verdict));
    }
  }

  /** Only records of earlier releases have a re-route without keep_price, which took any price. */
  static long mostAccepted(Request request) {
    RerouteContract move = request.getReroute();
    if (!request.hasReroute()) {
      return request.getAcceptRate().getRatePpm();
    }
    return move.getKeepPrice() ? move.getAcceptRatePpm() : Long.MAX_VALUE;
  }

  /** A quote is known by its terms, whose numbers are random. */
  private static Optional<Long> mostFor(Order order, History history) {
    OpenContract open = order.request().getOpen();
    if (open.hasAcceptRatePpm()) {
      return Optional.of(open.getAcceptRatePpm());
    }
    return history.quotes.stream()
        .filter(seen -> seen.value().terms().equals(open.getTerms()))
        .map(seen -> seen.value().quote().getAcceptRatePpm())
        .findFirst();
  }

  /** Until the first end's next consent, the accepted price is the one at which it opened. */
  private static void checkOpen(
      Order open,
      long most,
      List<History.Seen<Contract>> reads,
      List<Order> consents,
      Verdict verdict) {
    long until =
        consents.stream()
            .filter(order -> order.party().equals(open.party()))
            .mapToLong(Order::sentAt)
            .min()
            .orElse(Long.MAX_VALUE);
    reads.stream()
        .filter(seen -> seen.answered() < until)
        .mapToLong(seen -> seen.value().getAcceptedRatePpm())
        .max()
        .ifPresent(
            rate ->
                verdict.that(
                    Promise.QUOTE, rate <= most, open, "was held to", most, "and opened at", rate));
  }

  /** Only the first end's own request that names a price raises the accepted one. */
  private static void checkRises(
      List<History.Seen<Contract>> reads, List<Order> consents, Verdict verdict) {
    History.Seen<Contract> earlier = reads.getFirst();
    for (History.Seen<Contract> later : reads) {
      if (later.sent() > earlier.answered()) {
        long rate = later.value().getAcceptedRatePpm();
        long since = earlier.sent();
        boolean agreed =
            rate <= earlier.value().getAcceptedRatePpm()
                || consents.stream()
                    .filter(order -> order.party().equals(later.party()))
                    .filter(order -> order.sentAt() < later.answered())
                    .anyMatch(
                        order ->
                            mostAccepted(order.request()) >= rate
                                && (order.request().hasAcceptRate() || order.endedAt() > since));
        verdict.that(
            Promise.PRICE,
            agreed,
            later.value().getId(),
            "went with no consent from",
            earlier.value().getAcceptedRatePpm(),
            "to",
            rate,
            "at",
            later.sent());
        earlier = later;
      }
    }
  }

  /** A term costs at most what had been accepted by the next read that shows its lease in use. */
  private static void checkTerm(
      History.Seen<Lease> seen, List<History.Seen<Contract>> reads, Verdict verdict) {
    Lease lease = seen.value();
    long price = lease.getRatesPpmList().stream().mapToLong(Long::longValue).sum();
    long accepted = 0;
    for (History.Seen<Contract> read : reads) {
      accepted = Math.max(accepted, read.value().getAcceptedRatePpm());
      if (read.sent() > seen.answered()
          && read.value().getState().getLease().equals(lease.getId())) {
        verdict.that(Promise.PRICE, price <= accepted, "only", accepted, "was accepted for", lease);
        return;
      }
    }
  }

  static String contract(Order order) {
    Request request = order.request();
    return request.hasAcceptRate() ? request.getAcceptRate().getContract() : order.contract();
  }
}
