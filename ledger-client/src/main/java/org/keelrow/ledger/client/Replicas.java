package org.keelrow.ledger.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.keelrow.ledger.wire.Caller;
import org.keelrow.ledger.wire.Request;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Transport;
import org.keelrow.protocol.chain.Network;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/** Connections to all replicas, the choice of one to use, and the move to the next if it fails. */
final class Replicas implements AutoCloseable {
  private static final Duration GIVE_UP = Duration.ofSeconds(15);
  private static final Duration LONGEST_PATIENCE = Duration.ofSeconds(8);
  private static final long RETRY_MS = 50;

  private final List<Caller> callers;
  private final long firstPatienceMs;
  private final AtomicInteger chosen;
  private volatile boolean closed;

  Replicas(Transport transport, List<Endpoint> endpoints, Network network) {
    this.callers = endpoints.stream().map(to -> new Caller(transport, to, network.id())).toList();
    this.firstPatienceMs = Math.clamp(network.params().staleAfterMs() / 3, 750, 3000);
    this.chosen = new AtomicInteger(ThreadLocalRandom.current().nextInt(callers.size()));
  }

  /** How long to wait for a replica. It grows, so that slow replicas are not hopped among. */
  Duration patience(int failures) {
    long millis = firstPatienceMs << Math.min(failures / callers.size(), 4);
    return Duration.ofMillis(Math.min(millis, LONGEST_PATIENCE.toMillis()));
  }

  Caller get(int replica) {
    return callers.get(replica);
  }

  /** The replica in use, or the next one that is connected. */
  int choice() {
    int first = chosen.get();
    for (int i = 0; i < callers.size(); i++) {
      int replica = (first + i) % callers.size();
      if (get(replica).isConnected()) {
        chosen.compareAndSet(first, replica);
        return replica;
      }
    }
    return first;
  }

  void failed(int replica) {
    chosen.compareAndSet(replica, (replica + 1) % callers.size());
  }

  /** Moves away from the leader, but only to a follower that has just shown that it works. */
  void spare(int leader, Runnable moved) {
    int other = ThreadLocalRandom.current().nextInt(callers.size());
    get(other)
        .call(new Request.Probe(), ReplicaState::read, patience(0))
        .thenAccept(
            state -> {
              if (state.role() == ReplicaState.Role.FOLLOWER) {
                chosen.compareAndSet(leader, other);
                moved.run();
              }
            });
  }

  /** Asks one replica after another. Fails only with {@link Refused}. */
  <T> CompletableFuture<T> call(Request request, Function<In, T> reader) {
    return attempt(request, reader, System.nanoTime(), 0);
  }

  private <T> CompletableFuture<T> attempt(
      Request request, Function<In, T> reader, long started, int failures) {
    int replica = choice();
    CompletableFuture<T> reply = get(replica).call(request, reader, GIVE_UP);
    watch(reply, replica, patience(failures));
    return reply.exceptionallyCompose(
        thrown -> {
          if (cause(thrown) instanceof Refused why && why.code() != Refusal.OVERLOADED) {
            throw why;
          }
          failed(replica);
          Refusal.OVERLOADED.unless(
              !closed && System.nanoTime() - started < GIVE_UP.toNanos(),
              "the ledger is busy, out of reach or without a quorum");
          return afterPause(() -> attempt(request, reader, started, failures + 1));
        });
  }

  /**
   * Gives up on a slow reply only if its replica fails a probe as well. Sending a request elsewhere
   * because the ledger is busy would make it busier.
   */
  private void watch(CompletableFuture<?> reply, int replica, Duration patience) {
    Runnable probe =
        () -> {
          if (!reply.isDone()) {
            get(replica)
                .call(new Request.Probe(), ReplicaState::read, patience)
                .thenRun(() -> watch(reply, replica, patience))
                .exceptionally(
                    thrown -> {
                      reply.completeExceptionally(thrown);
                      return null;
                    });
          }
        };
    CompletableFuture.delayedExecutor(patience.toMillis() / 3, MILLISECONDS).execute(probe);
  }

  static <T> CompletableFuture<T> afterPause(Supplier<CompletableFuture<T>> next) {
    return CompletableFuture.supplyAsync(
            next, CompletableFuture.delayedExecutor(RETRY_MS, MILLISECONDS))
        .thenCompose(Function.identity());
  }

  static Throwable cause(Throwable thrown) {
    return thrown instanceof CompletionException && thrown.getCause() != null
        ? thrown.getCause()
        : thrown;
  }

  @Override
  public void close() {
    closed = true;
    callers.forEach(Caller::close);
  }
}
