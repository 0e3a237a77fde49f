package org.keelrow.node;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.Held;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.client.Subject;
import org.keelrow.net.Problem;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;

/** Asks the ledger whether a node has run before, which disks that have all gone back deny. */
final class LedgerWitness {
  private static final int PARTIES_AT_ONCE = 256;
  private static final Duration PAUSE = Duration.ofMillis(250);

  private final LedgerClient ledger;
  private final List<Blob> keys;
  private volatile boolean waiting;

  /**
   * @param keys the public keys of the node's parties
   */
  LedgerWitness(LedgerClient ledger, Collection<Blob> keys) {
    this.ledger = ledger;
    this.keys = List.copyOf(keys);
  }

  /** Whether one of the parties has sent a transaction. It waits until the ledger says. */
  boolean hasSeenItServe() throws InterruptedException {
    waiting = true;
    try {
      for (List<Blob> some : Lists.partition(keys, PARTIES_AT_ONCE)) {
        if (anyHasSent(some)) {
          return true;
        }
      }
      return false;
    } finally {
      waiting = false;
    }
  }

  @Nullable Problem problem() {
    return waiting ? Problem.waitingFor("ledger", "the ledger, before its first start") : null;
  }

  private boolean anyHasSent(List<Blob> some) throws InterruptedException {
    while (true) {
      try {
        boolean any = false;
        for (CompletableFuture<Boolean> sent : some.stream().map(this::hasSent).toList()) {
          any |= sent.get();
        }
        return any;
      } catch (ExecutionException unanswered) {
        Thread.sleep(PAUSE);
      }
    }
  }

  private CompletableFuture<Boolean> hasSent(Blob key) {
    return statusOf(new Subject.Listing(key))
        .thenCompose(
            listed ->
                listed.orElse(null) instanceof Status.Listing listing
                    ? statusOf(new Subject.Account(listing.account()))
                    : CompletableFuture.completedFuture(Optional.empty()))
        .thenApply(
            held ->
                held.orElse(null) instanceof Status.Balance balance
                    && (balance.feesPaid() > 0 || balance.transfers() > 0));
  }

  private CompletableFuture<Optional<Status>> statusOf(Subject subject) {
    return ledger.lookUp(subject).thenApply(held -> held.map(Held::status));
  }
}
