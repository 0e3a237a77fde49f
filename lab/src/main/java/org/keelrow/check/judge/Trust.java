package org.keelrow.check.judge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.keelrow.api.v1.End;
import org.keelrow.api.v1.ForwardPosition;
import org.keelrow.api.v1.Operation;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.PartyPolicy;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.api.v1.Request;

/** Checks what was done with no person's approval against the limits in docs/desk.md. */
final class Trust {
  private final History history;
  private final Map<String, PartyPolicy> policies = new HashMap<>();
  private final Map<String, Order> opens = new HashMap<>();
  private final List<Order> openedUnseen = new ArrayList<>();

  Trust(History history) {
    this.history = history;
    history
        .done(request -> request.getSetPolicy().hasTrusted())
        .forEach(order -> policies.put(order.party(), order.request().getSetPolicy()));
    history.done(Request::hasOpen).forEach(open -> opens.put(open.contract(), open));
  }

  /**
   * Whether the other end's policy covers a step, which then counts against its limit. The clients
   * trust no publisher, so trust opens no forward.
   */
  boolean covers(Order order) {
    Order open = opens.get(order.contract());
    if (open == null) {
      return false;
    }
    String second = open.request().getOpen().getPeer();
    if (!trusts(order.party().equals(second) ? open.party() : second, order.party())) {
      return false;
    }
    if (order.request().hasOpen()) {
      return order.request().getOpen().getTerms().hasBalance() && openedUnseen.add(order);
    }
    Operation operation = order.request().getUpdate().getOperation();
    return switch (operation.getKindCase()) {
      case MARK -> false;
      case UNWIND -> operation.getUnwind().getPrice() <= Consent.FAR_PRICE;
      case COLLATERAL ->
          new Replay(history, open)
              .before(order).stream()
                  .anyMatch(state -> lowersNeither(operation.getCollateral(), state.getForward()));
      default ->
          !order.request().hasSettle()
              || open.request().getOpen().getTerms().hasForward()
              || asksNoMoreThanIsOwed(order, open);
    };
  }

  boolean trusts(String party, String other) {
    PartyPolicy policy = policies.get(party);
    return policy != null && policy.getTrusted().getPartiesList().contains(other);
  }

  long limitOf(String party) {
    return policies.getOrDefault(party, PartyPolicy.getDefaultInstance()).getTrustLimit();
  }

  /** At every event and summary, what trust has staked or lost is within the limit and is shown. */
  void checkLimits(Events events, Verdict verdict) {
    policies.forEach(
        (party, policy) -> {
          Map<String, Long> stakes = new HashMap<>();
          openedUnseen.stream()
              .filter(open -> open.request().getOpen().getPeer().equals(party))
              .forEach(open -> stakes.put(open.contract(), secondStake(open)));
          List<Long> usedAfter = new ArrayList<>(List.of(0L));
          for (PartyEvent event : events.of(party).values()) {
            long stake = stakes.getOrDefault(event.getSubject(), 0L);
            usedAfter.add(
                usedAfter.getLast()
                    + switch (event.getKind()) {
                      case CONTRACT_OPENED -> stake;
                      case CONTRACT_ENDED -> -Math.min(stake, event.getAmount());
                      default -> 0;
                    });
          }
          for (History.Seen<PartySummary> seen : history.summaries) {
            if (seen.party().equals(party) && seen.value().getLastEvent() < usedAfter.size()) {
              long least = usedAfter.get((int) seen.value().getLastEvent());
              long shown = seen.value().getTrustUsed();
              verdict.that(
                  Promise.TRUST,
                  least <= shown && shown <= policy.getTrustLimit(),
                  party,
                  "had staked or lost",
                  least,
                  "on trust, and was shown",
                  shown,
                  "of",
                  policy.getTrustLimit());
            }
          }
          long most = usedAfter.stream().mapToLong(Long::longValue).max().orElseThrow();
          verdict.that(
              Promise.TRUST, most <= policy.getTrustLimit(), party, "had", most, "out on trust");
        });
  }

  private boolean asksNoMoreThanIsOwed(Order settlement, Order open) {
    End asker = settlement.party().equals(open.party()) ? End.FIRST : End.SECOND;
    return new Replay(history, open)
        .last().stream()
            .map(state -> settlement.request().getSettle().getGain() - state.getBalance())
            .anyMatch(more -> asker == End.FIRST ? more <= 0 : more >= 0);
  }

  private static boolean lowersNeither(Operation.Collateral asked, ForwardPosition held) {
    return asked.getBuyer() >= held.getBuyerCollateral()
        && asked.getSeller() >= held.getSellerCollateral();
  }

  private static long secondStake(Order open) {
    return open.request().getOpen().getTerms().getBalance().getStakes().getSecond();
  }
}
