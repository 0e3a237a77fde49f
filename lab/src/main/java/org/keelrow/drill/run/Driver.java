package org.keelrow.drill.run;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.drill.market.Deal;

/**
 * The one thread that sends every request and hears every reply, so that the load needs no locks.
 * Only {@link #submit}, {@link #call} and {@link #unanswered} are for other threads.
 */
public final class Driver {
  /** A request that is not confirmed this long after it was due has failed. */
  public static final Duration PATIENCE = Duration.ofSeconds(30);

  /** A message costs a node far more than a request in it, so requests are gathered this long. */
  private static final long TICK = Duration.ofMillis(2).toNanos();

  /** With many nodes it gathers longer, up to a limit, since the wait counts in every latency. */
  private static final long TICK_A_NODE = Duration.ofNanos(40_000).toNanos();

  private static final long LONGEST_TICK = Duration.ofMillis(5).toNanos();

  /** Hears a call's outcome, on the driver's thread. */
  public interface Callback {
    void onResult(Result result, long nanos);
  }

  /** Has the other end approve a call that is pending, and then lets that call be repeated. */
  public interface Approver {
    void approve(Call call, Result pending, Runnable then);
  }

  /** Work that is done a little at each tick. */
  public interface Source {
    /** Returns whether there is more to come. */
    boolean tick(long now);
  }

  private final Recorder recorder;
  private final int drivers;
  private final Map<NodeApi, Pipe> pipes = new LinkedHashMap<>();
  private final List<Pipe> pipeByAccount;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Deque<Source> sources = new ArrayDeque<>();
  private final AtomicInteger unanswered = new AtomicInteger();
  private List<Consumer<Observer>> entries = new ArrayList<>();
  private long lastTag;

  Driver(List<NodeApi> hosts, Share share, Recorder recorder) {
    this.recorder = recorder;
    this.drivers = share.drivers();
    this.lastTag = share.index();
    this.pipeByAccount =
        hosts.stream()
            .map(host -> pipes.computeIfAbsent(host, node -> new Pipe(this, node)))
            .toList();
  }

  public void submit(Runnable task) {
    tasks.add(task);
  }

  /** Runs a task on the driver's thread, and waits for it. */
  public <T> T call(Supplier<T> task) {
    return Threads.blocking(CompletableFuture.supplyAsync(task, this::submit)::get);
  }

  /** Reads something on another thread, and hands it to a task. Until then it counts as a call. */
  public <T> void submitAfter(Supplier<T> read, Consumer<T> task) {
    unanswered.incrementAndGet();
    Thread.startVirtualThread(
        () -> {
          T value = read.get();
          submit(
              () -> {
                task.accept(value);
                unanswered.decrementAndGet();
              });
        });
  }

  /** How many calls have no outcome yet. */
  public int unanswered() {
    return unanswered.get();
  }

  public void add(Source source) {
    sources.add(source);
  }

  /** Sends a command, whenever its node can be reached. This sets its party, id and tag. */
  public void send(int party, Request.Builder command, @Nullable Deal deal, Callback callback) {
    enqueue(new Ticket(newCall(party, command, deal, System.nanoTime()), callback, false));
  }

  /** The same for traffic, which fails unsent if its node stays away for {@link #PATIENCE}. */
  public void offer(int party, Request.Builder command, Deal deal, long due, Callback callback) {
    enqueue(new Ticket(newCall(party, command, deal, due), callback, true));
  }

  /** Sends a request that needs an approval. With a time at which it was due, it is traffic. */
  public void ask(
      int party,
      Request.Builder command,
      Deal deal,
      OptionalLong due,
      Approver approver,
      Callback callback) {
    Call call = newCall(party, command, deal, due.orElseGet(System::nanoTime));
    Ticket ticket = new Ticket(call, callback, due.isPresent());
    ticket.approver = approver;
    enqueue(ticket);
  }

  private Call newCall(int party, Request.Builder command, @Nullable Deal deal, long due) {
    lastTag += drivers; // So no two drivers use the same.
    long tag = lastTag;
    command.setParty(Integer.toString(party)).setRequestId("d-" + tag).setTag(tag).setAgeMs(0);
    return new Call(party, command.build(), deal, due);
  }

  private void enqueue(Ticket ticket) {
    unanswered.incrementAndGet();
    pipeByAccount.get(ticket.call.party()).add(ticket);
  }

  void noteSent(Ticket ticket) {
    if (!ticket.sent) {
      ticket.sent = true;
      entries.add(observer -> observer.onSent(ticket.call));
    }
  }

  void finish(Ticket ticket, Result result, long nanos) {
    if (ticket.sent) {
      entries.add(observer -> observer.onResult(ticket.call, result, nanos));
    }
    ticket.callback.onResult(result, nanos);
    unanswered.decrementAndGet();
  }

  /** Hands what has happened to the recorder now, ahead of anything that a caller does next. */
  void flushRecord() {
    if (!entries.isEmpty()) {
      recorder.record(entries);
      entries = new ArrayList<>();
    }
  }

  /** For other threads. */
  void awaitRecorded() {
    call(
        () -> {
          flushRecord();
          return true;
        });
    recorder.call(() -> true);
  }

  void loop() {
    long tick = Math.clamp(TICK_A_NODE * pipes.size(), TICK, LONGEST_TICK);
    while (!Thread.currentThread().isInterrupted()) {
      long started = System.nanoTime();
      for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
        task.run();
      }
      long now = System.nanoTime();
      for (int left = sources.size(); left > 0; left--) {
        Source source = sources.remove();
        if (source.tick(now)) {
          sources.add(source);
        }
      }
      pipes.values().forEach(pipe -> pipe.flush(now));
      flushRecord();
      LockSupport.parkNanos(started + tick - System.nanoTime());
    }
  }
}
