package org.keelrow.drill.market;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.keelrow.drill.scenario.Scenario;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.doc.Amounts;

/** The channels and ledger balances at genesis, with enough for the whole scenario. */
public final class Funding {
  /** A channel between hubs has room for up to this many more of the largest contracts. */
  private static final int SPARE_CONTRACTS = 100;

  /** A stake may be locked twice during a re-route, and a hand-off takes it out for good. */
  private static final int TIMES_OVER = 3;

  private static final long OUTSIDER_BALANCE = 100_000_000_000L;

  private final Roster roster;
  private final long largest;
  private final long costOfDispute;

  /** By pair of accounts, the total of the planned contracts between them. */
  private final Map<Long, Long> crossing = new HashMap<>();

  private final long[] carried;
  private final long[] contracts;
  private final long[] channels;

  Funding(Scenario scenario, Roster roster, PathPicker paths, List<Deal> deals, CurvePlan curves) {
    this.roster = roster;
    this.largest = 2 * scenario.book().collateral().most();
    this.costOfDispute = scenario.ledger().bond() + 10 * scenario.ledger().fee();
    this.carried = new long[roster.parties()];
    this.contracts = new long[roster.parties()];
    this.channels = new long[roster.parties()];
    for (int trader = roster.trader(0); trader < roster.parties(); trader++) {
      for (int bank : paths.banksOf(trader)) {
        cross(bank, trader, 0);
      }
    }
    deals.forEach(deal -> add(deal, deal.portfolio() ? curves.mostNeeded(deal) : deal.total()));
  }

  /** In the order of their ids. The first party of each is the one with the lower account. */
  public List<Genesis.Channel> channels() {
    return crossing.keySet().stream().sorted().map(this::channel).toList();
  }

  /** What an account holds on the ledger for its fees and bonds. */
  public long balance(int account) {
    if (account >= roster.parties()) {
      return OUTSIDER_BALANCE;
    }
    // Re-routes can bring a hub any contract at all, so it has a large margin.
    long margin = roster.isHub(account) ? 10_000 : 100;
    return TIMES_OVER * (contracts[account] + channels[account] + margin) * costOfDispute;
  }

  /** How many planned contracts have this party on their path. */
  public long contractsOf(int party) {
    return contracts[party];
  }

  boolean joins(int one, int other) {
    return crossing.containsKey(pair(one, other));
  }

  private void add(Deal deal, long total) {
    int left = deal.first();
    for (int hub : deal.hubs()) {
      carry(left, total);
      cross(left, hub, total);
      left = hub;
    }
    carry(left, total);
    cross(left, deal.second(), total);
    carry(deal.second(), total);
  }

  private void carry(int party, long total) {
    carried[party] += total;
    contracts[party]++;
  }

  private void cross(int one, int other, long total) {
    if (!joins(one, other)) {
      channels[one]++;
      channels[other]++;
    }
    crossing.merge(pair(one, other), total, Long::sum);
  }

  private Genesis.Channel channel(long pair) {
    int first = (int) (pair / roster.parties());
    int second = (int) (pair % roster.parties());
    // All of a trader's contracts may come to use any one of its channels.
    long needed =
        roster.isHub(second)
            ? crossing.getOrDefault(pair, 0L) + Math.min(carried[second], SPARE_CONTRACTS * largest)
            : carried[second];
    long deposit = TIMES_OVER * (needed + largest);
    return new Genesis.Channel(first, second, new Amounts(deposit, deposit));
  }

  private long pair(int one, int other) {
    return (long) Math.min(one, other) * roster.parties() + Math.max(one, other);
  }
}
