package org.keelrow.node.api.commands;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.PartyVitals.SlowRequest;
import org.keelrow.net.Scrape;
import org.keelrow.net.Timings;
import org.keelrow.node.Host;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.rules.Refusal;

/**
 * Times requests, and finds out whom the slow ones wait for. A quick one costs two looks at the
 * clock and a place in a queue. The rest is done by a sweep, which runs only while any waits.
 */
public final class Waits {
  private static final long SLOW_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long SWEEP_MS = 250;

  /** Each reads records, and in an overload every request is slow. */
  private static final int MOST_LOOKS = 64;

  /** Beyond these few, a sweep keeps to a hundredth of a core, however slow that is. */
  private static final int FEWEST_LOOKS = 8;

  private static final long LOOKING_NANOS = MILLISECONDS.toNanos(SWEEP_MS) / 100;

  private static final int KEPT = 1000;
  private static final int SHOWN = 100;
  private static final Delay NOT_LOOKED_AT =
      new Delay(Delay.Kind.QUEUE, "its turn, among too many slow requests to look at each");
  private static final Executor NEXT_SWEEP =
      CompletableFuture.delayedExecutor(SWEEP_MS, MILLISECONDS, Thread::startVirtualThread);

  /** One try of a request. */
  public static final class Wait {
    private final long beganNanos = System.nanoTime();

    /** Null unless it is under way. */
    private volatile Commands.@Nullable Accepted request;

    private volatile @Nullable Delay latest;
    private volatile @Nullable Delay longest;

    /** How often each was found. Used by the sweep only. */
    private @Nullable Map<Delay, Integer> found;

    /** Whether it has reached its party. Set only if the audit trail needs to know. */
    volatile boolean wasTaken;

    /** That of the try which this one has joined. */
    private volatile @Nullable Wait followed;

    void follow(Wait first) {
      followed = first;
    }

    @Nullable Delay latest() {
      return followed instanceof Wait first ? first.latest : latest;
    }

    private void note(Delay delay) {
      Map<Delay, Integer> counts = found == null ? new HashMap<>() : found;
      counts.merge(delay, 1, Integer::sum);
      found = counts;
      latest = delay;
      // A silent peer looks like a queue until its first ping is late.
      longest =
          Collections.max(
              counts.keySet(),
              Comparator.comparing((Delay each) -> each.kind() != Delay.Kind.QUEUE)
                  .thenComparing(each -> counts.getOrDefault(each, 0)));
    }
  }

  private record Slow(int account, SlowRequest request) {}

  private final Host host;
  private final Timings updates = new Timings();
  private final Timings opens = new Timings();
  private final Map<Refusal, Long> failedOpens = new ConcurrentHashMap<>();
  private final Map<Delay.Kind, Long> slowCounts = new ConcurrentHashMap<>();
  private final Queue<Wait> waiting = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean sweeping = new AtomicBoolean();

  /** The latest first. Guarded by itself. */
  private final Deque<Slow> slow = new ArrayDeque<>();

  /** Those that were looked at longest ago come first. Used by the sweep only. */
  private final Deque<Wait> late = new ArrayDeque<>();

  Waits(Host host) {
    this.host = host;
  }

  /** A bulk update is meant to wait, so it is only timed. */
  void begin(Commands.Accepted request) {
    if (!request.isBulk()) {
      request.waited().request = request;
      waiting.add(request.waited());
      sweepSoon();
    }
  }

  void end(Commands.Accepted request, Reply reply) {
    Wait wait = request.waited();
    wait.request = null;
    long took = System.nanoTime() - wait.beganNanos;
    Delay delay = wait.longest instanceof Delay found ? found : NOT_LOOKED_AT;
    boolean isOpen = request.command() instanceof Command.Open;
    if (reply instanceof Reply.Done
        && delay.kind() != Delay.Kind.APPROVAL
        && (isOpen || request.command() instanceof Command.Update)) {
      (isOpen ? opens : updates).add(took);
    } else if (isOpen && reply instanceof Reply.Failed failed) {
      failedOpens.merge(failed.code(), 1L, Long::sum);
    }
    if (took >= SLOW_NANOS && !request.isBulk()) {
      keep(request, NANOSECONDS.toMillis(took), delay);
    }
  }

  /** The latest first. */
  public List<SlowRequest> slowRequestsOf(int account) {
    synchronized (slow) {
      return slow.stream()
          .filter(each -> each.account == account)
          .limit(SHOWN)
          .map(Slow::request)
          .toList();
    }
  }

  public void addTo(Scrape scrape) {
    scrape.histogram(
        "update.seconds",
        "From an update's arrival until it is done, for each try that awaited no approval",
        updates);
    scrape.histogram(
        "open.seconds",
        "From an open's arrival until it is done, for each try that awaited no approval",
        opens);
    failedOpens.forEach(
        (code, count) ->
            scrape.counter(
                "opens.failed", "Its own opens that failed, by code", count, "code", code.name()));
    slowCounts.forEach(
        (kind, count) ->
            scrape.counter(
                "requests.slow",
                "Requests over a second, by waited_for: keepers, ledger, peer, approval or queue",
                count,
                "waited_for",
                lower(kind)));
  }

  private void keep(Commands.Accepted request, long tookMs, Delay delay) {
    slowCounts.merge(delay.kind(), 1L, Long::sum);
    SlowRequest shown =
        SlowRequest.newBuilder()
            .setRequestId(request.request().getRequestId())
            .setCommand(lower(request.request().getCommandCase()))
            .setBeganMs(System.currentTimeMillis() - tookMs)
            .setTookMs(tookMs)
            .setWaitedFor(delay.words())
            .build();
    synchronized (slow) {
      slow.addFirst(new Slow(request.account(), shown));
      if (slow.size() > KEPT) {
        slow.removeLast();
      }
    }
  }

  private void sweepSoon() {
    if (!sweeping.get() && sweeping.compareAndSet(false, true)) {
      NEXT_SWEEP.execute(this::sweep);
    }
  }

  private void sweep() {
    try {
      long begunBy = System.nanoTime() - MILLISECONDS.toNanos(SWEEP_MS);
      while (waiting.peek() instanceof Wait wait
          && (wait.request == null || wait.beganNanos - begunBy <= 0)) {
        late.add(waiting.remove());
      }
      late.removeIf(wait -> wait.request == null);
      int most = Math.min(MOST_LOOKS, late.size());
      long end = System.nanoTime() + LOOKING_NANOS;
      for (int i = 0; i < most && (i < FEWEST_LOOKS || System.nanoTime() - end < 0); i++) {
        Wait wait = late.remove();
        late.add(wait);
        if (wait.request instanceof Commands.Accepted one) {
          wait.note(Delay.of(host, one.account(), one.request().getRequestId(), one.command()));
        }
      }
    } finally {
      boolean more = !late.isEmpty();
      sweeping.set(false);
      if (more || !waiting.isEmpty()) {
        sweepSoon();
      }
    }
  }

  private static String lower(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
