package org.keelrow.check.judge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.keelrow.api.v1.Channel;
import org.keelrow.api.v1.End;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Split;

/** Checks the ledger's channels against the requests that were done. */
final class Funds {
  static final String ALONE = "alone, for what an absent neighbour owes";

  private Funds() {}

  static void check(History history, Events events, Verdict verdict) {
    Map<String, Long> deposited = new HashMap<>();
    Map<String, Long> withdrawn = new HashMap<>();
    for (History.Seen<Channel> seen : history.opening(history.channels, Funds::side)) {
      deposited.put(side(seen), own(seen.value(), seen.value().getDeposited()));
    }
    for (Order order : history.done(_ -> true)) {
      Request request = order.request();
      switch (request.getCommandCase()) {
        case OPEN_CHANNEL -> {
          deposited.merge(
              side(order.party(), order.result().getNumber()),
              request.getOpenChannel().getDeposit(),
              Long::sum);
          deposited.putIfAbsent(
              side(request.getOpenChannel().getPeer(), order.result().getNumber()), 0L);
        }
        case DEPOSIT ->
            deposited.merge(
                side(order.party(), request.getDeposit().getChannel()),
                request.getDeposit().getAmount(),
                Long::sum);
        case WITHDRAW ->
            withdrawn.merge(
                side(order.party(), request.getWithdraw().getChannel()),
                request.getWithdraw().getAmount(),
                Long::sum);
        default -> {}
      }
    }
    for (History.Seen<Channel> seen : history.closing(history.channels, Funds::side)) {
      Channel channel = seen.value();
      Long in = deposited.remove(side(seen));
      List<Long> alone = withdrawnAlone(history, events, seen);
      long out = withdrawn.getOrDefault(side(seen), 0L) + alone.getLast();
      verdict.that(
          Promise.FUNDS,
          in != null
              && alone.contains(own(channel, channel.getDeposited()) - in)
              && out == own(channel, channel.getWithdrawn()),
          side(seen),
          "was told of deposits of",
          in,
          "and withdrawals of",
          out,
          "but has",
          channel);
      verdict.that(
          Promise.BALANCES,
          channel.getStage() == Channel.Stage.CLOSED && channel.getHolds() == 0,
          side(seen),
          "is left with",
          channel);
    }
    verdict.that(Promise.FUNDS, deposited.isEmpty(), "gone:", deposited.keySet());
  }

  /**
   * The running totals of what a party withdrew unasked, from 0. Each time that it puts money back,
   * it puts back all that is out, so it has put back one of these in all. Clients' amounts are
   * random, so a withdrawal of such an amount was asked for, whatever its event says.
   */
  private static List<Long> withdrawnAlone(
      History history, Events events, History.Seen<Channel> seen) {
    Set<Long> asked =
        history.orders.stream()
            .filter(order -> order.request().hasWithdraw() && order.party().equals(seen.party()))
            .map(order -> order.request().getWithdraw().getAmount())
            .collect(Collectors.toSet());
    List<Long> totals = new ArrayList<>(List.of(0L));
    for (PartyEvent event : events.of(seen.party()).values()) {
      if (event.getKind() == PartyEvent.Kind.WITHDRAWN
          && event.getChannel() == seen.value().getId()
          && event.getText().equals(ALONE)
          && !asked.contains(event.getAmount())) {
        totals.add(totals.getLast() + event.getAmount());
      }
    }
    return totals;
  }

  static String side(History.Seen<Channel> seen) {
    return side(seen.party(), seen.value().getId());
  }

  private static String side(String party, long channel) {
    return party + " in channel " + channel;
  }

  private static long own(Channel channel, Split split) {
    return channel.getEnd() == End.FIRST ? split.getFirst() : split.getSecond();
  }
}
