package org.keelrow.sim;

import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** Runs seeds from the command line; see {@code sim/run}. */
@CommandLine.Command(name = "sim/run", mixinStandardHelpOptions = true)
final class Simulate implements Callable<Integer> {
  @Option(names = "--trace", description = "Tell the whole story of this one seed.")
  private @Nullable Long traced;

  @Option(names = "--test", description = "Run this one scripted test, given as CLASS#METHOD.")
  private @Nullable String test;

  @Option(names = "--from", description = "The first seed.")
  private long from;

  @Option(names = "--count", description = "How many seeds; default ${DEFAULT-VALUE}.")
  private long count = 1000;

  @Option(names = "--kinds", description = "Only seeds that end in one of these digits.")
  private String kinds = "0123456789";

  @Option(
      names = "--copies",
      description = "Only seeds with copied transactions, as all long ones have.")
  private boolean onlyCopies;

  @Option(names = "--portfolios", description = "Only seeds with portfolios.")
  private boolean onlyPortfolios;

  @Option(names = "--crowded", description = "Run portfolios whose parties' limits are used up.")
  private boolean crowded;

  @Option(names = "--threads", description = "Default ${DEFAULT-VALUE}.")
  private int threads = 4;

  @Option(names = "--stop-after", description = "Failures; default ${DEFAULT-VALUE}.")
  private long stopAfter = 20;

  @Option(names = "--only", description = "Report only this check, or LOSS for those of a loss.")
  private String only = "";

  @Option(names = "--situations", description = "Count the schedules that reach each situation.")
  private boolean countsSituations;

  private final Map<Situation, Integer> situations = new ConcurrentSkipListMap<>();
  private final AtomicLong next = new AtomicLong();
  private final AtomicLong run = new AtomicLong();
  private final AtomicLong failed = new AtomicLong();

  private final LongFunction<Schedule> schedules;

  Simulate(LongFunction<Schedule> schedules) {
    this.schedules = schedules;
  }

  public static void main(String[] args) {
    System.exit(new CommandLine(new Simulate(seed -> Schedule.of(seed, null))).execute(args));
  }

  @Override
  public Integer call() throws InterruptedException, ReflectiveOperationException {
    if (test != null) {
      int at = test.indexOf('#');
      String name = test.substring(0, at);
      Class<?> tests =
          Class.forName(name.contains(".") ? name : Simulate.class.getPackageName() + "." + name);
      var constructor = tests.getDeclaredConstructor();
      var method = tests.getDeclaredMethod(test.substring(at + 1));
      constructor.setAccessible(true);
      method.setAccessible(true);
      method.invoke(constructor.newInstance());
      return 0;
    }
    if (traced != null && crowded) {
      new Crowding(traced, System.out::println).run();
      return 0;
    } else if (traced != null) {
      Schedule schedule = Schedule.of(traced, System.out::println);
      System.out.println("fingerprint " + schedule.run());
      return 0;
    }
    long started = System.nanoTime();
    List<Thread> workers =
        Stream.generate(() -> Thread.ofPlatform().start(this::work)).limit(threads).toList();
    for (Thread worker : workers) {
      worker.join();
    }
    situations.forEach((situation, seeds) -> System.out.println(seeds + " " + situation));
    System.out.printf(
        "%d schedules, %d failed, %.1f s%n",
        run.get(), failed.get(), (System.nanoTime() - started) / 1e9);
    return failed.get() == 0 ? 0 : 1;
  }

  private void work() {
    for (long i = next.getAndIncrement();
        i < count && failed.get() < stopAfter;
        i = next.getAndIncrement()) {
      long seed = from + i;
      if (kinds.contains(Long.toString(seed % 10))
          && (!onlyCopies || Plan.of(seed).hasCopies())
          && (!onlyPortfolios || Plan.of(seed).hasPortfolios())) {
        run.incrementAndGet();
        try {
          if (crowded) {
            new Crowding(seed, null).run();
            continue;
          }
          Schedule schedule = schedules.apply(seed);
          schedule.run();
          if (countsSituations) {
            Stream.of(Situation.values())
                .filter(situation -> situation.cameUpIn(schedule))
                .forEach(situation -> situations.merge(situation, 1, Integer::sum));
          }
        } catch (Check.Violation violation) {
          report(seed, (violation.check.isLoss() ? "LOSS " : "") + violation.getMessage());
        } catch (RuntimeException | AssertionError crash) {
          report(seed, "CRASH: " + describe(crash));
        } catch (Error unfinished) {
          // It has passed no check, so it fails whichever one is asked for.
          fail(seed, "UNFINISHED: " + describe(unfinished));
        }
      }
    }
  }

  private void report(long seed, String what) {
    if (what.startsWith(only)) {
      fail(seed, what);
    }
  }

  private void fail(long seed, String what) {
    failed.incrementAndGet();
    System.out.println("seed " + seed + " " + what);
  }

  private static String describe(Throwable thrown) {
    return thrown
        + " at "
        + Stream.of(thrown.getStackTrace())
            .filter(frame -> frame.getClassName().startsWith("org.keelrow"))
            .limit(4)
            .toList();
  }
}
