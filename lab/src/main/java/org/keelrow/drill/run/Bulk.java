package org.keelrow.drill.run;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.keelrow.protocol.chain.Params;

/**
 * Sends a great many calls as fast as they are answered. Each call takes a place in some lanes,
 * such as the nodes on its path. A lane widens while its replies are prompt and narrows when they
 * are not, so an open never queues past its arm-by, even at a slow hub that few paths cross. Calls
 * that do not need a full lane pass those that wait for it.
 */
public final class Bulk<T> implements Driver.Source {
  private static final int FEWEST = 32;
  private static final int MOST = 32_768;
  private static final long LONGEST_PROMPT_MS = 600;

  /** Among many machines some are slow even with no queue, and a narrow lane holds up the rest. */
  private static final long PROMPT_MS_A_LANE = 60;

  /** A call that takes this many times too long waits for something else, and frees its place. */
  private static final int STRAGGLER = 4;

  /** Any sooner, and the calls in a slow hub's queue would free their places and lengthen it. */
  private static final long SOONEST_STRAGGLER_MS = 8_000;

  /** A call that waits for two full lanes goes to and fro between them, so few may wait. */
  private static final int PASSED_A_LANE = 128;

  /** Starts the work for one item, on the driver's thread, and calls back once when it is over. */
  public interface Job<T> {
    void start(T item, Runnable done);
  }

  private final class Lane {
    /** The calls that found it full, in order. */
    final Deque<Call> waiting = new ArrayDeque<>();

    int room = FEWEST;
    int taken;

    void release(boolean prompt) {
      // Room that is never used would let a queue build up once this lane becomes the slowest.
      int widening = 2 * taken > room ? 1 : 0;
      room = Math.clamp(room + (prompt ? widening : -1), FEWEST, MOST);
      taken--;
    }
  }

  private final class Call {
    final T item;
    final List<Lane> needed;

    Call(T item) {
      this.item = item;
      this.needed =
          lanesOf.apply(item).stream()
              .map(key -> lanes.computeIfAbsent(key, _ -> new Lane()))
              .toList();
    }
  }

  private final class Place {
    final List<Lane> lanes;
    final long taken;
    boolean free;

    Place(List<Lane> lanes, long taken) {
      this.lanes = lanes;
      this.taken = taken;
    }
  }

  private final List<T> items;
  private final Function<T, Collection<?>> lanesOf;
  private final Job<T> job;
  private final long mostPromptMs;
  private final Map<Object, Lane> lanes = new LinkedHashMap<>();
  private final Deque<Place> places = new ArrayDeque<>();
  private final AtomicInteger finished = new AtomicInteger();
  private int reached;
  private int started;
  private long fastest = Long.MAX_VALUE;
  private long lastTick;

  /** Of the latest calls that were made while their lanes were at their narrowest. */
  private long fastestUnqueued = Long.MAX_VALUE;

  private int unqueued;

  public Bulk(List<T> items, Params ledger, Function<T, Collection<?>> lanesOf, Job<T> job) {
    this.items = items;
    this.lanesOf = lanesOf;
    this.job = job;
    this.mostPromptMs = ledger.staleAfterMs() / 2;
  }

  /** For calls that have no deadline to miss, and whose node may be away. */
  public static Collection<?> oneLane(Object item) {
    return List.of(Bulk.class);
  }

  /** Any thread may ask. */
  public int finished() {
    return finished.get();
  }

  @Override
  public boolean tick(long now) {
    lastTick = now;
    while (!places.isEmpty()
        && (places.element().free || now - places.element().taken > straggling())) {
      release(places.remove(), now);
    }
    for (Lane lane : lanes.values()) {
      while (lane.taken < lane.room && !lane.waiting.isEmpty()) {
        startOrQueue(lane.waiting.remove(), now);
      }
    }
    while (reached < items.size() && reached - started <= PASSED_A_LANE * lanes.size()) {
      startOrQueue(new Call(items.get(reached++)), now);
    }
    return started < items.size();
  }

  private void startOrQueue(Call call, long now) {
    List<Lane> needed = call.needed;
    for (Lane lane : needed) {
      if (lane.taken >= lane.room) {
        lane.waiting.add(call);
        return;
      }
    }
    started++;
    needed.forEach(lane -> lane.taken++);
    Place place = new Place(needed, now);
    places.add(place);
    boolean narrow = needed.stream().allMatch(lane -> lane.taken <= FEWEST);
    job.start(
        call.item,
        () -> {
          time(lastTick - now, narrow);
          release(place, lastTick);
          finished.incrementAndGet();
        });
  }

  /**
   * Calls that had no queue of ours before them show how fast the network is now, so that one quick
   * reply does not make every later one seem slow.
   */
  private void time(long took, boolean narrow) {
    fastest = Math.min(fastest, took);
    // At the end only the slowest lanes are left.
    if (narrow && reached < items.size()) {
      fastestUnqueued = Math.min(fastestUnqueued, took);
      if (++unqueued % FEWEST == 0) {
        fastest = fastestUnqueued;
        fastestUnqueued = Long.MAX_VALUE;
      }
    }
  }

  /** On a network with long round trips, even a call that waits in no queue is slow. */
  private long limit() {
    long usualMs = Math.max(LONGEST_PROMPT_MS, PROMPT_MS_A_LANE * lanes.size());
    long prompt = MILLISECONDS.toNanos(Math.min(usualMs, mostPromptMs));
    return fastest == Long.MAX_VALUE ? prompt : Math.max(prompt, 2 * fastest);
  }

  private long straggling() {
    long soonestMs = Math.min(SOONEST_STRAGGLER_MS, STRAGGLER * mostPromptMs);
    return Math.max(STRAGGLER * limit(), MILLISECONDS.toNanos(soonestMs));
  }

  private void release(Place place, long now) {
    if (!place.free) {
      place.free = true;
      place.lanes.forEach(lane -> lane.release(now - place.taken < limit()));
    }
  }
}
