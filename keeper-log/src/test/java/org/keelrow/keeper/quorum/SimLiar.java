package org.keelrow.keeper.quorum;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Message.Append;
import org.keelrow.keeper.quorum.Message.Copy;
import org.keelrow.keeper.quorum.Message.Entries;
import org.keelrow.keeper.quorum.Message.Fence;
import org.keelrow.keeper.quorum.Message.Probe;
import org.keelrow.keeper.quorum.Message.Report;
import org.keelrow.keeper.quorum.Message.State;
import org.keelrow.keeper.quorum.Message.Summary;
import org.keelrow.keeper.seal.Seal;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.protocol.store.Write;

/** Rewrites what one keeper says. It knows every entry and epoch that the node ever signed. */
final class SimLiar {
  private enum Mood {
    HONEST,
    SILENT,
    /** It votes for everything, and admits to holding nothing. */
    HIDES,
    /** It offers any log that was signed, saved or not. */
    LEAKS,
    /** It claims entries and epochs that were never signed, and changes what it sends. */
    FORGES,
    /** It says that it has lost its files, and begins a new session with every word. */
    CHURNS
  }

  private static final List<Mood> MOODS =
      Stream.concat(
              Stream.of(Mood.values()), Stream.of(Mood.HIDES, Mood.HIDES, Mood.HIDES, Mood.LEAKS))
          .toList();

  /** Keepers may need its word to become current, just as they would wait for an absent one. */
  boolean relents;

  private final Simulation world;
  private final SimClock clock;
  final SimKeeper machine;
  private final Map<Long, Long> lastSentInEpoch = new HashMap<>();
  private long steadyUntil;
  private Mood mood = Mood.HONEST;
  private Position offered = Position.START;

  SimLiar(Simulation world, SimKeeper machine) {
    this.world = world;
    this.clock = world.clock;
    this.machine = machine;
    clock.everyTick(this::tick);
  }

  /** Leaves a record out of a copy, or a write out of an entry. */
  static Message tampered(Message truth) {
    return switch (truth) {
      case Copy copy -> new Copy(copy.position(), 0, true, withoutOne(copy.writes()));
      case Entries next ->
          new Entries(
              next.head(),
              next.committed(),
              next.entries().stream()
                  .map(real -> new Entry(real.previous(), real.epoch(), withoutOne(real.writes())))
                  .toList());
      default -> truth;
    };
  }

  void leakTheLastEntry() {
    mood = Mood.LEAKS;
    offered = world.log.positions.getLast();
    steadyUntil = clock.now() + 2000;
  }

  void hide() {
    mood = Mood.HIDES;
    steadyUntil = clock.now() + 4000;
  }

  @Nullable State toNode(Message asked, State truth) {
    long epoch = asked instanceof Fence fence ? fence.promise().epoch() : ((Append) asked).epoch();
    long matched = State.NO_MATCH;
    if (asked instanceof Append append) {
      long last =
          append.entries().isEmpty() ? append.adopted().seq() : append.entries().getLast().seq();
      matched = lastSentInEpoch.merge(epoch, Math.max(last, append.oldest() - 1), Math::max);
    }
    Promise agreed = Promise.unproven(epoch);
    return switch (mood) {
      case HONEST -> truth;
      case SILENT -> null;
      case HIDES, LEAKS ->
          new State(Long.MAX_VALUE, 1, Status.CURRENT, agreed, head(), matched, false);
      case FORGES ->
          new State(
              truth.stamp(),
              1,
              Status.CURRENT,
              clock.percent(30) ? forged(truth.promise()) : agreed,
              head(),
              matched + clock.between(-1, 1),
              false);
      case CHURNS ->
          new State(
              truth.stamp(), clock.random.nextLong(), Status.BLANK, agreed, head(), matched, true);
    };
  }

  @Nullable Summary toPeer(Probe probe, Summary truth) {
    if (mood == Mood.HONEST || mood == Mood.SILENT) {
      return mood == Mood.HONEST ? truth : null;
    }
    Promise promise =
        switch (mood) {
          case FORGES -> clock.percent(30) ? forged(truth.promise()) : truth.promise();
          case LEAKS -> clock.recentOf(world.log.promises);
          default -> Promise.NONE;
        };
    Status status = mood == Mood.CHURNS ? Status.BLANK : Status.CURRENT;
    return new Summary(probe.incarnation(), status, promise, head(), truth.members(), false);
  }

  /** It says that the node is gone, or else that all is well. */
  @Nullable Report toStandby(Report truth) {
    Promise promise = mood == Mood.FORGES ? forged(truth.promise()) : truth.promise();
    return switch (mood) {
      case HONEST -> truth;
      case SILENT -> null;
      case CHURNS -> new Report(truth.askedAt(), Status.CURRENT, promise, head(), 0, true, false);
      default -> new Report(truth.askedAt(), Status.CURRENT, promise, head(), 10_000, false, true);
    };
  }

  Message serve(List<Position> after, Message truth) {
    return switch (mood) {
      case HONEST -> truth;
      case FORGES -> tampered(truth);
      case LEAKS ->
          world.log.serve(
              clock.percent(30) ? List.of() : after, 0, offered, offered.seq(), offered);
      default -> Entries.NONE;
    };
  }

  private Position head() {
    return switch (mood) {
      case LEAKS -> offered;
      case FORGES -> new Position(Long.MAX_VALUE / 2, 1);
      default -> Position.START;
    };
  }

  private boolean tick() {
    if (!relents && clock.now() < steadyUntil) {
      return true;
    }
    if (relents || world.log.saved().equals(Position.START)) {
      mood = Mood.HONEST;
    } else if (clock.percent(4)) {
      mood = clock.oneOf(MOODS);
      world.trace(machine, mood);
    }
    if (clock.percent(25)) {
      offered = clock.recentOf(world.log.positions);
    }
    if (mood == Mood.CHURNS && machine.process instanceof KeeperProcess process) {
      process
          .acceptor
          .peers()
          .forEach(peer -> process.send(peer, new Probe(clock.random.nextLong())));
    }
    return true;
  }

  private static Promise forged(Promise real) {
    return new Promise(
        Math.max(real.epoch(), Position.FIRST_SEALED_EPOCH) + (1L << 50), real.proof());
  }

  private static byte[] withoutOne(byte[] run) {
    List<Write> writes = Writes.decode(run);
    if (writes.size() < 2) {
      return run;
    }
    writes.remove(Seal.isKey(writes.getFirst().key()) ? 1 : 0);
    return Writes.encode(writes);
  }
}
