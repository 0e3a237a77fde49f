package org.keelrow.keeper.quorum;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.history.Copies;
import org.keelrow.keeper.history.Holder;
import org.keelrow.keeper.history.Segment;
import org.keelrow.keeper.history.SegmentName;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.store.Records;

/**
 * Adds segments to a simulation of the log. Nodes and keepers copy, mend and prune them with the
 * shipped {@link Copies}, and may be killed at each call. No listed segment may ever be lost.
 */
final class SimHistory {
  private final Simulation world;
  private final SimClock clock;
  private final List<Disk> disks = Stream.generate(Disk::new).limit(Simulation.MACHINES).toList();
  private final Set<Object> busy = new HashSet<>();
  private final List<SimNode> nodes = new ArrayList<>();

  /** The keepers that have lost each segment since all last held it. Faults add up until then. */
  private final Map<SegmentName, Set<SimKeeper>> lostBy = new HashMap<>();

  private boolean calm;

  private static final class Disk implements Holder.Local {
    final Map<SegmentName, byte[]> files = new LinkedHashMap<>();
    final Set<SegmentName> damaged = new HashSet<>();

    @Override
    public Set<SegmentName> names() {
      Set<SegmentName> names = new LinkedHashSet<>(files.keySet());
      names.removeAll(damaged);
      return names;
    }

    @Override
    public byte @Nullable [] read(SegmentName name, int offset, int length) {
      return files.get(name) instanceof byte[] file
          ? Arrays.copyOfRange(file, offset, offset + length)
          : null;
    }

    @Override
    public void put(long number, byte[] segment) {
      files.put(SegmentName.of(number, segment), segment);
      damaged.remove(SegmentName.of(number, segment));
    }

    @Override
    public void delete(SegmentName name) {
      files.remove(name);
    }

    @Override
    public void noteDamaged(SegmentName name) {
      damaged.add(name);
    }

    boolean holds(SegmentName name) {
      return files.get(name) instanceof byte[] file && name.names(file);
    }
  }

  /** A keeper, as another machine reaches it. A liar stores nothing, and serves wrong bytes. */
  private final class Remote implements Holder {
    final int from;
    final Runnable atEachStep;
    final SimKeeper keeper;

    Remote(int from, Runnable atEachStep, SimKeeper keeper) {
      this.from = from;
      this.atEachStep = atEachStep;
      this.keeper = keeper;
    }

    @Override
    public Set<SegmentName> names() throws IOException {
      Disk disk = reach();
      return keeper.liar == null ? disk.names() : Set.copyOf(lostBy.keySet());
    }

    @Override
    public byte @Nullable [] read(SegmentName name, int offset, int length) throws IOException {
      Disk disk = reach();
      return keeper.liar == null ? disk.read(name, offset, length) : new byte[length];
    }

    @Override
    public void put(long number, byte[] segment) throws IOException {
      Disk disk = reach();
      if (keeper.liar == null) {
        disk.put(number, segment);
      }
      reach();
    }

    private Disk reach() throws IOException {
      clock.block();
      atEachStep.run();
      if (keeper.process == null || world.pipe(from, keeper.index).isStalled()) {
        throw new IOException("it does not answer");
      }
      return disks.get(keeper.index);
    }
  }

  private interface Job {
    void run() throws IOException;
  }

  SimHistory(Simulation world) {
    this.world = world;
    this.clock = world.clock;
  }

  /** Returns how many segments were listed. */
  int run() {
    clock.everyTick(this::tick);
    world.run();
    calm = true;
    for (long end = clock.now() + 60_000; !isSettled(); clock.runFor(200)) {
      SavedLog.check(clock.now() < end, "no progress: a disk has other segments than the list");
    }
    return listedAt(world.log.saved()).size();
  }

  private boolean tick() {
    List<SegmentName> needed = Segment.filesOf(listedAt(world.log.saved()));
    for (SegmentName name : needed) {
      long holders = honestDisks().filter(disk -> disk.holds(name)).count();
      SavedLog.check(holders > 0, "no honest keeper holds a listed segment");
      if (holders == honestDisks().count()) {
        lostBy.put(name, new HashSet<>());
      }
    }
    if (!nodes.contains(world.node())) {
      nodes.add(world.node());
      disks.get(world.node().machine).files.keySet().removeIf(_ -> clock.percent(60));
    }
    if (!calm && clock.percent(15)) {
      spoil(clock.oneOf(world.keepers));
    }
    nodes.stream().filter(SimNode::serves).forEach(node -> sometimes(node, () -> work(node)));
    for (SimKeeper keeper : world.keepers) {
      if (keeper.process instanceof KeeperProcess process && keeper.liar == null) {
        sometimes(process, () -> mend(keeper, process));
      }
    }
    return true;
  }

  /** Each process has one thread for this. */
  private void sometimes(Object process, Job job) {
    if (clock.percent(10) && busy.add(process)) {
      clock.after(
          0,
          () -> {
            try {
              job.run();
            } catch (SimSource.Killed e) {
              world.trace(process, "died among its segments");
            } catch (IOException e) {
              throw new AssertionError(e);
            }
            busy.remove(process);
          });
    }
  }

  private void work(SimNode node) throws IOException {
    Disk own = disks.get(node.machine);
    Runnable mayDie =
        () -> {
          if (!calm && node.isAlive() && clock.now() < 20_000 && clock.percent(2)) {
            world.startNode(node.machine, node.crash());
          }
          SimSource.requireAlive(node.isAlive());
        };
    mayDie.run();
    LongFunction<@Nullable Segment> saved =
        number -> Segment.in(node.cache.get(Segment.key(number)));
    List<Segment> listed = Segment.all(saved);
    long number = listed.size() + 1L;
    if (calm || clock.percent(30)) {
      Copies.prune(own, saved, () -> false);
      fetch(own, copies(node.machine, mayDie), listed);
      var holdsAll = copies(node.machine, mayDie).fill(Segment.filesOf(listed), clock.random);
      for (SimKeeper keeper : world.keepers) {
        SavedLog.check(
            keeper.liar == null
                || Segment.filesOf(listed).stream().noneMatch(own::holds)
                || !holdsAll.getOrDefault(keeper.endpoint.fingerprint(), false),
            "a keeper that stores nothing passed for full");
      }
    } else if (!listed.isEmpty() && clock.percent(15)) {
      node.write(clock.oneOf(listed).retired().write());
    } else if (!busy.contains(List.of(node, number))) {
      byte[] bytes = new Out().i64(clock.random.nextLong()).toBytes();
      SegmentName name = SegmentName.of(number, bytes);
      lostBy.put(name, new HashSet<>());
      if (copies(node.machine, mayDie).spread(number, bytes, node.writer.members())) {
        clock.block();
        mayDie.run();
        busy.add(List.of(node, number));
        node.write(new Segment(name, node.writer.epoch(), Segment.Kind.EVENTS, 0).write());
      }
    }
  }

  private void mend(SimKeeper keeper, KeeperProcess process) throws IOException {
    SimSource.requireAlive(process.isAlive());
    Disk own = disks.get(keeper.index);
    List<Segment> listed = listedAt(process.replica.committed());
    if (process.saved().equals(process.replica.committed())) {
      Copies.prune(
          own, number -> number > listed.size() ? null : listed.get((int) number - 1), () -> false);
    }
    fetch(own, copies(keeper.index, () -> SimSource.requireAlive(process.isAlive())), listed);
  }

  private static void fetch(Disk own, Copies copies, List<Segment> listed) throws IOException {
    for (SegmentName name : Segment.filesOf(listed)) {
      if (Copies.check(own, name) == null && copies.fetch(name)) {
        SavedLog.check(own.holds(name), "a disk took wrong bytes for a segment");
      }
    }
  }

  private Copies copies(int machine, Runnable atEachStep) {
    Map<Fingerprint, Holder> others = new LinkedHashMap<>();
    world.keepers.stream()
        .filter(keeper -> keeper.index != machine)
        .forEach(
            keeper ->
                others.put(keeper.endpoint.fingerprint(), new Remote(machine, atEachStep, keeper)));
    return new Copies(disks.get(machine), others, clock::now);
  }

  /** Fewer than a quorum may lose a segment, and one fewer beside a liar. */
  private void spoil(SimKeeper keeper) {
    int most = Membership.quorum(world.keepers.size()) - (world.hasLiar() ? 2 : 1);
    Disk disk = disks.get(keeper.index);
    for (SegmentName name : List.copyOf(disk.files.keySet())) {
      Set<SimKeeper> others = lostBy.getOrDefault(name, new HashSet<>());
      if (others.size() < most || others.contains(keeper)) {
        others.add(keeper);
        disk.files.compute(name, (_, _) -> clock.percent(50) ? null : new byte[name.size()]);
      }
    }
  }

  private boolean isSettled() {
    List<Segment> listed = listedAt(world.log.saved());
    List<SegmentName> needed = Segment.filesOf(listed);
    return Stream.concat(honestDisks(), Stream.of(disks.get(world.node().machine)))
        .allMatch(
            disk ->
                needed.stream().allMatch(disk::holds)
                    && disk.names().stream()
                        .allMatch(name -> needed.contains(name) || name.number() > listed.size()));
  }

  private Stream<Disk> honestDisks() {
    return world.keepers.stream().filter(one -> one.liar == null).map(one -> disks.get(one.index));
  }

  /** As a keeper reads it, from the sealed records. */
  private List<Segment> listedAt(Position position) {
    return world.log.recordsAt(position).stream()
        .filter(record -> Records.listsASegment(record.key()))
        .flatMap(record -> Stream.ofNullable(Segment.in(record.value())))
        .toList();
  }
}
