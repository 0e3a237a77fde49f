package org.keelrow.check.judge;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.keelrow.api.v1.ContractState;
import org.keelrow.api.v1.End;
import org.keelrow.api.v1.Operation;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.PartyPolicy;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.api.v1.Request;

/** Checks what was done with no person's approval against the limits in docs/approvals.md. */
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
    PartyPolicy policy = policies.get(order.party().equals(second) ? open.party() : second);
    if (policy == null || !policy.getTrusted().getPartiesList().contains(order.party())) {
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
          before(order, open).stream()
              .map(ContractState::getForward)
              .anyMatch(
                  held ->
                      operation.getCollateral().getBuyer() >= held.getBuyerCollateral()
                          && operation.getCollateral().getSeller() >= held.getSellerCollateral());
      default ->
          !order.request().hasSettle()
              || open.request().getOpen().getTerms().hasForward()
              || asksNoMoreThanIsOwed(order, open);
    };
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
    return before(settlement, open).stream()
        .map(state -> settlement.request().getSettle().getGain() - state.getBalance())
        .anyMatch(more -> asker == End.FIRST ? more <= 0 : more >= 0);
  }

  private Set<ContractState> before(Order order, Order open) {
    Model model = new Model(open.request().getOpen().getTerms(), open.party(), history.posts);
    Set<ContractState> states = model.opened();
    List<Order> earlier =
        history.done(Asks::isChange).stream()
            .filter(change -> change.contract().equals(open.contract()))
            .filter(
                change ->
                    order.request().hasSettle()
                        || change.result().getNumber() < order.result().getNumber())
            .sorted(Comparator.comparingLong(change -> change.result().getNumber()))
            .toList();
    for (Order change : earlier) {
      states = model.after(states, change);
    }
    return states;
  }

  private static long secondStake(Order open) {
    return open.request().getOpen().getTerms().getBalance().getStakes().getSecond();
  }
}
