package org.keelrow.keeper.quorum;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.keelrow.keeper.client.LastSave;
import org.keelrow.protocol.codec.Blob;

/**
 * One seeded run of a node and its standby. No save may be lost, a fault that leaves the node able
 * to save must cause no takeover, and any other must cause exactly one, in time.
 */
final class StandbySimulation {
  private static final int TAKEOVER_MILLIS = 5000;
  private static final int SWITCHOVER_MILLIS = 2000;

  /** A start waits 2 s for a keeper that is connected, and a liar is asked for entries in turn. */
  private static final int LIARS_MILLIS = 3500;

  private static final int RECOVERY_MILLIS = 30_000;

  private final Simulation world;
  private final SimClock clock;
  private final Faults faults;
  private final List<SimCopy> copies = new ArrayList<>();
  private final List<SimCache.Image> backups = new ArrayList<>(List.of(SimCache.Image.EMPTY));

  StandbySimulation(long seed) {
    world = new Simulation(Simulation.KINDS * seed);
    clock = world.clock;
    faults = new Faults(world, clock);
  }

  /** Returns how many entries were saved. */
  long run() {
    begin();
    for (int round = 0; round < 2; round++) {
      expect("a fault that the node can bear", 0, 0, this::spareTheNode);
      expect("the node's failure", 1, 1, this::strikeTheNode);
    }
    if (clock.percent(50)) {
      expect("links that flap", 0, 3, this::flap);
    } else {
      expect("both copies' start", 1, 2, this::startBoth);
    }
    return world.log.saved().seq();
  }

  /** Every reply stops short of its keeper's head, and leaves so many committed entries unread. */
  boolean isReadyAfterShortReplies(int unread) {
    begin();
    standby().reads =
        reply ->
            new Message.Entries(reply.head().next(), reply.head().seq() + unread, reply.entries());
    clock.runFor(5000);
    return standby().isReadyToTakeOver();
  }

  private void begin() {
    world.keepers.forEach(SimKeeper::start);
    Blob note = new Blob(LastSave.ofNewLog(CheapSignatures.KEY.id(), world.wanted).encode());
    copies.add(new SimCopy(world, Simulation.MOST_KEEPERS + 1, SimCache.Image.EMPTY));
    clock.runFor(clock.between(0, 5000));
    SavedLog.check(world.epochsSigned == 0, "needless takeover: a standby tried to begin the log");
    copies.add(new SimCopy(world, Simulation.MOST_KEEPERS, SimCache.Image.EMPTY.withNote(note)));
    settle("the first start");
  }

  private void expect(String what, int least, int most, Runnable fault) {
    int before = world.epochsSigned - world.epochsAfterLeaks;
    world.trace("now comes", what);
    fault.run();
    clock.runFor(TAKEOVER_MILLIS);
    settle(what);
    int signed = world.epochsSigned - world.epochsAfterLeaks - before;
    SavedLog.check(signed <= most, "needless takeover: " + signed + " epochs after " + what);
    SavedLog.check(signed >= least, "no progress after " + what);
  }

  private void spareTheNode() {
    SimCopy standby = standby();
    int millis = clock.between(3000, 8000);
    switch (clock.between(0, 6)) {
      case 0 -> pause(standby, millis);
      case 1 -> reboot(standby, 0);
      case 2 ->
          copies.forEach(each -> each.blindUntil = clock.now() + millis + clock.between(0, 800));
      case 3 -> cutOffAMinority(standby, millis);
      case 4 ->
          world.keepers.stream()
              .limit(world.keepers.size() / 2)
              .forEach(each -> faults.isolate(each.index, millis));
      case 5 -> wakeToOldNews(standby);
      default -> pause(serving(), clock.between(100, 1500));
    }
    clock.runFor(millis);
  }

  /** A liar votes for the node meanwhile, and tells the standby that it is silent. */
  private void cutOffAMinority(SimCopy standby, int millis) {
    SimKeeper keeper = clock.oneOf(world.keepers);
    faults.split(Set.of(standby.machine, keeper.index), millis);
    for (int at = 0; at < millis; at += 1000) {
      clock.after(
          at,
          () ->
              world.keepers.forEach(
                  each -> Optional.ofNullable(each.liar).ifPresent(SimLiar::hide)));
    }
  }

  /** The keepers say that the node is silent, but it is back before the standby has read that. */
  private void wakeToOldNews(SimCopy standby) {
    pause(serving(), 3600);
    // These must come on time, and a run of the clock lasts for as long as a keeper blocks in it.
    clock.after(
        2000,
        () -> world.keepers.forEach(each -> world.pipe(standby.machine, each.index).stall(1400)));
    clock.after(2200, () -> pauseUntilTheNewsIsOld(standby));
    clock.runFor(2200);
  }

  private void pauseUntilTheNewsIsOld(SimCopy standby) {
    int millis = clock.between(1500, 4000);
    standby.pause(millis);
    Position saved = world.log.saved();
    clock.after(millis - 1, () -> pauseUntilASaveAfter(saved, standby));
  }

  /** Until half of the keepers have seen the node save again, its silence is no old news. */
  private void pauseUntilASaveAfter(Position saved, SimCopy standby) {
    long witnesses =
        world.keepers.stream()
            .filter(each -> each.liar == null && each.process != null)
            .filter(each -> requireNonNull(each.process).replica.committed().isAfter(saved))
            .count();
    if (2 * witnesses < world.keepers.size()) {
      standby.pause(10);
      clock.after(9, () -> pauseUntilASaveAfter(saved, standby));
    }
  }

  private void strikeTheNode() {
    SimCopy node = serving();
    SimCopy standby = standby();
    int slack = world.hasLiar() ? LIARS_MILLIS : 0;
    int millis = TAKEOVER_MILLIS + slack + clock.between(0, 4000);
    int kind = clock.between(0, 5);
    switch (kind) {
      case 0 -> node.resign();
      case 1 -> pause(node, millis);
      case 2 -> node.blindUntil = clock.now() + millis;
      case 3 ->
          faults.split(world.hasLiar() ? Set.of(node.machine) : Set.of(node.machine, 0), millis);
      default -> reboot(node, millis);
    }
    await(
        "takeover " + kind,
        slack + (kind == 0 ? SWITCHOVER_MILLIS : TAKEOVER_MILLIS),
        standby::serves);
    clock.runFor(millis);
  }

  /** Whichever copy serves loses its links, for a little longer than a standby waits at first. */
  private void flap() {
    for (int time = 0; time < 5; time++) {
      faults.isolate(serving().machine, 4000);
      clock.runFor(7000);
      settle("a link that flaps");
    }
  }

  /** Neither disk has the latest epoch, so both hear of the same silence. */
  private void startBoth() {
    copies.forEach(SimCopy::crash);
    copies.replaceAll(old -> new SimCopy(world, old.machine, SimCache.Image.EMPTY));
  }

  private void pause(SimCopy copy, int millis) {
    copy.pause(millis);
    faults.isolate(copy.machine, millis);
  }

  /** An old disk is never one that signed the latest epoch, which would be that copy's own. */
  private void reboot(SimCopy copy, int afterMillis) {
    SimCache.Image left = copy.crash();
    SimCache.Image disk =
        clock.percent(50) ? left : clock.percent(20) ? left.withoutARecord() : clock.oneOf(backups);
    if (afterMillis > 0) {
      backups.add(left);
    }
    clock.after(
        afterMillis,
        () -> copies.set(copies.indexOf(copy), new SimCopy(world, copy.machine, disk)));
  }

  private void settle(String what) {
    Position saved = world.log.saved();
    await(
        what,
        RECOVERY_MILLIS,
        () ->
            copies.stream().anyMatch(SimCopy::serves)
                && standby().isReadyToTakeOver()
                && standby().diskEnd().isAfter(saved));
    clock.runFor(2000);
  }

  private void await(String what, int millis, BooleanSupplier done) {
    for (long end = clock.now() + millis; !done.getAsBoolean(); clock.runFor(50)) {
      SavedLog.check(clock.now() < end, "no progress with " + what);
    }
  }

  private SimCopy serving() {
    return copies.stream()
        .filter(SimCopy::serves)
        .findFirst()
        .orElseThrow(() -> new AssertionError("needless takeover: no copy serves"));
  }

  private SimCopy standby() {
    return copies.get(1 - copies.indexOf(serving()));
  }
}
