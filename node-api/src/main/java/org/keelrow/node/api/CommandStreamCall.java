package org.keelrow.node.api;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.CommandStream;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.RequestBatch;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.ResultBatch;
import org.keelrow.node.api.access.Caller;
import org.keelrow.node.api.commands.Commands;
import org.keelrow.node.api.commands.Try;
import org.keelrow.node.api.common.ApiError;
import org.keelrow.protocol.command.Reply;

/**
 * One stream of commands. All but {@link Waiting#accept} runs on the stream's event loop. A command
 * costs no timer and no future: replies share a queue that one task drains, and one tick finds the
 * waits that have elapsed.
 */
final class CommandStreamCall implements StreamObserver<RequestBatch> {
  /**
   * With this many results outstanding, the stream is not read until some have gone. One more batch
   * still fits what a party may have under way, so no burst is refused for its size.
   */
  private static final int MAX_OUTSTANDING = 90_000;

  private static final long RESULT_BYTES = 200;
  private static final long TICK_MS = 100;

  private final Commands commands;
  private final Caller caller;
  private final ApiCall call;
  private final AtomicLong bodyHeld;
  private final EventLoop loop;
  private final ServerCallStreamObserver<ResultBatch> results;
  private final ScheduledFuture<?> ticker;
  private final Queue<Waiting> replied = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean drainDue = new AtomicBoolean();

  /** By the length of their waits, so that each set is in the order in which they elapse. */
  private final Map<Long, SequencedSet<Waiting>> waiting = new HashMap<>();

  private final Queue<Result> unsent = new ArrayDeque<>();
  private int lastSent;
  private long resultsHeld;
  private int outstanding;
  private boolean reading;
  private boolean lastBatchSeen;
  private boolean ended;

  /** Whether a wait has elapsed since the share was last less than half used. */
  private boolean isStuck;

  private final class Waiting implements Consumer<Reply> {
    final Commands.Accepted accepted;
    final long expiryNanos;
    Reply reply = Commands.waitElapsed();
    @Nullable Try attempt;

    Waiting(Commands.Accepted accepted, long nowNanos) {
      this.accepted = accepted;
      this.expiryNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(accepted.waitMs());
    }

    void leave() {
      if (attempt != null) {
        attempt.leave();
      }
    }

    @Override
    public void accept(Reply answer) {
      reply = answer;
      replied.add(this);
      if (answer instanceof Reply.Failed failed && failed.retryAfterMs() > 0) {
        return; // A message costs far more than a refusal, so it goes with the next result or tick.
      }
      if (!drainDue.get() && drainDue.compareAndSet(false, true) && !loop.isShuttingDown()) {
        loop.execute(CommandStreamCall.this::drain);
      }
    }
  }

  CommandStreamCall(
      Commands commands,
      ApiCall call,
      AtomicLong bodyHeld,
      EventLoop loop,
      ServerCallStreamObserver<ResultBatch> results) {
    this.commands = commands;
    this.caller = call.caller();
    this.call = call;
    this.bodyHeld = bodyHeld;
    this.loop = loop;
    this.results = results;
    this.ticker = loop.scheduleWithFixedDelay(this::tick, TICK_MS, TICK_MS, TimeUnit.MILLISECONDS);
    results.disableAutoRequest();
    results.setOnReadyHandler(this::send);
    results.setOnCancelHandler(this::end);
    try {
      call.holdForAStream();
    } catch (ApiError refused) {
      fail(refused);
    }
    readMore();
  }

  @Override
  public void onNext(RequestBatch batch) {
    reading = false;
    // From here on the batch is counted as commands and results.
    call.hold(-bodyHeld.getAndSet(0));
    if (batch.getRequestsCount() > CommandStream.MAX_BATCH) {
      fail(ApiError.invalid("a batch has at most " + CommandStream.MAX_BATCH + " requests"));
      return;
    }
    long now = System.nanoTime();
    for (Request request : batch.getRequestsList()) {
      Waiting next;
      try {
        next = new Waiting(commands.accept(caller, request), now);
      } catch (RuntimeException refused) {
        unsent.add(commands.refusal(request, refused));
        continue;
      }
      waiting.computeIfAbsent(next.accepted.waitMs(), _ -> new LinkedHashSet<>()).add(next);
      outstanding++;
      next.attempt = commands.submit(next.accepted, call.share(), next);
    }
    send();
  }

  @Override
  public void onError(Throwable failure) {
    end();
  }

  @Override
  public void onCompleted() {
    lastBatchSeen = true;
    send();
  }

  private void drain() {
    drainDue.set(false);
    for (Waiting next = replied.poll(); next != null; next = replied.poll()) {
      if (waiting.get(next.accepted.waitMs()) instanceof Set<Waiting> alike && alike.remove(next)) {
        finish(next, next.reply);
      }
    }
    send();
  }

  private void tick() {
    try {
      caller.requireValid();
    } catch (ApiError revoked) {
      fail(revoked);
      return;
    }
    drain();
    long now = System.nanoTime();
    for (SequencedSet<Waiting> alike : waiting.values()) {
      while (!alike.isEmpty() && now - alike.getFirst().expiryNanos >= 0) {
        Waiting elapsed = alike.removeFirst();
        elapsed.leave();
        isStuck = true;
        finish(elapsed, Commands.waitElapsed());
      }
    }
    waiting.values().removeIf(Set::isEmpty);
    send();
  }

  private void finish(Waiting command, Reply reply) {
    outstanding--;
    unsent.add(commands.result(command.accepted, reply));
  }

  /** One message at a time, so that results gather while the last one is on its way. */
  private void send() {
    if (!ended && !unsent.isEmpty() && results.isReady()) {
      ResultBatch.Builder batch = ResultBatch.newBuilder();
      while (!unsent.isEmpty() && batch.getResultsCount() < CommandStream.MAX_BATCH) {
        batch.addResults(unsent.remove());
      }
      lastSent = batch.getResultsCount();
      results.onNext(batch.build());
    }
    holdResults();
    if (!ended && lastBatchSeen && outstanding == 0 && unsent.isEmpty()) {
      end();
      results.onCompleted();
    }
    readMore();
  }

  private void holdResults() {
    long bytes = RESULT_BYTES * (unsent.size() + (results.isReady() ? 0 : lastSent));
    if (bytes != resultsHeld) {
      call.hold(bytes - resultsHeld);
      resultsHeld = bytes;
    }
  }

  private void readMore() {
    if (!ended
        && !reading
        && outstanding + unsent.size() < MAX_OUTSTANDING
        && unsent.size() < CommandStream.MAX_BATCH
        && !isMakingRoom()) {
      reading = true;
      results.request(1);
    }
  }

  /**
   * A burst waits unread for its earlier part. But what outlasts its wait may be for an end that is
   * off for weeks. The stream is then read on, and what the share has no room for is refused.
   */
  private boolean isMakingRoom() {
    boolean isShort = call.share().commands.isHalfUsed();
    isStuck &= isShort;
    return isShort && outstanding > 0 && !isStuck;
  }

  private void fail(ApiError error) {
    end();
    results.onError(error.toStatus().asRuntimeException());
  }

  private void end() {
    ended = true;
    ticker.cancel(false);
    waiting.values().forEach(alike -> alike.forEach(Waiting::leave));
    waiting.clear();
    unsent.clear();
  }
}
