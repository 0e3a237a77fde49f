package org.keelrow.keeper.quorum;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.keelrow.net.Endpoint;

/** Strikes a simulation at random, as far as its kind allows. */
record Faults(Simulation world, SimClock clock) {
  void strike() {
    SimKeeper keeper = clock.oneOf(world.keepers);
    switch (clock.between(0, 17)) {
      case 0, 1 -> restart(keeper);
      case 2, 3, 4 -> spoilDisk(keeper);
      case 5 -> isolate(clock.between(0, Simulation.MACHINES - 1), pause());
      case 6 ->
          IntStream.range(0, 12)
              .forEach(_ -> world.pipe(anyMachine(), anyMachine()).stall(pause()));
      case 7 -> partition();
      case 8 -> world.node().disconnect(keeper.endpoint);
      case 9, 10 -> restartNode();
      case 11 -> startRival();
      case 12 -> forgetAVote(keeper);
      case 13 -> saveAtTheFewest();
      case 14 -> changeKeepers();
      case 15 -> stallBulk();
      case 16 -> wakeAnOldCopy();
      default -> rareFault();
    }
  }

  /**
   * The node is about to write an entry that changes its keepers. Only the new ones may hear it.
   */
  void onChange(SimNode node, Membership members) {
    if (clock.percent(50)) {
      Membership latest = members.isJoint() ? new Membership(members.next()) : members;
      Set<Integer> side = new HashSet<>(Set.of(node.machine));
      latest.keepers().stream()
          .skip(clock.between(0, 1))
          .forEach(each -> side.add(world.keeper(each).index));
      split(side, clock.between(1000, 6000));
      clock.after(clock.between(0, 500), this::startRival);
    }
  }

  /** The liar gives one keeper an entry that was never saved, and the node starts without both. */
  void mislead(SimLiar liar) {
    SimKeeper victim = clock.oneOf(world.keepers);
    SimNode node = world.node();
    split(Set.of(victim.index), 8000);
    world.keepers.stream()
        .filter(each -> !each.equals(victim))
        .forEach(each -> cut(each.index, liar.machine.index, 2100));
    world.wanted.forEach(node::disconnect);
    node.write();
    world.nodeIsAway = true;
    SimCache.Image disk = node.crash();
    liar.leakTheLastEntry();
    clock.runFor(2000);
    liar.hide();
    world.nodeIsAway = false;
    world.startNode(node.machine, disk);
    for (int waited = 0; waited < 4000 && !world.node().serves(); waited += 10) {
      clock.runFor(10);
    }
  }

  private void restart(SimKeeper keeper) {
    keeper.crash();
    clock.after(clock.percent(70) ? clock.between(1, 100) : pause(), keeper::start);
  }

  private void spoilDisk(SimKeeper keeper) {
    if (keeper.liar != null || !world.maySpoil(keeper)) {
      return;
    }
    if (world.kind == Simulation.Kind.DISASTER) {
      keeper.replaceDisk(SimKeeper.Image.EMPTY);
    } else if (clock.percent(15)) {
      keeper.crash();
      keeper.replaceDisk(keeper.images.getLast().withDamage());
    } else {
      keeper.replaceDisk(
          world.hasLiar() || clock.percent(30)
              ? SimKeeper.Image.EMPTY
              : clock.recentOf(keeper.images));
    }
    restart(keeper);
  }

  void isolate(int machine, long millis) {
    for (int other = 0; other < Simulation.MACHINES; other++) {
      cut(machine, other, millis);
    }
  }

  void cut(int one, int other, long millis) {
    world.pipe(one, other).stall(millis);
    world.pipe(other, one).stall(millis);
  }

  /** A liar is on both sides. */
  void split(Set<Integer> side, long millis) {
    for (int one : side) {
      for (int other = 0; other < Simulation.MACHINES; other++) {
        if (!side.contains(other) && !lies(one) && !lies(other)) {
          cut(one, other, millis);
        }
      }
    }
  }

  /** Votes get through, but nobody can fetch from these keepers. */
  private void stallBulk() {
    long until = clock.now() + clock.between(500, 5000);
    world.keepers.stream().filter(_ -> clock.percent(80)).forEach(each -> each.busyUntil = until);
  }

  /** The node is replaced while it is paused, and wakes among keepers that have forgotten that. */
  private void wakeAnOldCopy() {
    int old = world.node().machine;
    List<SimKeeper> some =
        Stream.generate(() -> clock.oneOf(world.keepers)).distinct().limit(3).toList();
    isolate(old, 3000);
    isolate(some.getFirst().index, 3000);
    startRival();
    clock.runFor(2900);
    some.stream().skip(1).forEach(this::spoilDisk);
    split(Set.of(old, some.get(0).index, some.get(1).index, some.get(2).index), 1500);
  }

  void partition() {
    split(
        IntStream.range(0, Simulation.MACHINES)
            .filter(_ -> clock.percent(50))
            .boxed()
            .collect(Collectors.toSet()),
        pause());
    if (clock.percent(50)) {
      startRival();
    }
  }

  void restartNode() {
    SimNode node = world.node();
    SimCache.Image disk = clock.percent(30) ? node.stopInGoodOrder() : node.crash();
    world.startNode(node.machine, mayUseOtherDisks() && clock.percent(50) ? otherDisk(disk) : disk);
  }

  private void startRival() {
    if (mayUseOtherDisks()) {
      world.startNode(
          clock.between(Simulation.MOST_KEEPERS, Simulation.MACHINES - 1),
          otherDisk(world.node().cache.torn(clock)));
    }
  }

  private boolean mayUseOtherDisks() {
    return world.kind != Simulation.Kind.DISASTER && !world.log.saved().equals(Position.START);
  }

  private SimCache.Image otherDisk(SimCache.Image own) {
    return switch (clock.between(0, 4)) {
      case 0, 1 -> SimCache.Image.EMPTY;
      case 2 -> SimCache.Image.EMPTY.withNote(own.note()); // Its records could not be read.
      case 3 -> own.withoutARecord();
      default -> clock.recentOf(world.backups);
    };
  }

  /** Only this keeper gets the next entry, and it loses its disk before the node notices. */
  private void forgetAVote(SimKeeper keeper) {
    SimNode node = world.node();
    long millis = clock.between(300, 2500);
    for (SimKeeper other : world.keepers) {
      if (!other.equals(keeper)) {
        world.pipe(node.machine, other.index).stall(millis + clock.between(0, 300));
      }
    }
    node.write();
    clock.after(
        30,
        () -> {
          cut(node.machine, keeper.index, millis + 500);
          spoilDisk(keeper);
        });
  }

  /** Some keepers miss the next saves, and then the others are struck. */
  private void saveAtTheFewest() {
    int millis = clock.between(100, 800);
    isolate(clock.oneOf(world.keepers).index, millis);
    isolate(anyMachine(), millis);
    world.node().write();
    clock.runFor(millis);
    spoilDisk(clock.oneOf(world.keepers));
    spoilDisk(clock.oneOf(world.keepers));
    isolate(clock.oneOf(world.keepers).index, pause());
    restartNode();
  }

  private void changeKeepers() {
    if (world.kind == Simulation.Kind.CHANGES
        || (world.kind == Simulation.Kind.UPGRADE && world.isListed())) {
      List<Endpoint> all =
          new ArrayList<>(world.keepers.stream().map(each -> each.endpoint).toList());
      Collections.shuffle(all, clock.random);
      world.want(all.subList(0, clock.percent(70) ? 4 : clock.between(5, 6)));
    }
  }

  private void rareFault() {
    if (world.kind == Simulation.Kind.DISASTER && clock.percent(50)) {
      world.keepers.stream().filter(_ -> clock.percent(80)).forEach(this::spoilDisk);
      if (clock.percent(30)) {
        world.closedInGoodOrder = false;
        world.startNode(world.node().machine, SimCache.Image.EMPTY);
      }
    } else if (clock.percent(50)) {
      world.keepers.forEach(this::restart);
      restartNode();
    }
  }

  private boolean lies(int machine) {
    return machine < world.keepers.size() && world.keepers.get(machine).liar != null;
  }

  private int anyMachine() {
    return clock.between(0, Simulation.MACHINES - 1);
  }

  private long pause() {
    return clock.between(50, clock.percent(25) ? 6000 : 1000);
  }
}
