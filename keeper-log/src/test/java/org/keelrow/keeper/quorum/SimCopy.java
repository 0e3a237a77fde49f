package org.keelrow.keeper.quorum;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.client.LogFollower;
import org.keelrow.keeper.client.Takeover;
import org.keelrow.keeper.quorum.Message.Resign;
import org.keelrow.keeper.wire.Source;
import org.keelrow.net.Endpoint;

/** One process of a node with a standby. It follows the log, serves, and follows again. */
final class SimCopy implements LogFollower.Host {
  private static final int HEARTBEAT_TICKS = 4;

  /** It lasts for one life of its keeper, and one turn as the standby, at most. */
  private record Connection(KeeperProcess keeper, long number) {}

  final int machine;
  long blindUntil;
  UnaryOperator<Message.Entries> reads = UnaryOperator.identity();

  private final Simulation world;
  private final SimClock clock;
  private final SimCache cache;
  private final Backoff backoff = new Backoff();
  private final Map<Endpoint, Connection> connections = new HashMap<>();
  private LogFollower follower;
  private @Nullable SimNode node;
  private boolean alive = true;
  private boolean busy;
  private long pausedUntil;
  private long ticks;

  SimCopy(Simulation world, int machine, SimCache.Image disk) {
    this.world = world;
    this.clock = world.clock;
    this.machine = machine;
    this.cache = new SimCache(disk);
    this.follower = new LogFollower(this, CheapSignatures.KEY, cache, backoff, true, true);
    clock.everyTick(this::tick);
  }

  boolean serves() {
    return alive && node != null && node.serves();
  }

  boolean isReadyToTakeOver() {
    return alive && node == null && follower.keepsUp();
  }

  Position diskEnd() {
    return cache.end();
  }

  SimCache.Image crash() {
    world.trace(this, "is killed");
    alive = false;
    Optional.ofNullable(node).ifPresent(SimNode::crash);
    return cache.torn(clock);
  }

  /** What was on its way is read afterwards. Its pipes must be stalled for as long. */
  void pause(long millis) {
    pausedUntil = clock.now() + millis;
  }

  void resign() {
    SimNode serving = requireNonNull(node);
    Resign resign = new Resign(serving.writer.epoch());
    for (SimKeeper keeper : world.keepers) {
      if (keeper.process instanceof KeeperProcess to) {
        world.pipe(machine, keeper.index).send(() -> to.acceptor.onResign(resign));
      }
    }
    var _ = serving.crash();
    standBy();
  }

  @Override
  public boolean send(Endpoint keeper, Message message) {
    Connection connection = connections.get(keeper);
    int to = world.keeper(keeper).index;
    if (connection != null) {
      world
          .pipe(machine, to)
          .send(
              () ->
                  connection.keeper.fromStandby(
                      message,
                      reply ->
                          world.pipe(to, machine).send(() -> onReply(keeper, connection, reply))));
    }
    return connection != null;
  }

  @Override
  public Source connect(Endpoint keeper) {
    return new SimSource(world, machine, () -> alive, world.keeper(keeper));
  }

  @Override
  public long millis() {
    return clock.now();
  }

  @Override
  public String toString() {
    return "copy on " + machine + " with disk " + cache.end() + (node == null ? ", following" : "");
  }

  private boolean tick() {
    if (!alive || busy || clock.now() < pausedUntil) {
      return alive;
    }
    boolean seesLedger = clock.now() >= blindUntil;
    if (node == null) {
      world.wanted.forEach(this::dial);
      follower.tick(world.wanted, seesLedger, true);
      decide();
    } else if (!node.isAlive()) {
      backoff.onTakeover(clock.now());
      standBy();
    } else {
      node.writes = seesLedger;
      if (ticks++ % HEARTBEAT_TICKS == 0) {
        node.write();
      }
    }
    return true;
  }

  private void standBy() {
    node = null;
    follower = new LogFollower(this, CheapSignatures.KEY, cache, backoff, true, false);
  }

  private void dial(Endpoint endpoint) {
    SimKeeper keeper = world.keeper(endpoint);
    connections.values().removeIf(each -> !each.keeper.isAlive());
    if (!connections.containsKey(endpoint)
        && keeper.process != null
        && !world.pipe(keeper.index, machine).isStalled()) {
      connections.put(endpoint, new Connection(keeper.process, clock.random.nextLong()));
      follower.onReconnected(endpoint);
    }
  }

  private void onReply(Endpoint keeper, Connection connection, Message reply) {
    if (!alive || !connection.equals(connections.get(keeper))) {
      return;
    }
    if (busy || clock.now() < pausedUntil) {
      clock.after(Math.max(5, pausedUntil - clock.now()), () -> onReply(keeper, connection, reply));
      return;
    }
    Position before = cache.end();
    busy = true;
    try {
      follower.onMessage(keeper, reply instanceof Message.Entries next ? reads.apply(next) : reply);
    } catch (SimSource.Killed | InterruptedException e) {
      return;
    }
    busy = false;
    SavedLog.check(
        reply instanceof Message.Copy
            || cache.end().equals(before)
            || world.log.leadsTo(cache.end(), world.log.saved()),
        "a standby's disk took an entry that is not saved");
    decide();
  }

  private void decide() {
    if (follower.decide(() -> true) instanceof Takeover due) {
      world.trace(this, due.why());
      connections.clear();
      node = new SimNode(world, machine, cache, due);
    }
  }
}
