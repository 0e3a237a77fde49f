package org.keelrow.protocol.party.contract;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.party.core.Stored;

/** What either end of a contract has asked for. Granted asks are in the order of their grants. */
final class Asks extends Stored.Part {
  private List<Ask> all;

  /** The prices that this end's re-routes name. They are not sent, and end with their asks. */
  private Map<StepId, Long> prices;

  /** The ledger's time after which this end signs no open, if its owner set an end; otherwise 0. */
  private long openUntilMs;

  Asks(List<Ask> all, Map<StepId, Long> prices, long openUntilMs) {
    this.openUntilMs = openUntilMs;
    this.all = List.copyOf(all);
    this.prices = Map.copyOf(prices);
  }

  long openUntilMs() {
    return openUntilMs;
  }

  void openUntil(long epochMs) {
    openUntilMs = epochMs;
    save();
  }

  @Nullable Long priceOf(StepId id) {
    return prices.get(id);
  }

  void namePrice(StepId id, long ratePpm) {
    Map<StepId, Long> next = new HashMap<>(prices);
    next.put(id, ratePpm);
    prices = Map.copyOf(next);
    save();
  }

  /** No re-route that is open may take more than this, or make more the accepted price. */
  void capPrices(long ratePpm) {
    prices.forEach((id, named) -> namePrice(id, Math.min(named, ratePpm)));
  }

  /** The list does not change, so its asks may be ended while it is read. */
  List<Ask> all() {
    return all;
  }

  boolean isEmpty() {
    return all.isEmpty();
  }

  @Nullable Ask get(StepId id) {
    for (Ask ask : all) {
      if (StepId.of(ask.step()).equals(id)) {
        return ask;
      }
    }
    return null;
  }

  /** Puts the ask last, in place of any with its id. */
  void put(Ask ask) {
    List<Ask> next = without(StepId.of(ask.step()));
    next.add(ask);
    all = List.copyOf(next);
    changed();
  }

  /** Says whether there was such an ask. */
  boolean remove(StepId id) {
    if (get(id) == null) {
      return false;
    }
    all = List.copyOf(without(id));
    if (prices.containsKey(id)) {
      Map<StepId, Long> rest = new HashMap<>(prices);
      rest.remove(id);
      prices = Map.copyOf(rest);
    }
    changed();
    return true;
  }

  /** Drops a rejected ask that has expired, which leaves nothing to do. */
  void forget(Ask rejected) {
    all = List.copyOf(without(StepId.of(rejected.step())));
    save();
  }

  private List<Ask> without(StepId id) {
    List<Ask> rest = new ArrayList<>(all);
    rest.removeIf(ask -> StepId.of(ask.step()).equals(id));
    return rest;
  }
}
