package org.keelrow.drill.run;

import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.CommandStream;
import org.keelrow.api.Errors;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.NodeQuery;
import org.keelrow.api.v1.NodeStatus;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;

/**
 * The calls to one node. It sends them in batches on one stream, opens a new stream when that
 * breaks, and repeats each call until it has an outcome. Only the driver's thread touches it.
 */
final class Pipe {
  private static final int MOST_IN_A_BATCH = 2_000;

  /** Beyond this, calls wait here and can perish, or an overload would never be worked off. */
  private static final int MOST_OUTSTANDING = 100_000;

  private static final long PROBE_GAP = Duration.ofMillis(100).toNanos();
  private static final long FIRST_PAUSE = Duration.ofMillis(20).toNanos();
  private static final int MOST_DOUBLINGS = 6;

  /** An approval may come before its ask, so one that seems to have had no effect is repeated. */
  private static final int WAITS_AN_APPROVAL = 5;

  private final Driver driver;
  private final NodeApi node;
  private final Deque<Ticket> waiting = new ArrayDeque<>();
  private final Map<Long, Ticket> outstanding = new HashMap<>();
  private final Queue<Ticket> pausing =
      new PriorityQueue<>(Comparator.comparingLong(ticket -> ticket.repeatAt));
  private @Nullable CommandStream stream;
  private boolean probing;

  /** When a probe last found the node not ready. */
  private @Nullable Long awayAt;

  private long probedAt = System.nanoTime() - PROBE_GAP;

  Pipe(Driver driver, NodeApi node) {
    this.driver = driver;
    this.node = node;
  }

  void add(Ticket ticket) {
    waiting.add(ticket);
  }

  void flush(long now) {
    while (!pausing.isEmpty() && pausing.element().repeatAt - now <= 0) {
      waiting.add(pausing.remove());
    }
    if (waiting.isEmpty() || node.isCutOff()) {
      return;
    }
    if (stream == null) {
      probe(now);
    } else {
      send(stream, now);
    }
  }

  private void send(CommandStream open, long now) {
    List<Request> batch = new ArrayList<>();
    while (!waiting.isEmpty() && batch.size() < MOST_IN_A_BATCH) {
      if (outstanding.size() >= MOST_OUTSTANDING && !waiting.element().hasPerished(now)) {
        break;
      }
      Ticket ticket = waiting.remove();
      if (ticket.hasPerished(now)) {
        perish(ticket, now);
      } else {
        batch.add(ticket.request(now));
        driver.noteSent(ticket);
        outstanding.put(ticket.call.request().getTag(), ticket);
      }
    }
    open.send(batch);
  }

  /** Nothing goes to a node until it says that it is ready, so few calls are ever in doubt. */
  private void probe(long now) {
    if (probing || now - probedAt < PROBE_GAP) {
      return;
    }
    probing = true;
    probedAt = now;
    dropPerished(now);
    node.client()
        .async()
        .withDeadlineAfter(5, TimeUnit.SECONDS)
        .getNode(
            NodeQuery.getDefaultInstance(),
            new StreamObserver<>() {
              @Override
              public void onNext(NodeStatus status) {
                driver.submit(() -> onProbed(status.getReady()));
              }

              @Override
              public void onError(Throwable failure) {
                driver.submit(() -> onProbed(false));
                requireTransient(failure);
              }

              @Override
              public void onCompleted() {}
            });
  }

  private void dropPerished(long now) {
    for (Ticket ticket : List.copyOf(waiting)) {
      waiting.remove();
      if (ticket.hasPerished(now)) {
        perish(ticket, now);
      } else {
        waiting.add(ticket);
      }
    }
  }

  private void perish(Ticket ticket, long now) {
    long due = ticket.call.dueNanos();
    boolean away = node.wasDownSince(due) || (awayAt != null && awayAt - due >= 0);
    driver.finish(ticket, away ? ticket.unreachable() : ticket.unsent(), now);
  }

  private void onProbed(boolean ready) {
    probing = false;
    if (!ready) {
      awayAt = System.nanoTime();
      return;
    }
    stream =
        node.client().stream(
            new CommandStream.Listener() {
              @Override
              public void onResults(List<Result> results) {
                long now = System.nanoTime();
                driver.submit(() -> results.forEach(result -> onResult(result, now)));
              }

              @Override
              public void onEnd(@Nullable Throwable failure) {
                driver.submit(Pipe.this::onBroken);
                if (failure != null) {
                  requireTransient(failure);
                }
              }
            });
  }

  private void requireTransient(Throwable failure) {
    if (!Errors.isTransient(Errors.codeOf(failure))) {
      driver.submit(
          () -> {
            throw new DrillException(
                node.name()
                    + " refused the drill: "
                    + Errors.codeOf(failure)
                    + ", "
                    + Errors.detailOf(failure));
          });
    }
  }

  private void onResult(Result result, long now) {
    Ticket ticket = outstanding.remove(result.getTag());
    if (ticket == null) {
      throw new DrillException(
          node.name() + " answered a request that it was not asked: " + result);
    }
    if (!ticket.isEndedBy(result)) {
      ticket.inDoubt = true;
      if (ticket.approver != null
          && result.getCode() == ErrorCode.NO_ERROR
          && ticket.waits++ % WAITS_AN_APPROVAL == 0) {
        ticket.approver.approve(ticket.call, result, () -> waiting.add(ticket));
        return;
      }
      long pause = FIRST_PAUSE << Math.min(ticket.repeats++, MOST_DOUBLINGS);
      ticket.repeatAt = now + pause + TimeUnit.MILLISECONDS.toNanos(result.getRetryAfterMs());
      pausing.add(ticket);
    } else {
      driver.finish(ticket, result, now);
    }
  }

  private void onBroken() {
    stream = null;
    outstanding.values().stream()
        .sorted(Comparator.comparingLong(ticket -> -ticket.call.request().getTag()))
        .forEach(waiting::addFirst);
    outstanding.values().forEach(ticket -> ticket.inDoubt = true);
    outstanding.clear();
  }
}
