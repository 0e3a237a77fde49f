package org.keelrow.ledger.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.keelrow.ledger.wire.Caller;
import org.keelrow.ledger.wire.Request;

/** Sends to every replica, but never adds to what one has yet to answer. */
final class Broadcast {
  /** A request that is given up may still wait on its connection, so this is long. */
  private static final Duration GIVE_UP = Duration.ofSeconds(30);

  private final Replicas replicas;
  private final Set<Caller> busy = ConcurrentHashMap.newKeySet();

  Broadcast(Replicas replicas) {
    this.replicas = replicas;
  }

  /** Gives the receipts of each replica that replies in good time. It never fails. */
  CompletableFuture<List<List<Receipt>>> send(Request.Submit request) {
    List<List<Receipt>> replies = new CopyOnWriteArrayList<>();
    return CompletableFuture.allOf(
            replicas.all().stream()
                .filter(busy::add)
                .map(replica -> send(replica, request).thenAccept(replies::add))
                .toArray(CompletableFuture<?>[]::new))
        .orTimeout(replicas.patience(0).toMillis(), MILLISECONDS)
        .handle((_, _) -> List.copyOf(replies));
  }

  private CompletableFuture<List<Receipt>> send(Caller replica, Request.Submit request) {
    int count = request.submissions().size();
    return replica
        .transfer(request, in -> in.list(count, Receipt::read), GIVE_UP)
        .whenComplete((_, _) -> busy.remove(replica));
  }
}
