package org.keelrow.drill.run;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.keelrow.protocol.chain.Params;

/**
 * Sends a great many calls as fast as they are answered. How many are outstanding grows while
 * replies are prompt and shrinks when they are not, so an open never queues past its arm-by.
 */
public final class Bulk<T> implements Driver.Source {
  private static final int FEWEST = 32;
  private static final int MOST = 32_768;
  private static final long LONGEST_PROMPT_MS = 2_000;

  /** A call that takes this many times too long waits for something else, and frees its place. */
  private static final int STRAGGLER = 4;

  /** Starts the work for one item, on the driver's thread, and calls back once when it is over. */
  public interface Job<T> {
    void start(T item, Runnable done);
  }

  private static final class Place {
    final long taken;
    boolean free;

    Place(long taken) {
      this.taken = taken;
    }
  }

  private final Iterator<T> items;
  private final Job<T> job;
  private final long prompt;
  private final Deque<Place> places = new ArrayDeque<>();
  private final AtomicInteger finished = new AtomicInteger();
  private int room = FEWEST;
  private int taken;
  private long fastest;

  public Bulk(List<T> items, Params ledger, Job<T> job) {
    this.items = items.iterator();
    this.job = job;
    this.prompt =
        Duration.ofMillis(Math.min(LONGEST_PROMPT_MS, ledger.staleAfterMs() / 2)).toNanos();
  }

  /** Any thread may ask. */
  public int finished() {
    return finished.get();
  }

  @Override
  public boolean tick(long now) {
    while (!places.isEmpty()
        && (places.element().free || now - places.element().taken > STRAGGLER * limit())) {
      release(places.remove(), now);
    }
    while (taken < room && items.hasNext()) {
      Place place = new Place(now);
      places.add(place);
      taken++;
      job.start(
          items.next(),
          () -> {
            long ended = System.nanoTime();
            fastest = fastest == 0 ? ended - now : Math.min(fastest, ended - now);
            release(place, ended);
            finished.incrementAndGet();
          });
    }
    return items.hasNext();
  }

  /** On a network with long round trips, even a call that waits in no queue is slow. */
  private long limit() {
    return Math.max(prompt, 2 * fastest);
  }

  private void release(Place place, long now) {
    if (!place.free) {
      place.free = true;
      taken--;
      room = Math.clamp(room + (now - place.taken < limit() ? 1 : -1), FEWEST, MOST);
    }
  }
}
