package org.keelrow.keeper.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One seeded run of three keepers and successive or rival copies of their node: stalls, cuts,
 * crashes that drop unsynced changes, and old disks, one at a time. Then the faults stop, and the
 * log must take a new entry and reach all three keepers.
 *
 * <p>In a run with a {@link SimLiar}, that is the one keeper at fault: the others keep their disks,
 * and are never out of reach for as long as a starting node waits. It lies to the end, unless it
 * stalls a keeper that has restarted. Then it must be named, and the log must go on once it is
 * replaced.
 */
final class Simulation {
  private static final int STEPS = 1500;
  private static final int OUTAGES = 4;
  private static final int MEND_STEPS = 15;
  private static final int QUIET_STEPS = 3000;

  private final Random random;
  private final SavedLog referee = new SavedLog();
  private final List<SimKeeper> keepers = new ArrayList<>();
  private final List<SimNode> nodes = new ArrayList<>();

  /** The pipe from keeper k to its peer p is at 2k + p. */
  private final List<Pipe> peerPipes = new ArrayList<>();

  /** Whether older copies of the node run on. */
  private final boolean rivals;

  private final int faultPercent;
  private final @Nullable SimLiar liar;
  private int started;

  /** Whether an honest keeper has restarted beside a liar that it may have to wait for. */
  private boolean mayStall;

  Simulation(long seed, boolean withLiar) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    rivals = random.nextBoolean();
    faultPercent = 5 + random.nextInt(40);
    liar = withLiar ? new SimLiar(random, referee) : null;
    for (int keeper = 0; keeper < Writer.KEEPERS; keeper++) {
      keepers.add(new SimKeeper(random, referee));
    }
    if (liar != null) {
      keepers.set(random.nextInt(Writer.KEEPERS), liar);
    }
    for (int keeper = 0; keeper < Writer.KEEPERS; keeper++) {
      for (int peer = 0; peer < Replica.PEERS; peer++) {
        SimKeeper to = keepers.get((keeper + peer + 1) % Writer.KEEPERS);
        int asPeer = 1 - peer;
        peerPipes.add(new Pipe(message -> to.fromPeer(asPeer, message)));
        keepers.get(keeper).toPeers.add(peerPipes.getLast());
      }
    }
    startNode();
  }

  /** Returns how many entries were saved while the faults lasted. */
  long run() {
    for (int step = 0; step < STEPS; step++) {
      if (random.nextInt(100) < faultPercent) {
        fault();
      }
      if (liar != null && step % MEND_STEPS == 0) {
        mend();
      }
      work(true);
    }
    long saved = referee.end().seq();
    demandProgress();
    if (liar == null) {
      referee.requireAllShown(); // A liar can show what it likes.
    }
    return saved;
  }

  /**
   * As {@link #run}, but faults last: a keeper is cut off from one peer or both, the node stalls,
   * and keepers crash meanwhile. Only then are pledges given, made idle and relied on.
   */
  void runWithLongOutages() {
    for (int outage = 0; outage < OUTAGES; outage++) {
      int away = random.nextInt(Writer.KEEPERS);
      int restarted = (away + 1 + random.nextInt(Replica.PEERS)) % Writer.KEEPERS;
      int other = Writer.KEEPERS - away - restarted;
      mend();
      workFor(100);
      peerPipes.get(Replica.PEERS * away).stalled = true;
      peerPipes.get(Replica.PEERS * away + 1).stalled = true;
      cutNodesFrom(away);
      workFor(50);
      cutNodesFrom(0, 1, 2);
      workFor(300);
      if (random.nextBoolean()) {
        cutNodesFrom(other);
        workFor(20);
        cutNodesFrom(0, 1, 2);
      }
      crash(restarted);
      workFor(30);
      peerPipes.forEach(pipe -> pipe.stalled |= random.nextBoolean());
      startNode();
      cutNodesFrom(random.nextBoolean() ? away : other);
      workFor(300);
    }
    demandProgress();
    referee.requireAllShown();
  }

  /** The power fails while one keeper is behind, and another stays dead. */
  void runUntilAPowerCut() {
    workFor(300);
    cutNodesFrom(random.nextInt(Writer.KEEPERS));
    workFor(30);
    nodes.forEach(node -> node.alive = false);
    for (int index = 0; index < Writer.KEEPERS; index++) {
      restart(index, false);
    }
    int dead = random.nextInt(Writer.KEEPERS);
    peerPipes.get(Replica.PEERS * dead).stalled = true;
    peerPipes.get(Replica.PEERS * dead + 1).stalled = true;
    if (random.nextBoolean()) {
      startNode();
      cutNodesFrom(dead);
    }
    for (int step = 0; step < STEPS; step++) {
      work(false);
    }
    Position last = referee.end();
    assertThat(keepers)
        .as("a keeper that runs defends the last save")
        .anyMatch(keeper -> !keeper.equals(keepers.get(dead)) && defends(keeper.replica, last));
    mend();
    demandProgress();
    referee.requireAllShown();
  }

  private static boolean defends(Replica replica, Position saved) {
    return !saved.isAfter(replica.committed())
        || replica.shown().stream().anyMatch(entry -> entry.position().equals(saved));
  }

  private void workFor(int mostSteps) {
    for (int step = random.nextInt(mostSteps); step > 0; step--) {
      work(true);
    }
  }

  private void cutNodesFrom(int... cut) {
    for (SimNode node : nodes) {
      for (int index = 0; index < Writer.KEEPERS && node.alive; index++) {
        node.reconnect(index);
      }
      for (int index : cut) {
        node.connections.get(index).up.stalled = true;
      }
    }
  }

  private void mend() {
    pipes().forEach(pipe -> pipe.stalled = false);
    for (SimNode node : nodes) {
      for (int index = 0; index < Writer.KEEPERS && node.alive; index++) {
        if (node.connections.get(index).broken) {
          node.reconnect(index);
        }
      }
    }
  }

  private void demandProgress() {
    peerPipes.forEach(pipe -> pipe.stalled = false);
    SimNode node = nodes.getLast();
    nodes.retainAll(List.of(node));
    for (int index = 0; index < Writer.KEEPERS && node.alive; index++) {
      node.reconnect(index);
    }
    long before = referee.end().seq();
    settle(before);
    if (liar != null && mayStall && !isSettledAfter(before)) {
      requireNamed(liar);
      liar.replace();
      restart(keepers.indexOf(liar), false);
      settle(before);
    }
    assertThat(isSettledAfter(before)).as("progress once the faults stop, with %s", liar).isTrue();
  }

  /** An honest keeper's status names the liar, and blames the other only for a pledge. */
  private void requireNamed(SimLiar guilty) {
    Set<SimKeeper> named = new HashSet<>();
    for (int index = 0; index < Writer.KEEPERS; index++) {
      for (Holdup holdup : keepers.get(index).replica.holdups()) {
        if (!keepers.get(index).equals(guilty)
            && holdup.reason() != Holdup.Reason.WAITS_FOR_THIRD) {
          named.add(keepers.get((index + holdup.peer() + 1) % Writer.KEEPERS));
        }
      }
    }
    assertThat(named).as("named for the stall").containsExactly(guilty);
  }

  private void settle(long before) {
    for (int step = 0; step < QUIET_STEPS && !isSettledAfter(before); step++) {
      if (!nodes.getLast().alive) {
        startNode();
      } else if (nodes.getLast().appended <= before) {
        nodes.getLast().append();
      }
      work(false);
    }
  }

  private boolean isSettledAfter(long before) {
    return referee.end().seq() > before
        && keepers.stream()
            .filter(keeper -> !keeper.equals(liar))
            .map(keeper -> keeper.replica)
            .allMatch(replica -> replica.counts() && replica.committed().equals(referee.end()));
  }

  private void work(boolean appending) {
    if (liar != null) {
      liar.lying |= keepers.stream().allMatch(keeper -> keeper.replica.counts());
    }
    for (Pipe pipe : pipes()) {
      pipe.deliver(random.nextInt(4));
    }
    for (SimKeeper keeper : keepers) {
      if (random.nextInt(8) == 0) {
        keeper.tick();
      }
      if (random.nextBoolean()) {
        keeper.sync();
      }
    }
    for (SimNode node : nodes) {
      if (node.alive && random.nextInt(6) == 0) {
        node.tick();
      }
      if (node.alive && appending && random.nextInt(6) == 0) {
        node.append();
      }
    }
  }

  private void fault() {
    int index = random.nextInt(Writer.KEEPERS);
    SimNode node = pick(nodes);
    int dice = random.nextInt(100);
    if (dice < 6) {
      crash(index);
    } else if (dice < 9) {
      startNode();
    } else if (dice < 10) {
      node.alive = false;
    } else if (dice < 25) {
      if (node.alive && (node.connections.get(index).broken || dice < 12)) {
        node.reconnect(index);
      }
    } else if (dice < 45) {
      pick(pipes()).stalled = true;
    } else {
      pick(pipes()).stalled = false;
      pick(pipes()).stalled = false;
    }
  }

  private void crash(int index) {
    SimKeeper keeper = keepers.get(index);
    mayStall |= liar != null && !keeper.equals(liar) && liar.canHoldUpAMerge();
    boolean othersWhole =
        keepers.stream().noneMatch(other -> other.damaged && !other.equals(keeper));
    restart(index, (liar == null || keeper.equals(liar)) && othersWhole && random.nextInt(3) > 0);
  }

  private void restart(int index, boolean loseDisk) {
    keepers.get(index).crash(loseDisk);
    nodes.forEach(node -> node.connections.get(index).broken = true);
    for (int peer = 0; peer < Replica.PEERS; peer++) {
      int other = (index + peer + 1) % Writer.KEEPERS;
      peerPipes.get(Replica.PEERS * index + peer).reset();
      peerPipes.get(Replica.PEERS * other + 1 - peer).reset();
    }
  }

  private void startNode() {
    if (!rivals) {
      nodes.forEach(node -> node.alive = false);
    }
    if (nodes.size() == 3) {
      nodes.removeFirst();
    }
    Position disk = nodes.isEmpty() || random.nextBoolean() ? Position.START : pick(nodes).disk;
    nodes.add(new SimNode(++started, keepers, referee, disk));
  }

  private List<Pipe> pipes() {
    List<Pipe> pipes = new ArrayList<>(peerPipes);
    for (SimNode node : nodes) {
      for (SimNode.Connection connection : node.connections) {
        pipes.add(connection.up);
        pipes.add(connection.down);
      }
    }
    return pipes;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
