package org.keelrow.protocol.ledger;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.rules.Refusal;

/** Leases or contracts by address, indexed by the accounts that they concern. */
final class Table<H> {
  private final Function<H, Status> status;
  private final String whyMissing;
  private final Map<Hash, H> byAddress = new ConcurrentHashMap<>();
  private final Map<Integer, List<Hash>> byAccount = new HashMap<>();

  Table(Function<H, Status> status, String whyMissing) {
    this.status = status;
    this.whyMissing = whyMissing;
  }

  @Nullable H find(Hash address) {
    return byAddress.get(address);
  }

  H get(Hash address) {
    H held = find(address);
    if (held == null) {
      throw Refusal.NOT_FOUND.because(whyMissing);
    }
    return held;
  }

  Collection<H> all() {
    return byAddress.values();
  }

  void put(Hash address, H held) {
    if (byAddress.put(address, held) == null) {
      for (Integer account : status.apply(held).accounts()) {
        byAccount.computeIfAbsent(account, _ -> new ArrayList<>()).add(address);
      }
    }
  }

  Stream<Status> concerning(Collection<Integer> accounts) {
    return accounts.stream()
        .flatMap(account -> byAccount.getOrDefault(account, List.of()).stream())
        .distinct()
        .map(address -> status.apply(requireNonNull(byAddress.get(address))));
  }
}
