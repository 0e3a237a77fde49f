package org.keelrow.ledger.wire;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Connection;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.FrameHandler;
import org.keelrow.net.Link;
import org.keelrow.net.Transport;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;

/** A connection to one replica, for requests that have one reply each. */
public final class Caller implements AutoCloseable {
  /** A quarter of a megabit a second. */
  private static final int LEAST_BYTES_A_MS = 32;

  private final Hash network;
  private final AtomicLong unansweredBytes = new AtomicLong();
  private final AtomicLong ids = new AtomicLong();
  private final Map<Long, CompletableFuture<In>> waiting = new ConcurrentHashMap<>();
  private final Link link;
  private final boolean standing;
  private final @Nullable Request opening;
  private volatile boolean reached;

  /** It dials now, and again whenever it is not connected. */
  public Caller(Transport transport, Endpoint replica, Hash network) {
    this(transport, replica, network, true);
  }

  /**
   * @param standing false to dial only for a call, and to hang up when none comes for long
   */
  public Caller(Transport transport, Endpoint replica, Hash network, boolean standing) {
    this(transport, replica, network, standing, null);
  }

  /**
   * @param opening is sent first on each connection, and has no reply
   */
  public Caller(
      Transport transport,
      Endpoint replica,
      Hash network,
      boolean standing,
      @Nullable Request opening) {
    this.opening = opening;
    this.network = network;
    this.standing = standing;
    this.link =
        standing
            ? transport.connect(replica, new Replies())
            : transport.connectOccasionally(replica, new Replies());
  }

  public Endpoint endpoint() {
    return link.endpoint();
  }

  public boolean isConnected() {
    return link.connection() != null;
  }

  public boolean wasReached() {
    return reached;
  }

  /** False if it is known that a call would fail. */
  public boolean mayAnswer() {
    return !standing || isConnected();
  }

  /** Fails with the replica's refusal, a lost or missing connection, or a timeout. */
  public <T> CompletableFuture<T> call(Request request, Function<In, T> reader, Duration limit) {
    return send(request, reader, (reply, _) -> reply.orTimeout(limit.toMillis(), MILLISECONDS));
  }

  /**
   * The same, but the limit leaves out the time that a slow line needs for this request and those
   * before it, and does not end while a reply is arriving. A silent connection closes by itself.
   */
  public <T> CompletableFuture<T> transfer(
      Request request, Function<In, T> reader, Duration limit) {
    return send(
        request, reader, (reply, bytes) -> expire(reply, limit.plus(timeToCarry(bytes)), limit));
  }

  /** How long the slowest line that a replica may have takes for so many bytes. */
  private static Duration timeToCarry(long bytes) {
    return Duration.ofMillis(bytes / LEAST_BYTES_A_MS);
  }

  private void expire(CompletableFuture<In> reply, Duration after, Duration limit) {
    var _ =
        reply
            .copy()
            .orTimeout(after.toMillis(), MILLISECONDS)
            .whenComplete(
                (_, _) -> {
                  Connection open = link.connection();
                  if (reply.isDone()) {
                    return;
                  } else if (open != null && open.isReceiving(limit)) {
                    expire(reply, limit, limit);
                  } else {
                    reply.completeExceptionally(new TimeoutException());
                  }
                });
  }

  /**
   * @param limiter gets the reply, and the bytes of all requests that are unanswered
   */
  private <T> CompletableFuture<T> send(
      Request request, Function<In, T> reader, BiConsumer<CompletableFuture<In>, Long> limiter) {
    long id = ids.incrementAndGet();
    var reply = new CompletableFuture<In>();
    byte[] frame = Frames.request(id, network, request);
    waiting.put(id, reply);
    limiter.accept(reply, unansweredBytes.addAndGet(frame.length));
    if (!mayAnswer() || !link.send(frame)) {
      reply.completeExceptionally(unreachable());
    }
    return reply
        .whenComplete(
            (_, _) -> {
              waiting.remove(id);
              unansweredBytes.addAndGet(-frame.length);
            })
        .thenApply(in -> Frames.readResult(in, reader));
  }

  @Override
  public void close() {
    link.close();
  }

  private IOException unreachable() {
    return new IOException("no connection to the ledger replica at " + endpoint().address());
  }

  private final class Replies implements FrameHandler {
    @Override
    public void onOpen(Connection connection) {
      if (opening != null) {
        connection.send(Frames.request(0, network, opening));
      }
    }

    @Override
    public void onFrame(Connection connection, byte[] frame) {
      reached = true;
      In in = new In(frame);
      CompletableFuture<In> reply = waiting.get(Frames.readId(in));
      if (reply != null) {
        reply.complete(in);
      }
    }

    /** A replica itself refuses what a process is too old for. */
    @Override
    public boolean talksTo(Connection replica) {
      return replica.greeting().goesByEditions();
    }

    /** Most processes seldom use it. */
    @Override
    public boolean mayRest(Fingerprint peer) {
      return true;
    }

    @Override
    public boolean onDialFailed() {
      waiting.values().forEach(reply -> reply.completeExceptionally(unreachable()));
      return true;
    }

    @Override
    public void onClose(Connection connection) {
      waiting.values().forEach(reply -> reply.completeExceptionally(unreachable()));
    }
  }
}
