package org.keelrow.node;

import com.google.common.base.Suppliers;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.DiskSpace;
import org.keelrow.net.Problem;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;

/** What would keep a standby from working if it served: the checks of a start, kept up to date. */
final class StandbyFitness implements StandingBy.Fitness {
  /** A node may have very many parties. */
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(20);

  private final Host host;
  private final MissingRules rules;
  private final Supplier<Boolean> lacksKey;

  StandbyFitness(Host host, Store store, Set<Blob> keys) {
    this.host = host;
    this.rules = new MissingRules(host, store);
    Predicate<Integer> hasKey =
        account ->
            !(host.directory().listing(account) instanceof Status.Listing listed)
                || keys.contains(listed.key());
    this.lacksKey =
        Suppliers.memoizeWithExpiration(
            () -> keys.isEmpty() || !PartyChecks.keyless(host, store, hasKey).isEmpty(),
            BETWEEN_LOOKS);
  }

  @Override
  public @Nullable Problem obstacle() {
    if (DiskSpace.isFull(host.config())) {
      return Problem.fault(
          "standby", "is the standby, and is not ready while its disk is full or stalled");
    }
    return lacksKey.get()
        ? Problem.fault("key_missing", "is the standby, and lacks the key of one of its parties")
        : rules.problem("is the standby, holds");
  }

  @Override
  public void onWrites(List<Write> writes) {
    rules.onWrites(writes);
  }

  @Override
  public void onReplaced() {
    rules.forget();
  }
}
