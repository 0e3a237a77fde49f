package org.keelrow.drill.audit;

import java.util.List;
import java.util.stream.Stream;
import org.keelrow.drill.market.Indexes;
import org.keelrow.drill.market.Market;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;

/** What the checks work from. */
record Evidence(
    Market market,
    Genesis genesis,
    Hash network,
    LedgerRecord ledger,
    RequestRecord requests,
    Misconduct misconduct) {
  /**
   * How many blocks a node's view and the drill's may be apart. A node acts only on a view that is
   * under a third of this old.
   */
  int skew() {
    return genesis.params().window();
  }

  UnshownVersions unshownVersions() {
    return new UnshownVersions(ledger, requests.outages, misconduct, genesis.params().window());
  }

  /** Whether it is among strangers, of whom no node can be asked. */
  boolean isStrangers(Status.Lease lease) {
    return lease.accounts().getFirst() >= market.roster().parties();
  }

  /** Whether its ends may have begun to settle it by the fixings. */
  boolean isMature(Promise promise) {
    return promise.cutOff <= ledger.height() + 2;
  }

  /** What the first end may have gained by the contract's end. Empty if nothing has ended it. */
  List<Long> possibleGains(Promise promise) {
    if (promise.settledAt != null) {
      return List.of(promise.settledAt);
    }
    if (promise.closedOutAt instanceof Long gain) {
      return List.of(gain);
    }
    List<Long> prices = List.of();
    if (isMature(promise)) {
      Indexes indexes = market.indexes();
      // A forward waits for every date, and none is revised, so only the long-stop leaves one out.
      List<Long> values =
          ledger.values(
              market.roster().publisher(),
              indexes.name(promise.deal.index()),
              indexes.pricingDates(promise.cutOff),
              indexes.longStop(promise.cutOff) - indexes.correction() + 1);
      prices = List.of(values.isEmpty() ? promise.deal.price() : Arithmetic.mean(values));
    }
    return Stream.concat(
            prices.stream()
                .flatMap(
                    price -> promise.positions.stream().map(position -> position.gainAt(price))),
            promise.gainsInDoubt())
        .toList();
  }
}
