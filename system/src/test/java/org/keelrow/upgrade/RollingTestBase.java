package org.keelrow.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.upgrade.Machines.await;
import static org.keelrow.upgrade.Machines.done;
import static org.keelrow.upgrade.Machines.keelrow;
import static org.keelrow.upgrade.Machines.siteOf;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.api.v1.Result;
import org.keelrow.cli.Outcome;
import org.keelrow.deploy.Condition;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.RunLock;
import org.keelrow.deploy.Site;
import org.keelrow.deploy.Tethered;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Problem;
import org.keelrow.upgrade.Disputes.Stale;
import org.keelrow.upgrade.Trading.Deal;

/**
 * Takes a network from one release to the next as the manual says, a machine at a time, while desks
 * trade and cheats claim. One node is off throughout, and is cheated at the end, when its only
 * keeper that runs is still on the old release. {@code -Drolling.full=true} gives it ten nodes of
 * traders and short leases, and also holds it to a pause of ten seconds.
 */
@Timeout(1800)
abstract class RollingTestBase {
  private static final boolean FULL = Boolean.getBoolean("rolling.full");
  private static final int TRADER_NODES = FULL ? 10 : 3;
  private static final String PLAN =
      "--hubs 1 --traders %d --traders-per-process 3 --replicas 3 --keepers 4 --gib 2 --rate 24%% --block-ms 500 --window-blocks 40 --lease-blocks %d"
          .formatted(3 * TRADER_NODES, FULL ? 600 : 86_400);
  private static final String HUB = "hub-0";
  private static final String VIA_HUB = "'" + HUB + "'";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private final long started = System.nanoTime();

  /** The edition that the next release adds. */
  abstract int nextEdition();

  /** Tells the old release's processes to begin, if they wait for that. */
  abstract void begin(List<Site> sites);

  /** Those of these machines that go forward and back, before all go forward. */
  abstract List<Site> thoseThatGoBack(List<Site> rolled);

  /** What nodes log once they have sent something in a format of the next edition. */
  abstract List<String> signsOfNewMessages();

  /** The same, once a standby has read a record in such a format. */
  abstract List<String> signsOfNewRecords();

  Path thisRelease() throws Exception {
    Path release = Files.createDirectory(folder.resolve("this"));
    String archive = System.getProperty("archive");
    Process unpack =
        new ProcessBuilder("tar", "xzf", archive, "--strip-components=1", "-C", "" + release)
            .start();
    assertThat(unpack.waitFor()).isZero();
    return release;
  }

  /**
   * @param built ends once the next release is in its folder
   */
  void roll(Path old, Path next, Future<?> built) throws Exception {
    try (var machines = new Machines(old, next, folder.resolve("net"), 1 + TRADER_NODES, PLAN);
        var ledger = new LedgerLink(machines.sites.getFirst());
        var trading = new Trading()) {
      try {
        new Story(machines, ledger, trading).run(built);
      } finally {
        trading.outcomes.forEach((what, count) -> System.out.printf("%6d  %s%n", count, what));
        trading.slowest.forEach((stage, took) -> log(stage + ": the slowest took " + took));
      }
    }
  }

  static <T> Future<T> aside(Callable<T> work) {
    var task = new FutureTask<>(work);
    Thread.startVirtualThread(task);
    return task;
  }

  private void log(String text) {
    System.out.printf(
        "%5d s  %s%n", Duration.ofNanos(System.nanoTime() - started).toSeconds(), text);
  }

  private final class Story {
    private final Machines machines;
    private final LedgerLink ledger;
    private final Trading trading;
    private final Disputes disputes;
    private final Home hub;
    private final Home standby;
    private final Desk hubsDesk;

    /** The machine of the node that is off, and that of its keeper which is left behind. */
    private final Site laptop;

    private final Site laggard;
    private final List<Site> rolled;
    private final List<Desk> absent;

    /** Of each node that runs, the first two parties trade and the third may cheat. */
    private final List<List<Desk>> present;

    private final List<Desk> cheats = new CopyOnWriteArrayList<>();

    Story(Machines machines, LedgerLink ledger, Trading trading) throws IOException {
      this.machines = machines;
      this.ledger = ledger;
      this.trading = trading;
      disputes = new Disputes(ledger, machines.sites.getFirst().genesis().network().id());
      hub = machines.nodeOf(HUB);
      standby =
          machines.addStandby(
              hub,
              machines.withAReplica().stream()
                  .filter(site -> !site.equals(siteOf(hub)))
                  .findFirst()
                  .orElseThrow());
      hubsDesk = new Desk(HUB, List.of(hub, standby));
      List<Home> nodes =
          machines.homes("traders").stream()
              .filter(node -> !node.parties().contains("publisher"))
              .toList();
      Home away = nodes.getLast();
      laggard = machines.separate(keepersOf(away).getLast(), "laggard");
      laptop = machines.separate(away, "laptop");
      machines.sites.removeIf(site -> site.homes().isEmpty());
      rolled =
          machines.sites.stream().filter(site -> !List.of(laggard, laptop).contains(site)).toList();
      absent = desksOf(laptop.homes().getFirst());
      present =
          machines.homes("traders").stream()
              .filter(node -> !siteOf(node).equals(laptop))
              .map(this::desksOf)
              .toList();
    }

    void run(Future<?> built) throws Exception {
      machines.sites.forEach(site -> launch(machines.old, site));
      begin(machines.sites);
      awaitReady(machines.sites);
      built.get();
      ledger.follow(machines.next, disputes::onStatus);
      log("started");
      List<Desk> traders =
          Stream.concat(present.stream().flatMap(List::stream), absent.stream()).toList();
      var books = new Books(Stream.concat(traders.stream(), Stream.of(hubsDesk)).toList(), trading);
      long supply = ledger.supply();
      Books.inParallel(traders, trader -> trader.done("set_policy: {trust_anyone: true}"));
      traders.forEach(trading::approveFor);
      Future<Runnable> first = aside(() -> staleClaim(present.get(0).get(2)));
      Future<Runnable> second = aside(() -> staleClaim(present.get(1).get(2)));
      Runnable claimAgainstTheAbsent = theAbsentTrade();
      List<Runnable> claims = List.of(first.get(), second.get());
      await("the absent node's keepers", () -> isCalm(laptop));
      stop(laptop);
      startTrading();
      log("trading");

      List<Site> some = thoseThatGoBack(rolled);
      claims.get(0).run();
      roll("1 forward", machines.next, some);
      assertThat(status(machines.next))
          .contains("Edition %d is in force".formatted(nextEdition() - 1), "would leave behind");
      roll("2 back", machines.old, some);
      claims.get(1).run();
      roll("3 forward", machines.next, rolled);
      finalise();

      trading.stop();
      theOldKeeperAloneAnswers(claimAgainstTheAbsent);
      thoseLeftBehindAreToldToUpgrade();
      Set<String> outcomes = Set.copyOf(trading.outcomes.keySet());
      List<Duration> pauses = List.copyOf(trading.slowest.values());

      trading.stage = "5 cash-out";
      await("the end of the last window", () -> !disputes.isLastOpen());
      books.cashOut();
      assertThat(disputes.checkAnswers()).isEqualTo(3);
      books.checkMoney(cheats::contains);
      assertThat(ledger.supply()).isEqualTo(supply);
      log("%d contracts ended as confirmed".formatted(trading.deals.size()));

      assertThat(outcomes).allMatch(outcome -> outcome.matches(".* done( later)?"));
      if (FULL) {
        assertThat(pauses).allMatch(took -> took.toSeconds() < 10);
      }
    }

    /** The first is the others' hub, so that nobody closes those channels while they are away. */
    private Runnable theAbsentTrade() throws IOException {
      Desk cheat = absent.get(0);
      Desk loser = absent.get(1);
      Desk victim = absent.get(2);
      cheats.add(cheat);
      cheat.done("publish: {offer: {rate_ppm: 240000, least: 1, most: 5000000}}");
      Books.inParallel(
          List.of(victim, loser),
          end -> {
            cheat.done("open_channel: {peer: '%s', deposit: 5000000}".formatted(end.name()));
            int channel = Disputes.channel(cheat, end.name()).getId();
            String deposit = "deposit: {channel: %d, amount: 5000000}".formatted(channel);
            await("the second deposit", () -> Desk.isDone(end.run(deposit)));
          });
      String via = "'" + cheat.name() + "'";
      Deal won = trading.open(victim, loser, false, via);
      var stale = new Stale(cheat, victim.name(), Disputes.channel(cheat, victim.name()));
      trading.update(won, 2);
      trading.settle(won);
      // It takes two later versions to prove that the cheat had given that one up.
      trading.settle(trading.open(victim, loser, false, via));
      await("their leases to end", () -> cheat.summary().getLent() == 0);
      return disputes.prepare(stale);
    }

    /** Its channel with the hub has live contracts, which the claim sends to the ledger. */
    private Runnable staleClaim(Desk cheat) throws IOException {
      cheats.add(cheat);
      Desk peer = present.get(0).get(0);
      trading.open(cheat, peer, false, VIA_HUB);
      var stale = new Stale(cheat, HUB, Disputes.channel(cheat, HUB));
      trading.open(cheat, peer, false, VIA_HUB);
      Deal live = trading.open(cheat, peer, false, VIA_HUB);
      trading.keepUpdating(live);
      return disputes.prepare(stale);
    }

    private void startTrading() {
      for (int node = 0; node < present.size(); node++) {
        Desk first = present.get(node).get(0);
        Desk second = present.get((node + 1) % present.size()).get(1);
        trading.keepUpdating(trading.open(first, second, false, VIA_HUB));
        trading.keepOpeningAndSettling(first, second, false);
      }
      goesOn();
    }

    private void roll(String stage, Path release, List<Site> sites) {
      trading.stage = stage;
      for (Site site : sites) {
        stop(site);
        start(release, List.of(site));
        goesOn();
        log("%s: %s".formatted(stage, site.homes().stream().map(Home::name).toList()));
      }
    }

    private void finalise() throws IOException {
      String upgrade = "replica upgrade --dir " + machines.withAReplica().getFirst().folder();
      String cost = "Finalising edition %d would leave behind 1 keeper of".formatted(nextEdition());
      await("the census", () -> status(machines.next).contains(cost));
      log(status(machines.next));
      assertThat(keelrow(machines.next, upgrade, true).output())
          .contains("were not changed", cost, "--leave-behind");
      assertThat(signsOfNewMessages()).noneMatch(nodesLogs()::contains);
      assertThat(signsOfNewRecords()).noneMatch(nodesLogs()::contains);

      trading.stage = "4 final";
      assertThat(done(machines.next, upgrade + " --leave-behind"))
          .contains("edition " + nextEdition());
      await("the keeper to hear of it", () -> tooOld(laggard));
      goesOn();
      signsOfNewMessages().forEach(sign -> await(sign, () -> nodesLogs().contains(sign)));
      // A block that concerns the hub has it write that record.
      Desk trader = present.get(0).get(1);
      trader.done("transfer: {to: '%s', amount: 1}".formatted(HUB));
      hubsDesk.done("transfer: {to: '%s', amount: 1}".formatted(trader.name()));
      machines.switchOver(List.of(hub, standby));
      goesOn();
      signsOfNewRecords().forEach(sign -> await(sign, () -> nodesLogs().contains(sign)));
    }

    private void theOldKeeperAloneAnswers(Runnable claim) throws Exception {
      List<Home> others =
          keepersOf(laptop.homes().getFirst()).stream()
              .filter(keeper -> !siteOf(keeper).equals(laggard))
              .toList();
      signal("STOP", others);
      try {
        claim.run();
        await("the keeper's answer", disputes::isLastDecided);
      } finally {
        signal("CONT", others);
      }
      log("the keeper that was left behind has answered");
    }

    private void thoseLeftBehindAreToldToUpgrade() {
      assertThat(status(machines.next)).contains("must upgrade: 1 keeper");
      launch(machines.old, laptop);
      await("the node to hear of it", () -> tooOld(laptop));
      Result refused = absent.getFirst().once("transfer: {to: '%s', amount: 1}".formatted(HUB));
      assertThat(refused.getDetail()).contains("too old", "upgrade it");
      List.of(laptop, laggard).forEach(this::stop);
      start(machines.next, List.of(laggard, laptop));
      assertThat(status(machines.next)).doesNotContain("must upgrade: 1 keeper");
    }

    private boolean tooOld(Site site) {
      return Condition.of(site, site.homes().getFirst()).problems().stream()
          .anyMatch(
              problem ->
                  problem.cause().equals("too_old") && problem.detail().contains("upgrade it"));
    }

    /** Waits until commands that are sent from now on have been done. */
    private void goesOn() {
      for (String kind : List.of("pay", "open balance", "settle")) {
        int enough = trading.doneIn(trading.stage, kind) + 2;
        await(kind, () -> trading.doneIn(trading.stage, kind) >= enough);
      }
    }

    /** Its processes are short-lived, so neither a cache nor the optimiser would pay. */
    private void launch(Path release, Site site) {
      var _ =
          Tethered.start(
              List.of(
                  "env",
                  "KEELROW_CACHE=off",
                  "JAVA_TOOL_OPTIONS=-XX:TieredStopAtLevel=1",
                  "" + release.resolve("keelrow"),
                  "run",
                  "" + site.folder()),
              ProcessBuilder.Redirect.appendTo(site.folder().resolve("run.log").toFile()),
              site.folder());
    }

    /** As the manual says, it waits until 'status' passes on those machines. */
    private void start(Path release, List<Site> sites) {
      sites.forEach(site -> launch(release, site));
      awaitReady(sites);
    }

    private void awaitReady(List<Site> sites) {
      for (Site site : sites) {
        await(
            "the start of " + site.folder(),
            () -> site.homes().stream().allMatch(home -> Condition.of(site, home).isReady()));
      }
    }

    private void stop(Site site) {
      Outcome.of("down --dir " + site.folder()).done();
    }

    private boolean isCalm(Site site) {
      return Condition.of(site, site.homes().getFirst()).problems().stream()
          .map(Problem::cause)
          .noneMatch("keeper_away"::equals);
    }

    /** That of the first machine with a replica, which is the first to be rolled. */
    private String status(Path release) {
      return keelrow(release, "status --dir " + machines.withAReplica().getFirst().folder(), true)
          .output();
    }

    private String nodesLogs() {
      return Stream.concat(machines.homes("traders").stream(), Stream.of(hub, standby))
          .map(node -> Machines.read(node.log()))
          .collect(Collectors.joining());
    }

    private List<Home> keepersOf(Home node) {
      Set<Endpoint> cards = Set.copyOf(node.config().keepers());
      return machines.homes("keeper").stream()
          .filter(one -> cards.contains(one.endpoint()))
          .toList();
    }

    private List<Desk> desksOf(Home node) {
      return node.parties().stream()
          .filter(name -> name.startsWith("trader"))
          .map(name -> new Desk(name, node))
          .toList();
    }

    private void signal(String name, List<Home> homes) throws Exception {
      for (Home home : homes) {
        long pid = RunLock.process(siteOf(home), home).orElseThrow().pid();
        assertThat(
                new ProcessBuilder("sh", "-c", "kill -%s %d".formatted(name, pid))
                    .start()
                    .waitFor())
            .isZero();
      }
    }
  }
}
