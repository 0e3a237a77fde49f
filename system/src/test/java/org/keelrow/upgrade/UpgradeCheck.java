package org.keelrow.upgrade;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.upgrade.Machines.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.keelrow.api.v1.Lease;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Site;
import org.keelrow.ledger.client.Census;
import org.keelrow.upgrade.Disputes.Stale;
import org.keelrow.upgrade.Trading.Deal;

/**
 * Takes a running network through the upgrade in docs/operator.md, under load and with disputes
 * open, and checks every contract and every party's money afterwards. With {@code
 * -Dupgrade.staged=true} two of its five machines have no replica, and run on with 0.8.0 until the
 * new ledger has judged a stale claim.
 */
public final class UpgradeCheck {
  /** Far more than a transaction holds, so 0.4.0 merges their hand-offs' signatures. */
  private static final int CROWD = 400;

  /** Few enough that their hand-offs keep the brief form. */
  private static final int FEW = 30;

  /** Enough at once that a node must ask its peer for credit. */
  private static final int BURST = 200;

  private static final List<String> EVERYTHING =
      List.of("mark", "pay", "open balance", "open forward", "settle");

  private static final boolean STAGED = Boolean.getBoolean("upgrade.staged");

  /**
   * With two transactions a block, hand-offs queue. A window outlasts a process's restart, and a
   * lease the time for which the releases are mixed.
   */
  private static final String PLAN =
      "--hubs 2 --traders 12 --gib 2 --block-ms 500 --block-cap 2 --window-blocks 60 --rate 24%"
          + (STAGED ? " --lease-blocks 700 --replicas 3" : " --lease-blocks 300");

  private static final String HUB = "hub-0";
  private static final String OTHER_HUB = "hub-1";

  private final long started = System.nanoTime();
  private final Trading trading = new Trading();
  private final Machines machines;
  private final LedgerLink ledger;
  private final Disputes disputes;
  private final List<Desk> traders;
  private final List<Desk> everyone;

  /** Three members on a node of their own, which is away until the new rules are in force. */
  private final List<Desk> absent;

  /** Whether the old release is 0.4.0, which has the ledger's first edition. */
  private final boolean isFromFirstEdition;

  /** The node of {@link #HUB}, and from 0.8.0 on its standby. */
  private final List<Home> hubsCopies;

  /** Before the machines' first start. */
  private UpgradeCheck(Machines machines, LedgerLink ledger) throws IOException {
    this.machines = machines;
    this.ledger = ledger;
    isFromFirstEdition = machines.sites.getFirst().genesis().edition().isFirst();
    disputes = new Disputes(ledger, machines.sites.getFirst().genesis().network().id());
    traders = Stream.of(0, 1, 3, 4, 6, 7, 9, 10).map(i -> desk("trader-" + i)).toList();
    absent = List.of(desk("trader-2"), desk("trader-5"), desk("trader-8"));
    Home hub = machines.nodeOf(HUB);
    assertThat(hub).isNotEqualTo(machines.nodeOf(OTHER_HUB));
    Site elsewhere = Machines.siteOf(absent.getFirst().node());
    assertThat(elsewhere).isNotEqualTo(Machines.siteOf(hub));
    hubsCopies =
        elsewhere.genesis().edition().number() < Census.OLDEST_SERVED
            ? List.of(hub)
            : List.of(hub, machines.addStandby(hub, elsewhere));
    everyone =
        Stream.of(traders, absent, List.of(new Desk(HUB, hubsCopies), desk(OTHER_HUB)))
            .flatMap(List::stream)
            .toList();
  }

  /** Takes the old and the new release, each an unpacked archive, and a new folder to work in. */
  public static void main(String[] arguments) throws IOException {
    List<Path> paths = Stream.of(arguments).map(path -> Path.of(path).toAbsolutePath()).toList();
    try (Machines machines = new Machines(paths.get(0), paths.get(1), paths.get(2), 5, PLAN);
        LedgerLink ledger = new LedgerLink(machines.sites.getFirst())) {
      UpgradeCheck check = new UpgradeCheck(machines, ledger);
      machines.start(machines.old);
      try {
        check.run();
      } finally {
        check.trading.outcomes.forEach(
            (what, count) -> System.out.printf("%6d  %s%n", count, what));
      }
    }
    System.out.println("The upgrade lost nothing.");
  }

  private void run() throws IOException {
    ledger.follow(machines.old, disputes::onStatus);
    var books = new Books(everyone, trading);
    long supply = ledger.supply();
    approveEverything();
    Stale amongTheAbsent = theAbsentTrade();
    List<Stale> stale = startTrading();
    List<Deal> burst = openAtOnce();
    tradeIn(EVERYTHING);
    Runnable claimAgainstTheLongAbsent = disputes.prepare(amongTheAbsent);
    Runnable claimInTheExit = disputes.prepare(stale.get(0));
    Runnable claimAgainstTheAbsent = disputes.prepare(stale.get(1));

    trading.stage = "1 stopped";
    long stopped = stopInTheMiddleOfAnExit(claimInTheExit);
    onlyKeepersAnswer(claimAgainstTheAbsent, stale.get(1));

    trading.stage = "2 new";
    disputes.prepare(stale.get(2)).run();
    crowdsOpenAndRenew(burst);
    tradeIn(EVERYTHING);
    assertThat(disputes.handOffs(stopped, Long.MAX_VALUE)).as("hand-offs after it").isPositive();

    trading.stage = "3 new rules";
    disputes.prepare(stale.get(3)).run();
    log(machines.upgradeRules());
    postFixing(", unit: DAY");
    if (hubsCopies.size() > 1) {
      log(machines.switchOver(hubsCopies));
    }
    tradeIn(EVERYTHING);
    claimAgainstTheLongAbsent.run();
    await("the end of the absent member's window", () -> !disputes.isLastOpen());
    Machines.bringBack(absent.getFirst().node());
    machines.start(machines.next);

    trading.stage = "4 cash-out";
    trading.stop();
    books.cashOut();
    log("%d contracts ended as confirmed".formatted(trading.deals.size()));
    log("%d stale claims were answered".formatted(disputes.checkAnswers()));
    books.checkMoney(
        desk -> traders.subList(2, 6).contains(desk) || desk.equals(absent.getFirst()));
    assertThat(ledger.supply()).isEqualTo(supply);
    machines.sites.forEach(site -> machines.awaitStatus(machines.next, site));
  }

  private void approveEverything() {
    postFixing(isFromFirstEdition ? "" : ", unit: DAY");
    for (Desk trader : Stream.concat(traders.stream(), absent.stream()).toList()) {
      trader.done("set_policy: {trust_anyone: true}");
      trading.approveFor(trader);
    }
  }

  /** Traders 0 and 1 hold the crowd, 2 to 5 will cheat, and all but 0 trade throughout. */
  private List<Stale> startTrading() {
    List<Stale> stale = new ArrayList<>();
    for (Desk cheat : traders.subList(2, 6)) {
      trading.open(cheat, traders.get(7), false, quoted(OTHER_HUB));
      stale.add(new Stale(cheat, OTHER_HUB, Disputes.channel(cheat, OTHER_HUB)));
      // It takes two later versions to prove that the cheat had given that one up.
      trading.open(cheat, traders.get(7), false, quoted(OTHER_HUB));
      trading.keepUpdating(trading.open(cheat, traders.get(6), false, quoted(OTHER_HUB)));
    }
    for (int i = 0; i < CROWD + FEW; i += 10) {
      Desk first = traders.get(i < CROWD ? 0 : 6);
      Books.inParallel(
          IntStream.range(0, 10).boxed().toList(),
          n -> trading.open(first, traders.get(1), n % 2 == 0, quoted(HUB)));
    }
    String bothHubs = quoted(HUB) + "," + quoted(OTHER_HUB);
    for (boolean forward : List.of(true, false)) {
      trading.keepUpdating(trading.open(traders.get(0), traders.get(1), forward, quoted(HUB)));
      trading.keepUpdating(trading.open(traders.get(6), traders.get(7), forward, bothHubs));
      trading.keepUpdating(
          trading.open(traders.get(1), traders.get(6), forward, quoted(OTHER_HUB)));
      for (int[] pair : new int[][] {{6, 7}, {7, 6}, {1, 7}, {7, 1}}) {
        trading.keepOpeningAndSettling(traders.get(pair[0]), traders.get(pair[1]), forward);
      }
    }
    return stale;
  }

  /** The first is the others' hub, so that nobody closes those channels while they are away. */
  private Stale theAbsentTrade() {
    Desk cheat = absent.getFirst();
    Desk victim = absent.getLast();
    assertThat(cheat.node()).isEqualTo(victim.node());
    trading.update(trading.open(victim, traders.get(7), false, quoted(HUB)), 2);
    trading.update(trading.open(traders.get(7), victim, true, quoted(OTHER_HUB)), 2);

    Desk loser = absent.get(1);
    cheat.done("publish: {offer: {rate_ppm: 240000, least: 1, most: 5000000}}");
    for (Desk end : List.of(victim, loser)) {
      cheat.done("open_channel: {peer: '%s', deposit: 5000000}".formatted(end.name()));
      int channel = Disputes.channel(cheat, end.name()).getId();
      String deposit = "deposit: {channel: %d, amount: 5000000}".formatted(channel);
      await("the second deposit", () -> Desk.isDone(end.run(deposit)));
    }
    String via = quoted(cheat.name());
    Deal won = trading.open(victim, loser, true, via);
    var stale = new Stale(cheat, victim.name(), Disputes.channel(cheat, victim.name()));
    trading.settle(won);
    trading.update(trading.open(victim, loser, false, via), 2);
    log("those who will be away have traded");
    return stale;
  }

  /** On channels that stay open, and on nodes that are back as soon as the ledger is. */
  private List<Deal> openAtOnce() {
    Queue<Deal> opened = new ConcurrentLinkedQueue<>();
    Books.inParallel(
        IntStream.range(0, BURST).boxed().toList(),
        _ -> opened.add(trading.open(traders.get(2), traders.get(4), false, quoted(HUB))));
    return List.copyOf(opened);
  }

  /** A node opens a crowd, and renews both that and one that the old release opened. */
  private void crowdsOpenAndRenew(List<Deal> older) {
    Map<Deal, Lease> then = new HashMap<>();
    older.forEach(deal -> then.put(deal, deal.first.leaseOf(deal.id)));
    long from = ledger.height();
    List<Deal> opened = openAtOnce();
    log("%d opens took %d blocks".formatted(BURST, ledger.height() - from));
    opened.forEach(deal -> then.put(deal, deal.first.leaseOf(deal.id)));
    then.forEach(
        (deal, first) ->
            await(
                "the renewal of " + first.getId(),
                () -> {
                  Lease now = deal.first.leaseOf(deal.id);
                  assertThat(now.getId()).isEqualTo(first.getId());
                  assertThat(now.getStage()).as("%s", now).isEqualTo(Lease.Stage.ACTIVE);
                  return now.getDeadline() > first.getDeadline();
                }));
    log("%d leases were renewed".formatted(then.size()));
  }

  /** Waits until this stage has done more of these commands, and renewed a lease. */
  private void tradeIn(List<String> kinds) {
    String stage = trading.stage;
    Map<String, Integer> had = new HashMap<>();
    kinds.forEach(kind -> had.put(kind, trading.doneIn(stage, kind)));
    for (String kind : kinds) {
      int enough = requireNonNull(had.get(kind)) + 5;
      await(stage + ": " + kind, () -> trading.doneIn(stage, kind) >= enough);
    }
    Desk renewing = traders.get(1);
    long renewals = renewing.summary().getRenewals();
    await(stage + ": a renewal", () -> renewing.summary().getRenewals() > renewals);
    log(stage + ": trading works at block " + ledger.height());
  }

  /** Starts all but three nodes, whose keepers must answer from what the old release wrote. */
  private void onlyKeepersAnswer(Runnable claim, Stale stale) throws IOException {
    List<Home> away = List.of(stale.cheat().node(), machines.nodeOf(stale.victim()));
    Machines.hide(absent.getFirst().node());
    for (Home node : away) {
      Machines.hide(node);
    }
    ledger.follow(machines.next, disputes::onStatus);
    if (STAGED) {
      machines.startTheLedger();
    } else {
      machines.convert();
      machines.startWithoutSome();
    }
    claim.run();
    await("the keepers' answer", disputes::isLastDecided);
    log("the keepers have answered at block " + ledger.height());
    if (STAGED) {
      machines.rollThoseWithNoReplica();
    }
    for (Home node : away) {
      Machines.bringBack(node);
    }
    machines.start(machines.next);
  }

  /** The old nodes fill the old ledger with hand-offs. Returns the height of the stop. */
  private long stopInTheMiddleOfAnExit(Runnable claim) {
    long from = ledger.height();
    claim.run();
    for (Desk trader : List.of(traders.get(6), traders.get(0))) {
      String close =
          "close_channel: {channel: %d}".formatted(Disputes.channel(trader, HUB).getId());
      Thread.startVirtualThread(() -> trader.done(close));
    }
    long[] queued = {0};
    await(
        "hand-offs both in their windows and in the queue",
        () -> {
          queued[0] = ledger.queuedHandOffs();
          return disputes.handOffs(from, Long.MAX_VALUE) > FEW * 2 && queued[0] > 0;
        });
    machines.stop(STAGED ? machines.withAReplica() : machines.sites);
    long stopped = ledger.height();
    log(
        "stopped at block %d, with %d hand-offs taken, %d unjudged and %d transactions of them queued"
            .formatted(
                stopped, disputes.handOffs(from, stopped), disputes.unjudgedPots(), queued[0]));
    assertThat(disputes.isLastOpen()).as("the stale claim's window is open").isTrue();
    assertThat(disputes.unjudgedPots() > 0).as("pots are unjudged").isEqualTo(!isFromFirstEdition);
    return stopped;
  }

  private void postFixing(String unit) {
    desk("publisher")
        .done(
            "post_fixings: {values: [{index: C5, date: '2026-03-02', value: 200000%s}]}"
                .formatted(unit));
  }

  private static String quoted(String name) {
    return "'" + name + "'";
  }

  private Desk desk(String party) {
    return new Desk(party, machines.nodeOf(party));
  }

  private void log(String text) {
    System.out.printf(
        "%5d s  %s%n", Duration.ofNanos(System.nanoTime() - started).toSeconds(), text);
  }
}
