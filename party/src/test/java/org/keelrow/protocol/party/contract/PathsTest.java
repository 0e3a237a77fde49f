package org.keelrow.protocol.party.contract;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;

/** Traders 0 and 1, joined by hub 2 at 9%, or by hubs 3 and 4 at 4% each over a small channel. */
class PathsTest {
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
