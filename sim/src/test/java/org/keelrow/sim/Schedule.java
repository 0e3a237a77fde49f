package org.keelrow.sim;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.rules.StandardRules;

/** One run from a seed: trade under faults and cheating, stop the faults, cash out and audit. */
final class Schedule {
  private static final int MOST_BLOCKS_OF_WORK = 7;

  final World world;
  final Clients clients;
  final Treasuries treasuries;
  private final KeptDefences kept;
  private final PortfolioAudit portfolioAudit;
  private boolean hasPortfolios;
  private boolean hasSweeps;
  private boolean aims;
  private boolean pausesSleepers = true;

  Schedule(Plan plan, @Nullable Consumer<String> lines) {
    this(plan, StandardRules.BOOK.latest(), lines);
  }

  Schedule(Plan plan, Edition edition, @Nullable Consumer<String> lines) {
    world = new World(plan, edition, lines);
    clients = new Clients(world);
    kept = new KeptDefences(world);
    new InterestLimits(world).watch();
    portfolioAudit = new PortfolioAudit(world, clients);
    portfolioAudit.watch();
    new MarginStepAudit(world, clients).watch();
    treasuries = new Treasuries(world, clients);
    hasPortfolios = plan.hasPortfolios();
    hasSweeps = plan.hasSweeps();
    aims = plan.aimsAtRarities();
  }

  /** For a seed that is kept for what it did before there were portfolios, sweeps and aims. */
  Schedule withoutPortfolios() {
    hasPortfolios = false;
    return withoutSweeps();
  }

  /**
   * For {@link FundingAudit}, which stops judging a hub whose owner sets another policy. It has no
   * aims and pauses no sleeper, so that its kept seeds hold their course.
   */
  Schedule withoutSweeps() {
    hasSweeps = false;
    aims = false;
    pausesSleepers = false;
    return this;
  }

  /**
   * One in three begins under edition 2, or 3 if it has copies, and is upgraded while it trades.
   */
  static Schedule of(long seed, @Nullable Consumer<String> lines) {
    Plan plan = Plan.of(seed);
    Dice dice = new Dice(plan.seed() + 2);
    if (dice.below(3) > 0) {
      return new Schedule(plan, lines);
    }
    Schedule schedule =
        new Schedule(plan, Chain.BOOK.latest().numbered(plan.hasCopies() ? 3 : 2), lines);
    World world = schedule.world;
    world.clock.at(
        dice.between(0, plan.blocks() * Clock.BLOCK),
        () -> world.chain.ledger.adopt(Chain.BOOK.latest()));
    return schedule;
  }

  /** Throws if a check fails, and otherwise returns the run's fingerprint. */
  long run() {
    return runAfter(() -> {});
  }

  long runAfter(Runnable prelude) {
    return runAfter(prelude, Faults::schedule);
  }

  long runAfter(Runnable prelude, Consumer<Faults> weather) {
    new ExitCosts(world).watch();
    prelude.run();
    Faults faults = new Faults(world);
    faults.pausesSleepers = pausesSleepers;
    weather.accept(faults);
    Workload workload = new Workload(world, clients);
    Cheats cheats = new Cheats(world, clients, workload);
    cheats.schedule();
    new Exits(world, clients).watch();
    new PayoutAudit(world, clients).watch();
    Harms harms = new Harms(world, clients);
    harms.watch();
    workload.schedule();
    PortfolioDesks desks = new PortfolioDesks(world, clients, workload);
    if (hasPortfolios) {
      desks.schedule();
    }
    if (aims) {
      new RareFaults(world, clients).schedule();
      cheats.addRarePlots();
      desks.freezeAsTheyPay();
      desks.tradeAfterThaws();
    }
    new Squeezes(world, clients).schedule();
    if (world.plan.hasAnIssuer()) {
      new Banking(world, clients).schedule();
    }
    if (hasSweeps) {
      treasuries.schedule();
    }
    new OptionAudit(world, clients).watch();
    if (world.plan.isLong()) {
      new Packers(world).schedule();
    }
    if (world.plan.hasCopies()) {
      new Copies(world).schedule();
    }
    world.run(world.plan.blocks());
    faults.heal();
    new ReportAudit(world).watch();
    new CashOut(world, clients).tradeAgain();
    world.runUntil(Long.MAX_VALUE, () -> !cheats.isActive());
    harms.checkPaths();
    desks.awaitTheEnd();
    finish();
    return world.trace.fingerprint();
  }

  /** Waits for every contract to end, then closes every channel and audits the accounts. */
  void finish() {
    CashOut cashOut = new CashOut(world, clients);
    cashOut.awaitTheEnd();
    cashOut.closeChannels();
    cashOut.awaitVerdicts();
    catchUp();
    kept.checkAllAreShown();
    for (Host host : world.honest()) {
      Check.PROGRESS.that(host.keepers.notices.saved().isEmpty(), "%s has left a notice", host);
    }
    new DealAudit(world, clients).run();
    new PayoutAudit(world, clients).run();
    portfolioAudit.run();
    new Audit(world, clients).run(treasuries);
  }

  /**
   * With no more blocks, every party takes in the last one. Work takes simulated time, so a party
   * that has not paused since then may finish. Work that it has put off is not waited for.
   */
  private void catchUp() {
    world.chain.pause((MOST_BLOCKS_OF_WORK + 2) * Clock.BLOCK);
    world.run(1);
    Check.PROGRESS.that(
        world.runUntil(
            MOST_BLOCKS_OF_WORK, () -> world.honest().stream().noneMatch(Host::isWorking)),
        "a party is still working on the last block");
  }
}
