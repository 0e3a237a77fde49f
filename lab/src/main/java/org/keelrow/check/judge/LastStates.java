package org.keelrow.check.judge;

import com.google.common.collect.Range;
import java.util.List;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractState;
import org.keelrow.api.v1.ForwardPosition;
import org.keelrow.api.v1.PartyEvent;

/**
 * Compares the states in which a contract's two ends say that it ended. A settlement has no date,
 * so each end shows the months of a strip that had matured when it took the settlement in. They may
 * differ only on a month that matured while that was under way.
 */
final class LastStates {
  private LastStates() {}

  static boolean agree(History history, Contract one, Contract other) {
    return one.getState().equals(other.getState())
        || withMonthsOf(other, one, history).equals(withMonthsOf(one, other, history));
  }

  private static ContractState withMonthsOf(Contract other, Contract own, History history) {
    ContractState.Builder state = own.getState().toBuilder();
    List<ForwardPosition.Month> theirs = other.getState().getForward().getMonthsList();
    // With no request it settled at maturity, so every month with lots had matured at both ends.
    boolean asked = history.doneOn(own.getId()).stream().anyMatch(one -> one.request().hasSettle());
    for (int n = 0; n < Math.min(theirs.size(), state.getForward().getMonthsCount()); n++) {
      ForwardPosition.Month.Builder month = state.getForwardBuilder().getMonthsBuilder(n);
      if (!month.hasOutcome()
          && theirs.get(n).hasOutcome()
          && (asked || month.getPosition().getLots() == 0)
          && settling(history, own).contains(theirs.get(n).getMaturity())) {
        month.setMaturity(theirs.get(n).getMaturity()).setOutcome(theirs.get(n).getOutcome());
      }
    }
    return state.build();
  }

  /** From the request until both ends had heard, or until a claim's window had ended. */
  private static Range<Long> settling(History history, Contract contract) {
    long settled = 0;
    long frozen = 0;
    for (History.Seen<PartyEvent> seen : history.eventsOf(contract.getId())) {
      long height = seen.value().getHeight();
      switch (seen.value().getKind()) {
        case CONTRACT_SETTLED -> settled = Math.max(settled, height);
        case CONTRACT_DISPUTED ->
            frozen = Math.max(frozen, height + 2L * history.params().getWindowBlocks());
        default -> {}
      }
    }
    long until = settled == 0 ? 0 : Math.max(settled, frozen);
    long askedAt =
        history.doneOn(contract.getId()).stream()
            .filter(order -> order.request().hasSettle())
            .mapToLong(Order::sentAt)
            .min()
            .orElse(0);
    long from =
        Math.min(
            heightOf(contract.getFirst().getName(), askedAt, history),
            heightOf(contract.getSecond().getName(), askedAt, history));
    return Range.openClosed(Math.min(from, until), until);
  }

  private static long heightOf(String party, long before, History history) {
    return history.summaries.stream()
        .filter(seen -> seen.party().equals(party) && seen.answered() < before)
        .mapToLong(seen -> seen.value().getHeight())
        .max()
        .orElse(0);
  }
}
