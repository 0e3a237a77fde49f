package org.keelrow.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.ledger.Capacity;

/**
 * The dials of one schedule. Traders have the first accounts, then come the hubs, then an outsider
 * that publishes the index and, with an accomplice, floods the ledger.
 *
 * @param tight whether channels are so small that leases compete for them
 * @param blocks for how long clients, faults and cheats are active
 * @param commands how many the clients give in that time
 * @param cheats the dishonest parties, which share all that they know
 * @param quorums the honest parties whose three keepers are simulated one by one
 */
record Plan(
    long seed,
    Weather weather,
    Params params,
    int traders,
    int hubs,
    boolean tight,
    int blocks,
    int commands,
    List<Integer> cheats,
    List<Integer> quorums) {

  /** How bad the faults are. */
  enum Weather {
    /** None. */
    CALM,
    /** Lost and late messages and quick restarts, which must close no channel. */
    CHOPPY,
    /** Also long outages, cuts, frozen feeds, stalled keepers and a flooded ledger. */
    STORMY
  }

  /** Blocks are long so that a few of them earn interest. */
  static final int BLOCK_MS = 600_000;

  /** What a hub sets aside for each lease and each channel. */
  static final long RESERVE = 506;

  /** Longer than a mandate, and than an ended contract stays live. */
  private static final int LEASES_OF_AFTERMATH = 10;

  static Plan of(long seed) {
    Dice dice = new Dice(seed);
    int kind = (int) Math.floorMod(seed, 10L);
    Weather weather =
        switch (kind) {
          case 0, 5, 6 -> Weather.CALM;
          case 1, 2, 7, 8 -> Weather.CHOPPY;
          default -> Weather.STORMY;
        };
    int window = dice.oneOf(6, 6, 9);
    int itemsPerTx = dice.oneOf(1, 3, Params.AS_MANY_AS_FIT, Params.AS_MANY_AS_FIT);
    int cap = weather == Weather.STORMY ? dice.oneOf(3, 6, 40) : 40;
    Params params =
        new Params(BLOCK_MS, cap, window, window * dice.oneOf(6, 8, 10), itemsPerTx, 1, 500);
    int traders = dice.oneOf(2, 2, 3);
    int hubs = dice.oneOf(1, 2, 2, 3);
    int parties = traders + hubs;
    int cheats = kind < 5 ? 0 : dice.oneOf(1, 1, 2, parties - 2, parties - 1, parties - 1);
    List<Integer> everyone = IntStream.range(0, parties).boxed().toList();
    boolean tight = dice.percent(20);
    int blocks = (int) dice.between(params.lease() / 2, params.lease() * 3L / 2);
    int commands = (int) dice.between(4, 30);
    List<Integer> cheatsFirst = dice.shuffled(everyone);
    boolean quorum = weather != Weather.CALM && dice.percent(25);
    return new Plan(
        seed,
        weather,
        params,
        traders,
        hubs,
        tight,
        isLong(seed)
            ? blocks + LEASES_OF_AFTERMATH * params.lease()
            : hasSleepers(seed, weather) ? 3 * blocks : blocks,
        commands,
        cheatsFirst.stream().limit(cheats).sorted().toList(),
        quorum ? List.of(cheatsFirst.getLast()) : List.of());
  }

  /**
   * Whether faults and cheats go on for weeks after the owners' last commands, while parties pack
   * their history.
   */
  boolean isLong() {
    return commands > 0 && isLong(seed);
  }

  private static boolean isLong(long seed) {
    return seed / 10 % 19 == 9;
  }

  /** For how long owners give commands. */
  int tradingBlocks() {
    return isLong() ? blocks - LEASES_OF_AFTERMATH * params.lease() : blocks;
  }

  /** Whether someone sends every transaction again until it expires. */
  boolean hasCopies() {
    return seed / 10 % 19 == 11 || seed / 10 % 19 == 14 || isLong();
  }

  /** Whether traders switch off for days. Such a schedule is three times as long. */
  boolean hasSleepers() {
    return commands > 0 && hasSleepers(seed, weather);
  }

  private static boolean hasSleepers(long seed, Weather weather) {
    return weather == Weather.STORMY && seed / 10 % 11 < 3;
  }

  /** Whether the cheats also follow the plots of {@link InterestCheats}. */
  boolean hasInterestPlots() {
    return commands > 0 && !cheats.isEmpty() && (seed / 10 + 21) % 73 < 13;
  }

  /** Whether nodes are paused just as they sign. */
  boolean hasPauses() {
    return weather == Weather.STORMY && (seed / 10 + 13) % 17 < 6;
  }

  /** The rise in a contract's price that owners allow unasked. */
  long rateRisePpm() {
    return List.of(1_000_000L, 0L, 0L, 30_000L).get(Math.floorMod(seed / 10, 4));
  }

  /**
   * Whether honest parties see every block as busy with others' hand-offs, and so send fast ones.
   */
  boolean isInARush() {
    return commands > 0 && params.itemsPerTx() > 3 && seed / 10 % 3 != 0;
  }

  /**
   * Whether a crowd's pots are all challenged at once, and only slow keepers answer. The ledger's
   * ration is then as near their speed as it is to real keepers'.
   */
  boolean isOverworked() {
    return commands > 0 && seed % 10 == 5 && seed / 10 % 6 == 1 && params.itemsPerTx() > 3;
  }

  /**
   * The ticks that a party takes for each status that it takes in, and each record that it writes.
   */
  long partyTicks() {
    return commands == 0
        ? 0
        : List.of(0, 1, 2, weather == Weather.STORMY ? 12 : 3).get(Math.floorMod(seed / 20, 4));
  }

  /** The ticks that a keeper takes for each answer. A status takes a tenth of that. */
  long keeperTicks() {
    return isOverworked() ? 150 : 5 * partyTicks();
  }

  /** Whether a keeper of each honest party works for the cheats. */
  boolean hasInformers() {
    return commands > 0 && !cheats.isEmpty() && seed / 10 % 5 < 2;
  }

  /** Whether honest keepers answer with the highest version that they can read, saved or not. */
  boolean hasEagerKeepers() {
    return commands > 0 && seed / 10 % 7 < 4;
  }

  /** Whether the outsider posts curves, and traders also keep portfolios. */
  boolean hasPortfolios() {
    return commands > 0 && (seed / 10 + 5) % 23 < 8;
  }

  /** Whether honest parties send what they can spare to a treasury. */
  boolean hasSweeps() {
    return commands > 0 && seed / 10 % 29 < 8;
  }

  /** Whether owners, faults and cheats also aim at the rarest {@link Situation}s. */
  boolean aimsAtRarities() {
    return commands > 0 && (seed / 10 + 21) % 31 < 9;
  }

  boolean hasAnIssuer() {
    return commands > 0 && seed / 10 % 13 > 10;
  }

  /** How many rationed claims a block opens. */
  int ration() {
    return isOverworked() ? 3 : Capacity.rationedClaimsPerBlock(params);
  }

  int parties() {
    return traders + hubs;
  }

  int outsider() {
    return parties();
  }

  int accomplice() {
    return parties() + 1;
  }

  boolean isHub(int account) {
    return account >= traders && account < parties();
  }

  boolean isHonest(int account) {
    return account < parties() && !cheats.contains(account);
  }

  /** Whether it is an honest hub whose account has the reserve for only a few leases. */
  boolean isPoor(int account) {
    return commands > 0 && seed / 10 % 12 == 5 && isHub(account) && isHonest(account);
  }

  boolean hasAQuorum(int account) {
    return quorums.contains(account);
  }

  List<Integer> hubAccounts() {
    return IntStream.range(traders, parties()).boxed().toList();
  }

  String nameOf(int account) {
    return (account < traders ? "trader" : isHub(account) ? "hub" : "outsider") + account;
  }

  private long balanceOf(int account) {
    return isPoor(account) ? (parties() + seed / 120 % 4) * RESERVE : 1_000_000_00L;
  }

  /** Every hub has a channel with every other party. */
  Genesis genesis(Edition edition) {
    Dice dice = new Dice(seed + 1);
    List<Genesis.Account> accounts = new ArrayList<>();
    List<Genesis.Channel> channels = new ArrayList<>();
    long most = tight ? 150_000_00L : 5_000_000_00L;
    for (int account = 0; account <= accomplice(); account++) {
      Profile.Offer offer =
          isHub(account) ? new Profile.Offer(dice.between(10_000, 120_000), 1, In.MAX_CENTS) : null;
      Profile profile = new Profile(nameOf(account), "simulated:1", Hash.ZERO, offer);
      accounts.add(
          new Genesis.Account(Stamps.keyOf(account).publicKey(), profile, balanceOf(account)));
      for (int peer = 0; offer != null && peer < account; peer++) {
        Amounts deposits = new Amounts(dice.between(most / 2, most), dice.between(most / 2, most));
        channels.add(
            dice.percent(50)
                ? new Genesis.Channel(account, peer, deposits)
                : new Genesis.Channel(peer, account, deposits));
      }
    }
    return new Genesis(Hash.ZERO, params, accounts, channels, edition);
  }
}
