package org.keelrow.ledger;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.wire.Frames;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * Calls to a replica that cannot be dialled, which it collects over a connection of its own. So one
 * connection between two replicas is enough, whichever of them made it.
 */
final class Relay {
  /** A replica that finds nothing to collect asks again after this. */
  private static final Duration HELD = Duration.ofSeconds(2);

  record Parcel(long number, byte[] call) implements Writable {
    static Parcel read(In in) {
      return new Parcel(in.count(), in.bytes(Frames.MAX_BYTES));
    }

    @Override
    public void write(Out out) {
      out.count(number).bytes(call);
    }
  }

  private final BooleanSupplier proven;
  private final Map<Long, CompletableFuture<byte[]>> unanswered = new ConcurrentHashMap<>();

  // Guarded by this.
  private final SequencedMap<Long, Parcel> uncollected = new LinkedHashMap<>();
  private @Nullable CompletableFuture<Optional<Parcel>> collector;
  private long numbers;
  private boolean closed;

  Relay(BooleanSupplier proven) {
    this.proven = proven;
  }

  /** Whether its connection is open, and {@link Passes} has proved it. */
  boolean isProven() {
    return proven.getAsBoolean();
  }

  synchronized CompletableFuture<byte[]> call(byte[] call, Duration limit) {
    if (closed) {
      return CompletableFuture.failedFuture(new IOException("the replica is out of reach"));
    }
    var parcel = new Parcel(++numbers, call);
    var reply = new CompletableFuture<byte[]>();
    unanswered.put(parcel.number, reply);
    if (collector == null || !collector.complete(Optional.of(parcel))) {
      uncollected.put(parcel.number, parcel);
    }
    return reply
        .orTimeout(limit.toMillis(), MILLISECONDS)
        .whenComplete((_, _) -> forget(parcel.number));
  }

  private synchronized void forget(long number) {
    unanswered.remove(number);
    uncollected.remove(number);
  }

  /** The next call, or nothing if none comes for a while. */
  synchronized CompletableFuture<Optional<Parcel>> collect() {
    if (!uncollected.isEmpty()) {
      return CompletableFuture.completedFuture(
          Optional.of(uncollected.pollFirstEntry().getValue()));
    }
    collector = new CompletableFuture<>();
    return collector.completeOnTimeout(Optional.empty(), HELD.toMillis(), MILLISECONDS);
  }

  /** Takes the reply to a call, which is absent if the call failed. */
  void answered(long number, byte @Nullable [] reply) {
    CompletableFuture<byte[]> caller = unanswered.get(number);
    if (caller != null && reply != null) {
      caller.complete(reply);
    } else if (caller != null) {
      caller.completeExceptionally(new IOException("the replica refused the call"));
    }
  }

  /** Its connection has closed. */
  void close() {
    synchronized (this) {
      closed = true;
    }
    unanswered.keySet().forEach(number -> answered(number, null));
  }
}
