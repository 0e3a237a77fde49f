package org.keelrow.ledger.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.keelrow.ledger.wire.Caller;
import org.keelrow.ledger.wire.Request;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Transport;
import org.keelrow.protocol.chain.Network;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/** Connections to all replicas, the choice of one to use, and the move to the next if it fails. */
final class Replicas implements AutoCloseable {
  private static final Duration GIVE_UP = Duration.ofSeconds(15);
  private static final Duration LONGEST_PATIENCE = Duration.ofSeconds(8);
  private static final Duration INTRODUCE_AGAIN = Duration.ofMinutes(1);
  private static final long RETRY_MS = 50;

  private final Transport transport;
  private final Hash network;
  private final boolean standing;

  /** Whether it is connected to every replica that is up. */
  private volatile boolean inTouch;

  private volatile List<Caller> callers = List.of();
  private final long firstPatienceMs;
  private final AtomicReference<Caller> chosen = new AtomicReference<>();
  private volatile boolean closed;
  private volatile long introducedNanos = System.nanoTime() - INTRODUCE_AGAIN.toNanos();

  Replicas(Transport transport, List<Endpoint> endpoints, Network network) {
    this(transport, endpoints, network, true);
  }

  /**
   * @param standing whether to stay connected to all, as only a few of the ledger's clients can
   */
  Replicas(Transport transport, List<Endpoint> endpoints, Network network, boolean standing) {
    this.standing = standing;
    this.inTouch = standing;
    this.transport = transport;
    this.network = network.id();
    this.firstPatienceMs = Math.clamp(network.params().staleAfterMs() / 3, 750, 3000);
    use(endpoints);
  }

  /** Goes by these from now on, and keeps its connections to those that stay. */
  synchronized void use(List<Endpoint> endpoints) {
    if (closed) {
      return;
    }
    Map<Endpoint, Caller> before = new HashMap<>();
    callers.forEach(caller -> before.put(caller.endpoint(), caller));
    callers =
        endpoints.stream()
            .map(
                to ->
                    Objects.requireNonNullElseGet(
                        before.remove(to), () -> new Caller(transport, to, network, standing)))
            .toList();
    if (chosen.get() == null || !lists(chosen.get())) {
      chosen.set(any());
    }
    before.values().forEach(Caller::close);
  }

  /**
   * One replica serves it. Where there is room, it keeps in touch with the others too. Otherwise it
   * dials only those that it never has, so as to have their addresses if names fail later.
   */
  void onServed(boolean roomToSpare) {
    if (standing) {
      return;
    }
    inTouch = roomToSpare;
    boolean due = System.nanoTime() - introducedNanos > INTRODUCE_AGAIN.toNanos();
    for (Caller caller : callers) {
      if (roomToSpare
          ? !caller.isConnected()
          : due && !caller.wasReached() && caller.endpoint().address().literal() == null) {
        introducedNanos = System.nanoTime();
        var _ = caller.call(new Request.Describe(), ReplicaState::read, GIVE_UP);
      } else if (!roomToSpare) {
        transport.forgetFailures(caller.endpoint());
      }
    }
  }

  boolean haveKeysOf(Seats seats) {
    return callers.stream()
        .map(caller -> caller.endpoint().fingerprint())
        .collect(Collectors.toSet())
        .equals(Set.copyOf(seats.fingerprints()));
  }

  boolean lists(Caller replica) {
    return callers.contains(replica);
  }

  private Caller any() {
    List<Caller> all = callers;
    return all.get(ThreadLocalRandom.current().nextInt(all.size()));
  }

  Caller after(Caller replica) {
    List<Caller> all = callers;
    return all.get((all.indexOf(replica) + 1) % all.size());
  }

  /** How long to wait for a replica. It grows, so that slow replicas are not hopped among. */
  Duration patience(int failures) {
    long millis = firstPatienceMs << Math.min(failures / callers.size(), 4);
    return Duration.ofMillis(Math.min(millis, LONGEST_PATIENCE.toMillis()));
  }

  Caller get(int replica) {
    return callers.get(replica);
  }

  /** The replica in use, or the next one that may answer. */
  Caller choice() {
    Caller first = requireNonNull(chosen.get());
    Caller replica = first;
    for (int i = 0; i < callers.size(); i++) {
      if (replica.isConnected() || !inTouch) {
        chosen.compareAndSet(first, replica);
        return replica;
      }
      replica = after(replica);
    }
    return first;
  }

  void failed(Caller replica) {
    inTouch = standing;
    move(replica, after(replica));
  }

  void move(Caller from, Caller to) {
    chosen.compareAndSet(from, to);
  }

  /** Moves to the first that confirms its height. It ends in a few seconds even if none does. */
  CompletableFuture<Void> chooseQuickest() {
    var quickest = new CompletableFuture<Caller>();
    var probes =
        callers.stream()
            .map(
                replica ->
                    replica
                        .call(new Request.Probe(), ReplicaState::read, patience(0))
                        .thenRun(() -> quickest.complete(replica)))
            .toArray(CompletableFuture[]::new);
    var _ =
        CompletableFuture.allOf(probes)
            .whenComplete((_, _) -> quickest.complete(requireNonNull(chosen.get())));
    return quickest.thenAccept(chosen::set);
  }

  /** Moves away from the leader, but only to a follower that has just shown that it works. */
  void spare(Caller leader, Runnable moved) {
    Caller other = any();
    other
        .call(new Request.Probe(), ReplicaState::read, patience(0))
        .thenAccept(
            state -> {
              if (state.role() == ReplicaState.Role.FOLLOWER) {
                move(leader, other);
                moved.run();
              }
            });
  }

  /**
   * Whether most of these replicas say that they have seats, among other keys than those. Each
   * needs a quorum to say so, and is given time for an election.
   */
  CompletableFuture<Boolean> deny(Seats told) {
    List<Caller> all = callers;
    var denying = new AtomicInteger();
    var rest = new AtomicInteger();
    var verdict = new CompletableFuture<Boolean>();
    for (Caller replica : all) {
      var _ =
          seatsAt(replica, verdict, System.nanoTime())
              .handle(
                  (theirs, _) ->
                      theirs != null
                              && theirs.of(replica.endpoint().fingerprint()).isPresent()
                              && !theirs.fingerprints().equals(told.fingerprints())
                          ? 2 * denying.incrementAndGet() > all.size() && verdict.complete(true)
                          : 2 * rest.incrementAndGet() >= all.size() && verdict.complete(false));
    }
    return verdict;
  }

  private CompletableFuture<Seats> seatsAt(
      Caller replica, CompletableFuture<?> needless, long started) {
    return replica
        .call(new Request.AskSeats(), Seats::read, LONGEST_PATIENCE)
        .exceptionallyCompose(
            thrown ->
                cause(thrown) instanceof Refused
                        && !needless.isDone()
                        && System.nanoTime() - started < LONGEST_PATIENCE.toNanos()
                    ? afterPause(() -> seatsAt(replica, needless, started))
                    : CompletableFuture.failedFuture(thrown));
  }

  List<Caller> all() {
    return callers;
  }

  /** Asks one replica after another. Fails only with {@link Refused}. */
  <T> CompletableFuture<T> call(Request request, Function<In, T> reader) {
    return attempt(request, reader, System.nanoTime(), 0);
  }

  private <T> CompletableFuture<T> attempt(
      Request request, Function<In, T> reader, long started, int failures) {
    Caller replica = choice();
    CompletableFuture<T> reply = replica.call(request, reader, GIVE_UP);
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
  private void watch(CompletableFuture<?> reply, Caller replica, Duration patience) {
    Runnable probe =
        () -> {
          if (!reply.isDone()) {
            replica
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
