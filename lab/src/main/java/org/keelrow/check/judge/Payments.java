package org.keelrow.check.judge;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.RedeemFunds;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.SignOrder;
import org.keelrow.api.v1.TransferFunds;

/** Checks the events of transfers, issues and redemptions against the requests that were done. */
final class Payments {
  /** What the issuer of a run needs. */
  private static final int SIGNATURES = 2;

  private Payments() {}

  /** Returns what the issuer has added to each party's money. */
  static Map<String, Long> check(History history, Events events, Verdict verdict) {
    for (Order order : history.orders) {
      TransferFunds transfer = order.request().getTransfer();
      RedeemFunds redeem = order.request().getRedeem();
      if (!transfer.getReference().isEmpty()) {
        checkBothEnds(
            order,
            transfer.getTo(),
            transfer.getAmount(),
            transfer.getReference(),
            events,
            verdict);
      } else if (order.request().hasRedeem()) {
        checkBothEnds(
            order, redeem.getIssuer(), redeem.getAmount(), redeem.getReference(), events, verdict);
      }
    }
    Map<SignOrder, Set<String>> signers = new HashMap<>();
    for (Order order : history.done(Request::hasSignOrder)) {
      signers
          .computeIfAbsent(order.request().getSignOrder(), _ -> new HashSet<>())
          .add(order.party());
    }
    signers.values().removeIf(those -> those.size() < SIGNATURES);
    Map<String, Long> added = new HashMap<>();
    Set<String> used = new HashSet<>();
    for (String party : history.summaries.stream().map(History.Seen::party).distinct().toList()) {
      for (PartyEvent event : events.of(party).values()) {
        SignOrder order = orderOf(event);
        if (!order.getBankReference().isEmpty() && order.getMember().equals(party)) {
          verdict.that(Promise.FUNDS, signers.containsKey(order), "too few signed", order);
          verdict.that(
              Promise.FUNDS,
              used.add(order.getBankReference()),
              "a reference acted again in",
              order);
          added.merge(
              party,
              event.getKind() == PartyEvent.Kind.ISSUED ? order.getAmount() : -order.getAmount(),
              Long::sum);
        }
      }
    }
    for (SignOrder order : signers.keySet()) {
      if (order.getAction() == SignOrder.Action.ISSUE) {
        verdict.that(
            Promise.FUNDS, used.contains(order.getBankReference()), "nothing came of", order);
      }
    }
    return added;
  }

  /** Each reference of a run is one request's. A redemption has a second event when it ends. */
  private static void checkBothEnds(
      Order order, String to, long amount, String reference, Events events, Verdict verdict) {
    int due = !order.isDone() ? 0 : order.request().hasRedeem() ? 2 : 1;
    for (String end : List.of(order.party(), to)) {
      List<List<Object>> shown =
          events.of(end).values().stream()
              .map(PartyEvent::getPayment)
              .filter(payment -> payment.getReference().equals(reference))
              .map(
                  payment ->
                      List.<Object>of(
                          payment.getFrom().getName(),
                          payment.getTo().getName(),
                          payment.getAmount()))
              .toList();
      verdict.that(
          Promise.FUNDS,
          shown.equals(Collections.nCopies(due, List.<Object>of(order.party(), to, amount))),
          end,
          "saw",
          order,
          "as",
          shown);
    }
  }

  private static SignOrder orderOf(PartyEvent event) {
    PartyEvent.Payment payment = event.getPayment();
    boolean issued = event.getKind() == PartyEvent.Kind.ISSUED;
    return SignOrder.newBuilder()
        .setAction(issued ? SignOrder.Action.ISSUE : SignOrder.Action.REDEEM)
        .setIssuer((issued ? payment.getFrom() : payment.getTo()).getName())
        .setMember((issued ? payment.getTo() : payment.getFrom()).getName())
        .setRedemption(payment.getNumber())
        .setAmount(payment.getAmount())
        .setBankReference(payment.getBankReference())
        .build();
  }
}
