package org.keelrow.node;

import com.google.common.base.Suppliers;
import java.time.Duration;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.DiskSpace;
import org.keelrow.net.Problem;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;

/** What would keep a standby from working if it served. */
final class StandbyFitness {
  /** A node may have very many parties. */
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(20);

  private final Host host;
  private final Supplier<Boolean> lacksKey;

  StandbyFitness(Host host, Store store, Set<Blob> keys) {
    this.host = host;
    Predicate<Integer> isKeyless =
        account ->
            host.directory().listing(account) instanceof Status.Listing listed
                && !keys.contains(listed.key())
                && PartyChecks.hasMoneyAtStake(new Views(account, host.network(), store));
    this.lacksKey =
        Suppliers.memoizeWithExpiration(
            () -> keys.isEmpty() || Records.accounts(store).stream().anyMatch(isKeyless),
            BETWEEN_LOOKS);
  }

  /** Once it has the records and the directory. */
  @Nullable Problem obstacle() {
    if (DiskSpace.isFull(host.config())) {
      return Problem.fault(
          "standby", "is the standby, and is not ready while its disk is full or stalled");
    }
    return lacksKey.get()
        ? Problem.fault("key_missing", "is the standby, and lacks the key of one of its parties")
        : null;
  }
}
