import java.util.*;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.command.*;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.*;
import org.keelrow.rules.*;

/** The drill's market: 200 hubs and 30,000 traders, both by Zipf 0.8, on paths of 2 to 4 hubs. */
final class Market {
  static final int HUBS = 200;
  static final int TRADERS = 30_000;
  static final Amounts DEPOSITS = new Amounts(1L << 34, 1L << 34);

  /** Whether a trader, and not its hub, is the first party of their channel. */
  private static final boolean TRADERS_FIRST = Boolean.getBoolean("tradersFirst");

  record Deal(int first, int second, List<Integer> hubs) {}

  record Contract(Deal deal, Hash address) {}

  final Bench bench;
  final List<Contract> book = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final Deque<Deal> deals = new ArrayDeque<>();

  /** Draws so many deals, and funds the channels that they need. */
  Market(int most) {
    double[] hubs = zipf(0.8, HUBS);
    double[] traders = zipf(0.8, TRADERS);
    List<List<Integer>> banks = new ArrayList<>();
    for (int trader = 0; trader < TRADERS; trader++) {
      banks.add(fill(new ArrayList<>(), trader < TRADERS / 5 ? 3 : 2, hubs));
    }
    Map<Long, Genesis.Channel> channels = new LinkedHashMap<>();
    while (deals.size() < most) {
      int first = draw(traders);
      int second = draw(traders);
      int entry = banks.get(first).get(random.nextInt(banks.get(first).size()));
      int exit = banks.get(second).get(random.nextInt(banks.get(second).size()));
      if ((first + second) % 2 == 0 || entry == exit) {
        continue;
      }
      List<Integer> path = fill(new ArrayList<>(List.of(entry, exit)), 2 + random.nextInt(3), hubs);
      path.add(path.remove(1));
      deals.add(new Deal(HUBS + first, HUBS + second, List.copyOf(path)));
      path.addFirst(HUBS + first);
      path.add(HUBS + second);
      for (int i = 1; i < path.size(); i++) {
        int low = Math.min(path.get(i - 1), path.get(i));
        int high = Math.max(path.get(i - 1), path.get(i));
        channels.putIfAbsent(
            (long) low << 32 | high,
            TRADERS_FIRST
                ? new Genesis.Channel(high, low, DEPOSITS)
                : new Genesis.Channel(low, high, DEPOSITS));
      }
    }
    bench = new Bench(HUBS, HUBS + TRADERS, List.copyOf(channels.values()));
  }

  static Command.Open opening(Deal deal) {
    PricingDates dates = PricingDates.of(List.of(21_000, 21_001, 21_002, 21_003, 21_004));
    ForwardTerms terms =
        new ForwardTerms(
            Side.FIRST, "index-1", 0, dates, 3_000_000, 30, LotUnit.DAY, 20_000_00, 1, 30_000_00,
            30_000_00);
    return new Command.Open(
        deal.second, ForwardRules.NAME, terms.toBlob(), "", Route.via(deal.hubs));
  }

  void open() {
    Deal deal = deals.remove();
    bench.ask(deal.first, opening(deal), done -> book.add(new Contract(deal, done.subject())));
  }

  /** Puts the book in an order that does not depend on which opens finished first. */
  void rank() {
    book.sort(Comparator.comparing(contract -> contract.deal.toString().hashCode() * 0x9E3779B1));
  }

  /** Marks from either end, on contracts drawn from a table of {@link #zipf}. */
  Runnable marks(double[] table) {
    return () -> {
      Contract contract = book.get(draw(table));
      int end = random.nextBoolean() ? contract.deal.first : contract.deal.second;
      ForwardOperation mark = new ForwardOperation.Mark(random.nextLong(19_900_00, 20_100_00));
      bench.ask(end, new Command.Update(contract.address, mark.toBlob()), _ -> {});
    };
  }

  void close() {
    Contract contract = book.removeLast();
    bench.ask(contract.deal.first, new Command.Settle(contract.address, 0L), _ -> {});
  }

  static double[] zipf(double exponent, int count) {
    double[] sums = new double[count];
    Arrays.setAll(sums, rank -> Math.pow(rank + 1, -exponent));
    for (int i = 1; i < count; i++) {
      sums[i] += sums[i - 1];
    }
    return sums;
  }

  private int draw(double[] sums) {
    int found = Arrays.binarySearch(sums, random.nextDouble() * sums[sums.length - 1]);
    return found < 0 ? -found - 1 : found;
  }

  private List<Integer> fill(List<Integer> taken, int size, double[] hubs) {
    while (taken.size() < size) {
      int hub = draw(hubs);
      if (!taken.contains(hub)) {
        taken.add(hub);
      }
    }
    return taken;
  }
}
