package org.keelrow.check.faults;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.keelrow.check.clients.Tasks;
import org.keelrow.check.record.Entry;
import org.keelrow.check.record.RecordFile;
import org.keelrow.deploy.Child;
import org.keelrow.rig.Member;
import org.keelrow.rig.Member.Hold;
import org.keelrow.rig.Pair;

/**
 * Breaks a network in rounds, within what the documents assume: one keeper and one replica at a
 * time unless everything goes at once, and no second bad disk until the first has caught up.
 */
final class Nemesis implements Faults {
  private enum Fault {
    KILL,
    PAUSE,
    CUT,
    /** For a node: it hears other nodes, and they hear nothing from it. */
    MUTE,
    /** For a node: it works on without its keepers, and is then killed with all that unsaved. */
    STRAND,
    /**
     * For a node: a second copy starts and works, and is then lost. With a standby, a switchover.
     */
    TWIN,
    WIPE,
    ROLL_BACK,
    /** It is killed, and one bit of its files is flipped. */
    FLIP,
    /** For a keeper: one with another key and address takes its place. */
    REPLACE;

    boolean spoilsDisk() {
      return this == WIPE || this == ROLL_BACK || this == FLIP || this == REPLACE;
    }
  }

  private static final List<Fault> FOR_ANY_PROCESS =
      List.of(
          Fault.KILL, Fault.PAUSE, Fault.CUT, Fault.WIPE, Fault.ROLL_BACK, Fault.FLIP, Fault.FLIP);

  private final Testbed network;
  private final RecordFile record;
  private final Random random;
  private final Random bits;
  private final Consumer<String> log;
  private final Deque<Fault> deck = new ArrayDeque<>();
  private boolean diskInDoubt;

  /** Places whose disk may hold a flipped bit that nobody has read yet. */
  private final Set<String> flipped = ConcurrentHashMap.newKeySet();

  /** Of those, the ones that have not yet stopped in order to mend it, which each may do once. */
  private final Set<String> mayStop = ConcurrentHashMap.newKeySet();

  Nemesis(Testbed network, RecordFile record, Random random, Consumer<String> log) {
    this.network = network;
    this.record = record;
    this.random = random;
    this.bits = new Random(random.nextLong());
    this.log = log;
  }

  @Override
  public void run(Duration length) {
    long began = System.nanoTime();
    Tasks.sleep(2000);
    Tasks.forEach(network.rig.members(), Member::saveDisk);
    int everything = random.nextInt(1, 4);
    int keepersLost = random.nextInt(4);
    for (int round = 0; System.nanoTime() - began < length.toNanos(); round++) {
      if (round % 10 == keepersLost && !spoilAllKeepers()) {
        return;
      }
      Map<String, Fault> faults = round % 5 == everything ? everything() : some();
      if (round % 5 == (everything + 3) % 5) {
        faults.keySet().removeAll(network.keepers);
        faults.put(Tasks.pick(random, network.keepers), Fault.REPLACE);
      }
      keepToOneBadDisk(faults);
      boolean spoils =
          faults.entrySet().stream()
              .anyMatch(
                  fault ->
                      fault.getValue().spoilsDisk() && !network.copies().contains(fault.getKey()));
      if (spoils && diskInDoubt && !awaitWhole()) {
        return;
      }
      diskInDoubt |= spoils;
      Tasks.sleep(random.nextInt(500, 3000));
      strike(faults);
      // Mostly the next round hits processes that are still recovering.
      if (random.nextInt(3) == 0) {
        if (!awaitWhole()) {
          return;
        }
        String place = Tasks.pick(random, network.names());
        if (!flipped.contains(place)) {
          network.rig.member(place).saveDisk();
        }
      }
    }
    awaitWhole();
  }

  /** Also starts each of them again. */
  @Override
  public void noteCrashes() {
    for (Member member : network.rig.members()) {
      Child child = member.child();
      if (member.hasCrashed()) {
        if (!mayStop.remove(member.name()) || !hasReportedDamage(child)) {
          record.note(Entry.TROUBLE, child.name() + " stopped by itself");
        }
        member.restart();
      }
    }
  }

  private static boolean hasReportedDamage(Child child) {
    try {
      return Files.readString(child.home().log(), StandardCharsets.ISO_8859_1)
          .contains("is damaged");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A flipped bit may lie unread, so the next bad disk of its group is that same one. */
  private void keepToOneBadDisk(Map<String, Fault> faults) {
    for (String place : flipped) {
      faults.replace(place, Fault.TWIN, Fault.WIPE);
      for (String other : network.keepers.contains(place) ? network.keepers : Testbed.REPLICAS) {
        Fault fault = faults.get(other);
        if (!network.copies().contains(place) && fault != null && fault.spoilsDisk()) {
          faults.compute(other, (_, _) -> faults.get(place));
          faults.put(place, fault);
        }
      }
    }
  }

  /**
   * All keepers get empty or old disks, so each node's own is the only copy. The nodes must say
   * that they are not ready. Then they are killed, unless they have stopped by themselves, and
   * recovered as docs/runbook.md says. That must lose nothing.
   */
  private boolean spoilAllKeepers() {
    List<String> unsound = network.copies().stream().filter(flipped::contains).toList();
    unsound.forEach(node -> begin(node, Fault.WIPE));
    unsound.forEach(node -> end(node, Fault.WIPE));
    if (!awaitWhole()) {
      return false;
    }
    // So that it is known which copy served last, which is the one to recover.
    network.standbys().forEach(standby -> begin(standby, Fault.KILL));
    network.paired.forEach(
        node ->
            Tasks.await(Testbed.PATIENCE, () -> pairOf(node).flatMap(Pair::serving).isPresent()));
    Tasks.sleep(random.nextInt(500, 3000));
    Map<String, Fault> faults = new TreeMap<>();
    boolean allEmpty = random.nextBoolean();
    network.keepers.forEach(
        keeper ->
            faults.put(keeper, allEmpty || random.nextInt(4) == 0 ? Fault.WIPE : Fault.ROLL_BACK));
    announce(faults + ", and the nodes restart on their own disks");
    Tasks.forEach(faults.entrySet(), fault -> begin(fault.getKey(), fault.getValue()));
    Tasks.forEach(
        Testbed.NODES,
        node -> {
          if (!Tasks.await(Testbed.PATIENCE, () -> network.admitsItIsNotReady(node))) {
            record.note(Entry.TROUBLE, node + " has no keeper, and says that it is ready");
          }
        });
    faults.forEach(this::end);
    Tasks.sleep(random.nextInt(4000));
    Testbed.NODES.forEach(node -> begin(node, Fault.KILL));
    Tasks.forEach(
        Testbed.NODES,
        node -> Tasks.await(Testbed.PATIENCE, () -> network.rig.recover(network.rig.member(node))));
    network.standbys().forEach(standby -> end(standby, Fault.KILL));
    return awaitWhole();
  }

  private void announce(String fault) {
    log.accept(fault);
    record.note(Entry.FAULT, fault);
  }

  private Map<String, Fault> some() {
    Map<String, Fault> faults = new TreeMap<>();
    faults.put(aCopyOf(Tasks.pick(random, Testbed.NODES)), draw());
    faults.put(aCopyOf(Tasks.pick(random, Testbed.NODES)), draw());
    for (List<String> group : List.of(network.keepers, Testbed.REPLICAS)) {
      if (random.nextInt(3) > 0) {
        faults.put(Tasks.pick(random, group), Tasks.pick(random, FOR_ANY_PROCESS));
      }
    }
    return faults;
  }

  /** Mostly the one that serves. */
  private String aCopyOf(String node) {
    return pairOf(node)
        .map(
            pair ->
                pair.serving()
                    .filter(_ -> random.nextBoolean())
                    .orElseGet(() -> Tasks.pick(random, pair.copies())))
        .map(Member::name)
        .orElse(node);
  }

  private Optional<Pair> pairOf(String copy) {
    return network.rig.pair(copy);
  }

  private Map<String, Fault> everything() {
    Map<String, Fault> faults = new TreeMap<>();
    Fault fault =
        Tasks.pick(random, List.of(Fault.KILL, Fault.KILL, Fault.KILL, Fault.PAUSE, Fault.CUT));
    network.names().forEach(name -> faults.put(name, fault));
    for (List<String> group : List.of(Testbed.NODES, network.keepers, Testbed.REPLICAS)) {
      faults.put(Tasks.pick(random, group), random.nextBoolean() ? Fault.WIPE : Fault.ROLL_BACK);
    }
    return faults;
  }

  /** From a shuffled deck, so that even a short run has every kind. */
  private Fault draw() {
    if (deck.isEmpty()) {
      List<Fault> shuffled = new ArrayList<>(List.of(Fault.values()));
      shuffled.remove(Fault.REPLACE);
      Collections.shuffle(shuffled, random);
      deck.addAll(shuffled);
    }
    return deck.remove();
  }

  private void strike(Map<String, Fault> faults) {
    noteCrashes();
    int millis = random.nextInt(200, random.nextInt(4) == 0 ? 10_000 : 3000);
    announce(faults + " for " + millis + " ms");
    Tasks.forEach(
        faults.entrySet(),
        fault -> {
          if (fault.getValue() == Fault.TWIN && pairOf(fault.getKey()).isPresent()) {
            var _ =
                pairOf(fault.getKey()).orElseThrow().switchOver(network.rig.member(fault.getKey()));
          } else if (fault.getValue() == Fault.TWIN) {
            runTwice(network.rig.member(fault.getKey()), millis);
          } else {
            begin(fault.getKey(), fault.getValue());
            Tasks.sleep(millis);
            end(fault.getKey(), fault.getValue());
          }
        });
  }

  /** Whichever copy reaches the keepers first must be fenced by the other. */
  private void runTwice(Member member, int millis) {
    Child node = member.child();
    Child twin = network.rig.twinOf(member);
    twin.start();
    Tasks.await(Testbed.PATIENCE, () -> !node.isAlive() || !twin.isAlive());
    if (!node.wasFenced() && !twin.wasFenced()) {
      record.note(Entry.TROUBLE, node.name() + " ran twice, and neither copy was fenced");
    }
    Tasks.sleep(millis);
    twin.wipe();
    member.restart();
  }

  private void begin(String place, Fault fault) {
    Member member = network.rig.member(place);
    if (fault.spoilsDisk()) {
      flipped.remove(place);
      mayStop.remove(place);
    }
    switch (fault) {
      case KILL -> member.hold(Hold.KILLED);
      case FLIP -> {
        String where = member.flipABit(bits);
        flipped.add(place);
        mayStop.add(place);
        announce(member.child().name() + ": flipped " + where);
      }
      case PAUSE -> member.hold(Hold.PAUSED);
      case CUT -> member.hold(Hold.CUT_OFF);
      case MUTE -> member.mute(Set.copyOf(network.copies()));
      case STRAND -> member.mute(Set.copyOf(network.keepers));
      case WIPE -> member.wipe();
      case ROLL_BACK -> member.rollBack();
      case REPLACE -> network.rig.replaceKeeper(member);
      case TWIN -> {}
    }
  }

  private void end(String place, Fault fault) {
    Member member = network.rig.member(place);
    if (fault == Fault.STRAND) {
      member.hold(Hold.KILLED);
    }
    member.mute(Set.of());
    switch (fault) {
      case PAUSE -> member.release(Hold.PAUSED);
      case CUT -> member.release(Hold.CUT_OFF);
      case KILL, STRAND, WIPE, ROLL_BACK, FLIP, REPLACE -> member.release(Hold.KILLED);
      case MUTE, TWIN -> {}
    }
  }

  private boolean awaitWhole() {
    diskInDoubt =
        !Tasks.await(
            Testbed.PATIENCE,
            () -> {
              noteCrashes();
              return network.isWhole();
            });
    if (diskInDoubt) {
      record.note(Entry.TROUBLE, "the network did not come back");
    } else {
      record.note(Entry.WHOLE, "");
    }
    return !diskInDoubt;
  }
}
