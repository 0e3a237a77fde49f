package org.keelrow.check.judge;

import java.util.HashMap;
import java.util.Map;
import org.keelrow.api.v1.Channel;
import org.keelrow.api.v1.End;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Split;

/** Checks the ledger's channels against the requests that were done. */
final class Funds {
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
      long alone =
          events.of(seen.party()).values().stream()
              .filter(
                  event ->
                      event.getKind() == PartyEvent.Kind.WITHDRAWN
                          && event.getChannel() == channel.getId()
                          && !event.getText().isEmpty())
              .mapToLong(PartyEvent::getAmount)
              .sum();
      long out = withdrawn.getOrDefault(side(seen), 0L) + alone;
      long putBack = in == null ? -1 : own(channel, channel.getDeposited()) - in;
      verdict.that(
          Promise.FUNDS,
          putBack >= 0 && putBack <= alone && out == own(channel, channel.getWithdrawn()),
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
