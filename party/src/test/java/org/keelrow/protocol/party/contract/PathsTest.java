package org.keelrow.protocol.party.contract;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;

/** Traders 0 and 1, joined by hub 2 at 9%, or by hubs 3 and 4 at 4% each over a small channel. */
class PathsTest {
  private static final Amounts STAKES = new Amounts(100, 100);

  private final Directory directory = new Directory(Ed25519.SCHEME);
  private final List<Status> statuses = new ArrayList<>();

  @BeforeEach
  void market() {
    long[] rates = {0, 0, 90_000, 40_000, 40_000};
    for (int account = 0; account < rates.length; account++) {
      Profile.Offer offer = account < 2 ? null : new Profile.Offer(rates[account], 10, 5000);
      Profile profile = new Profile("party" + account, "", Hash.ZERO, offer);
      statuses.add(new Status.Listing(account, new Blob(new byte[] {(byte) account}), 0, profile));
    }
    channel(0, 2, 9000);
    channel(2, 1, 9000);
    channel(0, 3, 9000);
    channel(3, 4, 500);
    channel(4, 1, 9000);
    directory.apply(new Block(0, true, List.of(), statuses));
  }

  @Test
  void takesTheLowestSumOfRates() {
    assertThat(
            Paths.cheapest(directory, 0, 1, new Amounts(100, 0), 100_000, _ -> false, _ -> false))
        .containsExactly(3, 4);
  }

  @Test
  void goesAroundASmallChannelOrAnAvoidedHub() {
    assertThat(
            Paths.cheapest(directory, 0, 1, new Amounts(501, 0), 100_000, _ -> false, _ -> false))
        .containsExactly(2);
    assertThat(
            Paths.cheapest(
                directory, 0, 1, new Amounts(100, 0), 100_000, hub -> hub == 4, _ -> false))
        .containsExactly(2);
  }

  @Test
  void findsNothingBeyondTheOffersOrTheHighestRate() {
    assertThat(
            Paths.cheapest(directory, 0, 1, new Amounts(5001, 0), 100_000, _ -> false, _ -> false))
        .isEmpty();
    assertThat(Paths.cheapest(directory, 0, 1, new Amounts(501, 0), 80_000, _ -> false, _ -> false))
        .isEmpty();
  }

  /** Hub 10 is cheapest as the sixth of a chain, and hub 11 can then not be the seventh. */
  @Test
  void takesADearerPathWhereTheCheapestHasTooManyHubs() {
    for (int hub = 5; hub <= 11; hub++) {
      Profile profile = new Profile("party" + hub, "", Hash.ZERO, new Profile.Offer(1, 10, 5000));
      statuses.add(new Status.Listing(hub, new Blob(new byte[] {(byte) hub}), 0, profile));
      channel(hub == 5 ? 0 : hub - 1, hub, 9000);
    }
    channel(11, 1, 9000);
    channel(3, 10, 9000);
    directory.apply(new Block(1, true, List.of(), statuses));
    assertThat(Paths.cheapest(directory, 0, 1, new Amounts(501, 0), 80_000, _ -> false, _ -> false))
        .containsExactly(3, 10, 11);
  }

  @Test
  void takesAPathThatItsPartiesHaveNotFundedOnlyIfThereIsNoOther() {
    Profile stranger = new Profile("party5", "", Hash.ZERO, new Profile.Offer(0, 10, 5000));
    statuses.add(new Status.Listing(5, new Blob(new byte[] {5}), 0, stranger));
    channel(5, 3, 9000);
    channel(5, 1, 9000);
    directory.apply(new Block(1, true, List.of(), statuses));
    Amounts stakes = new Amounts(501, 0);

    assertThat(Paths.cheapest(directory, 0, 1, stakes, 100_000, _ -> false, _ -> false))
        .containsExactly(2);
    assertThat(Paths.cheapest(directory, 0, 1, stakes, 80_000, _ -> false, _ -> false))
        .containsExactly(3, 5);
  }

  /** Hub 5 is free, and trader 1 has paid it in their channel. */
  @ParameterizedTest
  @CsvSource({
    "1000,1200,2200,5",
    "1000,1000,2000,5",
    "1000,950,1950,5",
    "5000,5200,2200,5",
    "1000,1000,1000,2",
    "0,200,2200,2"
  })
  void aHubThatTakesOutOnlyItsWinningsIsStillFunded(long in, long out, long traders, int chosen) {
    Profile profile = new Profile("party5", "", Hash.ZERO, new Profile.Offer(0, 10, 5000));
    statuses.add(new Status.Listing(5, new Blob(new byte[] {5}), 0, profile));
    channel(0, 5, 9000);
    channel(5, 1, new Amounts(in, traders), new Amounts(out, 0));
    directory.apply(new Block(1, true, List.of(), statuses));
    assertThat(
            Paths.cheapest(directory, 0, 1, new Amounts(501, 0), 100_000, _ -> false, _ -> false))
        .containsExactly(chosen);
  }

  @Test
  void amongHubsThatAreAllJoinedItLooksAtFewHops() {
    List<Long> rates = mesh(new SplittableRandom(1), 200, 1);
    AtomicInteger looks = new AtomicInteger();
    List<Integer> path =
        Paths.cheapest(
            directory, 5, 6, STAKES, 100_000, _ -> false, _ -> looks.incrementAndGet() < 0);

    assertThat(costOf(path, rates)).isEqualTo(leastCost(List.of(), rates, 2));
    assertThat(looks).hasValueLessThan(1000);
  }

  @Test
  void aDearPathWithNoDoubtsHidesNoneWithinThePrice() {
    Paths.Doubts doubts = (_, hub) -> hub == 3 ? 1 : 0;
    LongFunction<List<Integer>> within =
        price ->
            Paths.cheapest(
                directory,
                0,
                1,
                new Amounts(100, 0),
                100_000,
                price,
                _ -> false,
                _ -> true,
                doubts);

    assertThat(within.apply(90_000)).containsExactly(2);
    assertThat(within.apply(80_000)).containsExactly(3, 4);
    assertThat(within.apply(79_999)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20})
  void noPathIsCheaperThanTheOneThatItFinds(int seed) {
    List<Long> rates = mesh(new SplittableRandom(seed), 12, 0.25);
    List<Integer> path = Paths.cheapest(directory, 5, 6, STAKES, 100_000, _ -> false, _ -> false);

    assertThat(costOf(path, rates)).isEqualTo(leastCost(List.of(), rates, LeaseTerms.MAX_HUBS));
  }

  /** Traders 5 and 6 have two hubs each, of those from 7 on. Gives each account's rate. */
  private List<Long> mesh(SplittableRandom random, int hubs, double joined) {
    List<Long> rates = new ArrayList<>(Collections.nCopies(5, 0L));
    for (int account = 5; account < 7 + hubs; account++) {
      rates.add(random.nextLong(60_000, 100_000));
      Profile.Offer offer = account < 7 ? null : new Profile.Offer(rates.getLast(), 10, 5000);
      Profile profile = new Profile("party" + account, "", Hash.ZERO, offer);
      statuses.add(new Status.Listing(account, new Blob(new byte[] {(byte) account}), 0, profile));
      for (int other = 7; other < account; other++) {
        if (random.nextDouble() < joined) {
          channel(other, account, new Amounts(9000, 9000), Amounts.NONE);
        }
      }
    }
    for (int hub = 7; hub < 11; hub++) {
      channel(hub < 9 ? 5 : 6, hub, new Amounts(9000, 9000), Amounts.NONE);
    }
    directory.apply(new Block(1, true, List.of(), statuses));
    return rates;
  }

  private static long costOf(List<Integer> path, List<Long> rates) {
    return path.isEmpty() ? Long.MAX_VALUE : path.stream().mapToLong(rates::get).sum();
  }

  /** By trying every path that begins so. */
  private long leastCost(List<Integer> begun, List<Long> rates, int mostHubs) {
    Set<Integer> next = directory.neighbours(begun.isEmpty() ? 5 : begun.getLast()).keySet();
    long least = next.contains(6) ? costOf(begun, rates) : Long.MAX_VALUE;
    for (int hub : next) {
      if (hub >= 7 && !begun.contains(hub) && begun.size() < mostHubs) {
        List<Integer> longer = Stream.concat(begun.stream(), Stream.of(hub)).toList();
        least = Math.min(least, leastCost(longer, rates, mostHubs));
      }
    }
    return least;
  }

  private void channel(int first, int second, long holds) {
    channel(first, second, new Amounts(holds, 0), Amounts.NONE);
  }

  private void channel(int first, int second, Amounts deposited, Amounts withdrawn) {
    statuses.add(
        new Status.Channel(
            statuses.size(),
            first,
            second,
            0,
            deposited,
            withdrawn,
            deposited.total() - withdrawn.total(),
            0,
            null,
            false,
            0,
            Amounts.NONE));
  }
}
