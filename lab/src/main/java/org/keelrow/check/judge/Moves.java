package org.keelrow.check.judge;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.keelrow.api.v1.Lease;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.PartyRef;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;

/** Checks re-routes, hand-offs and freezes against the leases and the events. */
final class Moves {
  private Moves() {}

  static void check(History history, Events events, Verdict verdict) {
    Map<String, Lease> leases = new HashMap<>();
    history.leases.forEach(seen -> leases.put(seen.value().getId(), seen.value()));
    for (Order order : history.done(_ -> true)) {
      Request request = order.request();
      Result result = order.result();
      PartyEvent.Kind kind =
          switch (request.getCommandCase()) {
            case OPEN -> PartyEvent.Kind.CONTRACT_OPENED;
            case REROUTE -> PartyEvent.Kind.CONTRACT_MOVED;
            case HAND_OFF -> PartyEvent.Kind.HANDED_OFF;
            case FREEZE -> PartyEvent.Kind.CONTRACT_DISPUTED;
            default -> null;
          };
      if (kind == null) {
        continue;
      }
      boolean hasVersion = request.hasOpen() || request.hasReroute();
      boolean told =
          events.of(order.party()).values().stream()
              .filter(event -> event.getKind() == kind && event.getSubject().equals(result.getId()))
              .anyMatch(event -> !hasVersion || event.getAmount() == result.getNumber());
      verdict.that(Promise.MOVES, told, order, "was done with", result, "but has no event", kind);
      List<String> via =
          (request.hasOpen() ? request.getOpen().getRoute() : request.getReroute().getRoute())
              .getViaList();
      if (!via.isEmpty() && result.hasState()) {
        List<String> path =
            leases
                .getOrDefault(result.getState().getLease(), Lease.getDefaultInstance())
                .getPathList()
                .stream()
                .map(PartyRef::getName)
                .toList();
        verdict.that(
            Promise.MOVES,
            path.size() > 2 && path.subList(1, path.size() - 1).equals(via),
            order,
            "asked for",
            via,
            "and got",
            path);
      }
    }
  }
}
