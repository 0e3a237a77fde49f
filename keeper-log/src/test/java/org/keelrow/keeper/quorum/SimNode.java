package org.keelrow.keeper.quorum;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.client.Appender;
import org.keelrow.keeper.client.LastSave;
import org.keelrow.keeper.client.Start;
import org.keelrow.keeper.client.StartRefused;
import org.keelrow.keeper.client.Takeover;
import org.keelrow.keeper.client.Watermark;
import org.keelrow.keeper.quorum.Message.State;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.keeper.seal.Sealer;
import org.keelrow.keeper.wire.Source;
import org.keelrow.net.Endpoint;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/** One run of a node: the shipped start, restore and writer, on a simulated machine. */
final class SimNode implements Start.Host {
  private static final LogKey KEY = CheapSignatures.KEY;
  private static final int LATE_MILLIS = 5000;
  private static final int MOST_UNSAVED = 4;

  private record Unsaved(List<Write> writes, Sealer.Batch batch, Watermark after) {}

  /** It lasts for one life of its keeper at most. */
  private record Connection(KeeperProcess keeper, long number) {}

  final int machine;
  final SimCache cache;
  final Writer writer;

  /** Whether its last try to start was refused. */
  boolean refused;

  boolean writes = true;

  private final Simulation world;
  private final SimClock clock;
  private final Start start;
  private final Sealer sealer;
  private final long began;
  private final Map<Endpoint, Connection> connections = new HashMap<>();
  private final Set<Endpoint> refilling = new HashSet<>();
  private final Queue<Unsaved> unsaved = new ArrayDeque<>();
  private @Nullable Appender appender;
  private boolean alive = true;
  private boolean stepping;
  private boolean replacedAtRollCall;

  SimNode(Simulation world, int machine, SimCache cache, Takeover from) {
    this.world = world;
    this.clock = world.clock;
    this.machine = machine;
    began = clock.now();
    this.cache = cache;
    sealer = new Sealer(KEY, cache);
    start =
        new Start(
            this, this, KEY, cache, from, world.configFor(cache), clock.percent(50) ? 300 : 3000);
    writer = start.writer();
    world.trace(this, "starts");
    clock.after(0, this::tick);
    clock.everyTick(this::tick);
  }

  boolean isAlive() {
    return alive;
  }

  boolean serves() {
    return alive && appender != null;
  }

  /** Returns what is left on its disk. */
  SimCache.Image crash() {
    world.trace(this, "stops");
    alive = false;
    return cache.torn(clock);
  }

  SimCache.Image stopInGoodOrder() {
    if (serves()) {
      cache.sync();
      cache.noteLastSave(LastSave.closed(KEY.id(), cache.end()).encode());
      world.closedInGoodOrder = true;
    }
    return crash();
  }

  void disconnect(Endpoint keeper) {
    if (connections.remove(keeper) != null) {
      writer.onDisconnected(keeper);
    }
  }

  void write() {
    if (!alive || !writes || appender == null || unsaved.size() >= MOST_UNSAVED) {
      return;
    }
    byte[] value = clock.percent(15) ? null : new Out().count(clock.now()).toBytes();
    write(new Write(Records.prefix(clock.between(1, 3), Records.Kind.PARTY), value));
  }

  void write(Write record) {
    List<Write> writes = List.of(record);
    Sealer.Batch batch = sealer.seal(writes);
    Draft draft = writer.draft();
    if (writer.isChangeDue()) {
      world.onChange(this, draft.members());
    }
    Appender.Signed entry = requireNonNull(appender).sign(draft, List.of(batch));
    world.log.onWritten(new Entry(draft.previous(), draft.epoch(), entry.writes()));
    unsaved.add(new Unsaved(writes, batch, entry.after()));
    writer.append(draft, entry.writes());
  }

  @Override
  public void use(List<Endpoint> keepers) {
    connections.keySet().retainAll(keepers);
  }

  @Override
  public void send(Endpoint keeper, Message message) {
    Connection connection = requireNonNull(connections.get(keeper));
    world.log.onSent(message);
    int to = world.keeper(keeper).index;
    world
        .pipe(machine, to)
        .send(
            () -> {
              if (connection.keeper.isAlive()) {
                connection.keeper.fromNode(
                    message,
                    state ->
                        world.pipe(to, machine).send(() -> onState(keeper, connection, state)));
              }
            });
  }

  @Override
  public Source connect(Endpoint keeper) {
    return new SimSource(world, machine, this::isAlive, world.keeper(keeper));
  }

  @Override
  public void inBackground(Endpoint keeper, Runnable refill) {
    if (refilling.add(keeper)) {
      clock.after(1000, () -> refilling.remove(keeper));
      clock.after(
          clock.between(0, 50),
          () -> {
            if (alive && !serves()) {
              refill.run();
            }
          });
    }
  }

  /** Its machine's clock is wrong by up to a minute. */
  @Override
  public long millis() {
    return 1_700_000_100_000L + clock.now() + clock.between(-60_000, 60_000);
  }

  @Override
  public int random(int bound) {
    return ++world.epochsSigned % bound;
  }

  @Override
  public String toString() {
    return "node on "
        + machine
        + " "
        + writer.phase()
        + " "
        + writer.saved()
        + " with disk "
        + cache.end()
        + " of "
        + writer.keepers();
  }

  private boolean tick() {
    if (!alive || stopIfFenced()) {
      return false;
    }
    writer.want(world.configFor(cache));
    writer.keepers().forEach(this::dial);
    long epoch = writer.epoch();
    writer.tick();
    if (writer.epoch() > epoch && world.hasLiar() && lacksAnEntryFromBefore(epoch)) {
      world.epochsAfterLeaks++;
    }
    if (!serves()) {
      goOnStarting();
    } else if (writer.isChangeDue() || clock.percent(30)) {
      write();
    } else if (clock.percent(10)) {
      replacedAtRollCall = world.log.saved().epoch() > writer.epoch();
      writer.callRoll();
    }
    return alive;
  }

  private boolean lacksAnEntryFromBefore(long epoch) {
    return world.keepers.stream()
        .filter(each -> each.liar == null)
        .flatMap(each -> Stream.ofNullable(each.process))
        .map(process -> process.replica.head())
        .anyMatch(head -> head.epoch() < epoch && head.isAfter(cache.end()));
  }

  private void dial(Endpoint endpoint) {
    SimKeeper keeper = world.keeper(endpoint);
    Connection connection = connections.get(endpoint);
    boolean stalled = world.pipe(keeper.index, machine).isStalled();
    if (connection == null && keeper.process != null && !stalled) {
      connections.put(endpoint, new Connection(keeper.process, clock.random.nextLong()));
      writer.onConnected(endpoint);
    } else if (connection != null
        && (stalled ? world.noticesSilence && clock.percent(20) : !connection.keeper.isAlive())) {
      disconnect(endpoint);
    }
  }

  private void onState(Endpoint keeper, Connection connection, State state) {
    if (!alive || !connection.equals(connections.get(keeper))) {
      return;
    }
    if (clock.now() - began > LATE_MILLIS) {
      writer.onLate();
    }
    writer.onState(keeper, state);
    if (stopIfFenced()) {
      return;
    }
    if (writer.phase() == Writer.Phase.WRITING) {
      world.onSaved(writer.saved());
    }
    if (serves()) {
      SavedLog.check(
          !(replacedAtRollCall && writer.isRollCallAnswered()),
          "a copy that was replaced answered a query");
      confirm();
    } else {
      goOnStarting();
    }
  }

  private void confirm() {
    while (!unsaved.isEmpty() && !unsaved.element().after.position().isAfter(writer.saved())) {
      Unsaved entry = unsaved.remove();
      cache.apply(entry.writes, entry.after.encode());
      sealer.onStored(entry.batch);
      if (clock.percent(30)) {
        cache.noteLastSave(LastSave.running(KEY.id(), entry.after.position()).encode());
      }
    }
  }

  private boolean stopIfFenced() {
    if (writer.phase() != Writer.Phase.FENCED) {
      return false;
    }
    SavedLog.check(
        world.log.promises.stream().anyMatch(signed -> signed.epoch() > writer.epoch()),
        "no progress: a forged epoch fenced the node");
    var _ = crash();
    return true;
  }

  private void goOnStarting() {
    if (stepping) {
      return;
    }
    stepping = true;
    try {
      refused = false;
      while (alive && start.step()) {
        world.trace(this, "got further");
      }
      if (alive && writer.phase() == Writer.Phase.WRITING) {
        finish();
      }
    } catch (StartRefused e) {
      refused = true;
      SavedLog.check(
          world.mayRefuse() || world.recoversAFirstStart(cache, writer.adoption().verdict()),
          "no progress: a start was refused, since " + e.getMessage());
    } catch (SimSource.Killed | InterruptedException e) {
      world.trace(this, "died while it read");
    }
    stepping = false;
  }

  private void finish() {
    appender = start.finish();
    world.closedInGoodOrder = false;
    world.trace(this, "serves");
    List<Write> held =
        cache.now().records().entrySet().stream()
            .map(each -> KEY.cipher().seal(new Write(each.getKey(), each.getValue())))
            .toList();
    world.log.requireState(writer.saved(), held);
  }
}
