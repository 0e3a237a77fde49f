package org.keelrow.sim;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.rules.StandardRules;

/** One run from a seed: trade under faults and cheating, stop the faults, cash out and audit. */
final class Schedule {
  final World world;
  final Clients clients;

  Schedule(Plan plan, @Nullable Consumer<String> lines) {
    this(plan, StandardRules.BOOK.latest(), lines);
  }

  Schedule(Plan plan, Edition edition, @Nullable Consumer<String> lines) {
    world = new World(plan, edition, lines);
    clients = new Clients(world);
  }

  /** Throws if a check fails, and otherwise returns the run's fingerprint. */
  long run() {
    Faults faults = new Faults(world);
    faults.schedule();
    Workload workload = new Workload(world, clients);
    Cheats cheats = new Cheats(world, clients, workload);
    cheats.schedule();
    new Exits(world, clients).watch();
    new ExitCosts(world).watch();
    new PayoutAudit(world, clients).watch();
    Harms harms = new Harms(world, clients);
    harms.watch();
    workload.schedule();
    new Squeezes(world, clients).schedule();
    new OptionAudit(world, clients).watch();
    world.run(world.plan.blocks());
    faults.heal();
    new CashOut(world, clients).tradeAgain();
    world.runUntil(Long.MAX_VALUE, () -> !cheats.isActive());
    harms.checkPaths();
    finish();
    return world.trace.fingerprint();
  }

  /** Waits for every contract to end, then closes every channel and audits the accounts. */
  void finish() {
    CashOut cashOut = new CashOut(world, clients);
    cashOut.awaitTheEnd();
    cashOut.closeChannels();
    // With no more blocks, every party catches up with the last one.
    world.chain.pause(9 * Clock.BLOCK);
    world.run(1);
    new DealAudit(world, clients).run();
    new PayoutAudit(world, clients).run();
    new Audit(world, clients).run();
  }
}
