package org.keelrow.world;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * The clock and the queue of events. One real thread takes each event in turn, and carries every
 * simulated thread.
 */
public final class World {
  static final long SEED = Long.getLong("world.seed", 1);

  /** Only files under it are on the simulated disks. */
  static final Path FOLDER = Path.of("work").toAbsolutePath();

  static final PrintStream CONSOLE = System.out;
  static final Thread CARRIER = Thread.currentThread();
  static final SplittableRandom RANDOM = new SplittableRandom(SEED);

  /** The exit code of a run that the simulator itself could not go on with. */
  static final int ABORTED = 70;

  private static final long LONGEST_RUN = Duration.ofHours(1).toNanos();
  private static final Queue<Event> EVENTS = new PriorityQueue<>();
  private static final @Nullable PrintStream TRACE = trace();

  private static long now;
  private static long scheduled;
  private static long steps;
  private static long history;

  private World() {}

  /** It can be cancelled, since the JDK does that to a thread's timeout. */
  static final class Event extends FutureTask<Boolean> implements Comparable<Event> {
    private final long at;
    private final long order = scheduled++;
    private @Nullable Runnable action;

    private Event(long at, Runnable action) {
      super(() -> true);
      this.at = at;
      this.action = action;
    }

    @Override
    public boolean cancel(boolean interrupt) {
      action = null;
      return true;
    }

    @Override
    public int compareTo(Event other) {
      return at != other.at ? Long.compare(at, other.at) : Long.compare(order, other.order);
    }
  }

  /** Runs a main class with its arguments, and whatever that starts, until it exits. */
  public static void main(String[] command) throws IOException {
    Programs.install();
    Sockets.install();
    Program first = Programs.startFirst(List.of(command));

    if (Long.getLong("world.stacksAtMs") instanceof Long at) {
      after(at * 1_000_000, Programs::writeStacks);
    }
    while (first.isAlive()) {
      Event next = EVENTS.poll();
      if (next == null || now > LONGEST_RUN) {
        Programs.writeStacks();
        throw abort("the run does not end, and stacks.txt has its threads", null);
      }
      if (next.action instanceof Runnable action) {
        now = Math.max(now, next.at);
        try {
          action.run();
        } catch (RuntimeException | Error e) {
          throw abort("an event failed", e);
        }
      }
    }
    CONSOLE.printf("%d steps in %.1f s, history %016x%n", steps, now / 1e9, history);
    end(first.exitValue());
  }

  /** Nanoseconds since the run began. */
  static long now() {
    return now;
  }

  static void pass(long nanos) {
    now += nanos;
  }

  static Event after(long nanos, Runnable action) {
    var event = new Event(now + Math.clamp(nanos, 0, 2 * LONGEST_RUN), action);
    EVENTS.add(event);
    return event;
  }

  static void noteStep(String host, String thread) {
    steps++;
    note(host, thread.getBytes(UTF_8), thread);
  }

  static void noteSent(String host, byte[] bytes) {
    note(host, bytes, TRACE == null ? "" : "sends " + HexFormat.of().formatHex(bytes));
  }

  /** Adds to the digest by which two runs are compared. */
  private static void note(String host, byte[] what, String inWords) {
    history = (history ^ now ^ host.hashCode()) * 0x9E3779B97F4A7C15L + Arrays.hashCode(what);
    history ^= history >>> 29;
    if (TRACE != null) {
      TRACE.println(now + " " + host + " " + inWords);
    }
  }

  static void log(String line) {
    CONSOLE.printf("%6.1f  %s%n", now / 1e9, line);
  }

  static Error abort(String why, @Nullable Throwable cause) {
    CONSOLE.println("The simulator cannot go on: " + why);
    new Throwable(cause).printStackTrace(CONSOLE);
    end(ABORTED);
    return new AssertionError(why);
  }

  private static void end(int code) {
    CONSOLE.flush();
    if (TRACE != null) {
      TRACE.flush();
    }
    Program.running = null;
    Runtime.getRuntime().halt(code);
  }

  private static @Nullable PrintStream trace() {
    String file = System.getProperty("world.trace");
    return file == null
        ? null
        : Reflection.unchecked(
            () -> new PrintStream(new BufferedOutputStream(new FileOutputStream(file))));
  }
}
