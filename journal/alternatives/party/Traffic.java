import java.util.Collections;
import java.util.List;

/** Simulated milliseconds, and counts for each open or update. With an argument, only opens. */
final class Traffic {
  public static void main(String[] args) {
    Market market = new Market(42_000);
    Bench bench = market.bench;
    System.out.println(
        "phase                     n    p50    p99    max  made checked saves  saved  msgs  sent failed");
    for (int trip : List.of(0, 80)) {
      bench.roundTrip = trip * 1000L;
      report("opens", bench, bench.offer(10_000, 2, market::open));
    }
    if (args.length > 0) {
      return;
    }
    market.rank();
    Runnable even = market.marks(Market.zipf(0, market.book.size()));
    Runnable skewed = market.marks(Market.zipf(0.99, market.book.size()));
    Runnable one = market.marks(Market.zipf(0, 1));
    for (int trip : List.of(0, 80)) {
      bench.roundTrip = trip * 1000L;
      // 1.5 million contracts at 20,000 a second get as many updates each as these do.
      report("even, sparse", bench, bench.offer(533, 20, even));
      report("even", bench, bench.offer(20_000, 3, even));
      report("zipf", bench, bench.offer(20_000, 3, skewed));
      report("one contract", bench, bench.offer(5_000, 4, one));
    }
    bench.save = 84_000;
    report("sparse, far save", bench, bench.offer(533, 10, even));
    bench.save = 4000;
    bench.restartAll();
    report("sparse, restart", bench, bench.offer(533, 10, even));
  }

  static void report(String name, Bench bench, Bench.Counts c) {
    List<Long> all = c.latencies;
    Collections.sort(all);
    double n = all.size();
    System.out.printf(
        "%-16s %3d %6d %6.1f %6.1f %6.1f %5.2f %7.2f %5.2f %6.0f %5.2f %5.0f %6d%n",
        name, bench.roundTrip / 1000, all.size(), all.get((int) (n / 2)) / 1e3,
        all.get((int) (n * 0.99)) / 1e3, all.getLast() / 1e3, c.made / n, c.checked / n,
        c.saves / n, c.savedBytes / n, c.messages / n, c.sentBytes / n, c.failed);
  }
}
