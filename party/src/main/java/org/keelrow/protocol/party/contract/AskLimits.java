package org.keelrow.protocol.party.contract;

import java.util.HashMap;
import java.util.Map;
import org.keelrow.protocol.party.core.Counts;
import org.keelrow.protocol.rules.Refusal;

/**
 * Limits the asks and new leases that a counterparty puts to an end on contracts that are open.
 * Each leaves events or a record, and costs its maker nothing if it then withdraws it. Not saved.
 */
final class AskLimits {
  /** In a lease length; and so many more for each of the end's live contracts, at their most. */
  private static final int FOR_ANYONE = 20_000;

  private static final int PER_CONTRACT = 4;

  private final Map<Integer, Integer> counts = new HashMap<>();
  private long since;
  private int mostContracts;

  void admit(ContractContext c, ContractState contract) {
    if (!contract.isOpened()) {
      return;
    }
    if (c.height() >= since + c.params.lease()) {
      counts.clear();
      since = c.height();
      mostContracts = 0;
    }
    mostContracts = Math.max(mostContracts, c.totals.live());
    Refusal.NO_CAPACITY.unless(
        counts.getOrDefault(contract.peer(), 0) < FOR_ANYONE + (long) PER_CONTRACT * mostContracts,
        "too many asks and moves from this counterparty");
    Counts.add(counts, contract.peer(), 1);
  }
}
