package org.keelrow.keeper.quorum;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Faults in a fixed order, which last longer than the random ones. */
final class Outages {
  private static final int OUTAGES = 4;

  private final Simulation world;
  private final SimClock clock;
  private final Faults faults;

  /** The list of keepers stays as it is, and half of the seeds have a liar. */
  Outages(long seed) {
    world = new Simulation(seed * Simulation.KINDS);
    clock = world.clock;
    faults = new Faults(world, clock);
    world.begin();
    world.await("a first save", () -> world.log.saved().seq() > 1);
  }

  /** A keeper is cut off for up to a minute. Meanwhile the node stalls, and others restart. */
  long runLongOnes() {
    for (int outage = 0; outage < OUTAGES; outage++) {
      List<SimKeeper> some = new ArrayList<>(world.keepers);
      Collections.shuffle(some, clock.random);
      clock.runFor(clock.between(0, 3000));
      long end = clock.now() + clock.between(20_000, 60_000);
      faults.isolate(some.get(0).index, end - clock.now());
      clock.runFor(clock.between(0, 1000));
      int stall = clock.between(0, 15_000);
      faults.isolate(world.node().machine, stall);
      faults.cut(world.node().machine, some.get(1).index, stall + clock.between(0, 1000));
      clock.runFor(stall + clock.between(0, 500));
      some.get(2).crash();
      some.get(2).start();
      faults.partition();
      faults.restartNode();
      clock.runFor(end - clock.now());
    }
    long saved = world.log.saved().seq();
    world.requireProgress();
    return saved;
  }

  /** The power fails while one keeper is behind, and one stays dead. */
  long runUntilAPowerCut() {
    clock.runFor(clock.between(0, 3000));
    faults.isolate(clock.oneOf(world.keepers).index, 1000);
    clock.runFor(clock.between(0, 1000));
    world.nodeIsAway = true;
    SimCache.Image disk = world.node().crash();
    world.keepers.forEach(SimKeeper::crash);
    SimKeeper dead = clock.oneOf(world.keepers);
    world.keepers.stream().filter(each -> !each.equals(dead)).forEach(SimKeeper::start);
    if (clock.percent(50)) {
      world.startNode(world.node().machine, clock.percent(50) ? disk : SimCache.Image.EMPTY);
    }
    for (int waited = 0; waited < 10_000; waited += 50) {
      SavedLog.check(
          world.keepers.stream().anyMatch(this::defendsTheLastSave),
          "no honest keeper that runs defends the last save");
      clock.runFor(50);
    }
    long saved = world.log.saved().seq();
    dead.start();
    world.nodeIsAway = false;
    world.requireProgress();
    return saved;
  }

  /** A keeper's watchtower reads its whole log, with the entries that it cannot tell are saved. */
  private boolean defendsTheLastSave(SimKeeper keeper) {
    return keeper.liar == null
        && keeper.process != null
        && world.log.leadsTo(world.log.saved(), keeper.process.replica.head());
  }
}
