package org.keelrow.protocol.party.contract;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.core.Stored;

/** What either end of a contract has asked for. Granted asks are in the order of their grants. */
final class Asks extends Stored.Part {
  private List<Ask> all;

  /** The prices that this end's re-routes name. They are not sent, and end with their asks. */
  private Map<StepId, Long> prices;

  /** Not sent either. An open has none, nor has an ask that the node made by itself. */
  private Map<StepId, Consent> consents;

  /** The ledger's time after which this end signs no open, if its owner set an end; otherwise 0. */
  private long openUntilMs;

  Asks(List<Ask> all, Map<StepId, Long> prices, Map<StepId, Consent> consents, long openUntilMs) {
    this.consents = Map.copyOf(consents);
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

  @Nullable Consent consentTo(StepId id) {
    return consents.get(id);
  }

  void consent(StepId id, Consent given) {
    Map<StepId, Consent> next = new HashMap<>(consents);
    next.put(id, given);
    consents = Map.copyOf(next);
    save();
  }

  Map<Long, Long> interestById(Side asker) {
    return consents.entrySet().stream()
        .filter(entry -> entry.getKey().by() == asker)
        .collect(
            Collectors.toUnmodifiableMap(
                entry -> entry.getKey().id(), entry -> entry.getValue().interest()));
  }

  boolean hasConsents() {
    return !consents.isEmpty();
  }

  void writeConsents(Out out) {
    all.forEach(ask -> out.maybe(consentTo(StepId.of(ask.step()))));
  }

  static Map<StepId, Consent> readConsents(In in, List<Ask> all) {
    Map<StepId, Consent> read = new HashMap<>();
    for (Ask ask : all) {
      Consent given = in.maybe(Consent::read);
      if (given != null) {
        read.put(StepId.of(ask.step()), given);
      }
    }
    return read;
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

  /** A rejected ask stays only to be seen. */
  boolean hasOpen() {
    return all.stream().anyMatch(ask -> ask.stage() != Ask.Stage.REJECTED);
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
    prices = without(prices, id);
    consents = without(consents, id);
    changed();
    return true;
  }

  /** Drops a rejected ask that has expired, which leaves nothing to do. */
  void forget(Ask rejected) {
    all = List.copyOf(without(StepId.of(rejected.step())));
    consents = without(consents, StepId.of(rejected.step()));
    save();
  }

  private List<Ask> without(StepId id) {
    List<Ask> rest = new ArrayList<>(all);
    rest.removeIf(ask -> StepId.of(ask.step()).equals(id));
    return rest;
  }

  private static <V> Map<StepId, V> without(Map<StepId, V> byAsk, StepId id) {
    Map<StepId, V> rest = new HashMap<>(byAsk);
    rest.remove(id);
    return Map.copyOf(rest);
  }
}
