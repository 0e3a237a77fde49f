package org.keelrow.sim;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.client.Appender;
import org.keelrow.keeper.client.Start;
import org.keelrow.keeper.client.Takeover;
import org.keelrow.keeper.quorum.Draft;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.quorum.Writer;
import org.keelrow.keeper.seal.Sealer;
import org.keelrow.keeper.wire.Source;
import org.keelrow.net.Endpoint;
import org.keelrow.protocol.store.Write;

/**
 * One life of a node's log: the production start, writer and sealer, and its connections to a
 * {@link Quorum}.
 */
final class NodeLog implements Start.Host {
  private static final int WINDOW_BYTES = 1 << 20;
  private static final long FIRST_MILLIS = 1_800_000_000_000L;

  /** It lasts for one life of its keeper. */
  private record Connection(int life, Pipe up, Pipe down) {}

  /** The node's records, which it reads from a keeper once it has fenced its earlier copies. */
  Disk cache = new Disk();

  private final World world;
  private final Host host;
  private final Quorum quorum;
  private final Dice dice;
  private final Writer writer;
  private final NodeDisk disk;
  private final Sealer sealer;
  private final Start start;
  private @Nullable Appender appender;
  private final Map<Endpoint, Connection> connections = new HashMap<>();
  private final NavigableMap<Long, Runnable> whenSaved = new TreeMap<>();
  private @Nullable Consumer<NodeLog> whenRestored;
  private boolean closed;

  NodeLog(World world, Host host, Quorum quorum, Consumer<NodeLog> whenRestored) {
    this.world = world;
    this.host = host;
    this.quorum = quorum;
    this.whenRestored = whenRestored;
    dice = world.dice.fork();
    disk = quorum.nodeDisk();
    sealer = new Sealer(Quorum.KEY, disk);
    start =
        new Start(
            this,
            this,
            Quorum.KEY,
            disk,
            Takeover.unasked(Quorum.KEY, disk),
            quorum.endpoints(),
            WINDOW_BYTES);
    writer = start.writer();
    world.clock.after(1, this::tick);
    world.clock.every(Quorum.TICK, this::tick);
  }

  /** A copy that has been fenced saves nothing, and is not told. */
  void save(List<Write> writes, Runnable saved) {
    if (writer.phase() == Writer.Phase.WRITING) {
      Sealer.Batch batch = sealer.seal(writes);
      Draft draft = writer.draft();
      writer.append(draft, requireNonNull(appender).sign(draft, List.of(batch)).writes());
      whenSaved.put(
          draft.position().seq(),
          () -> {
            cache.apply(writes);
            sealer.onStored(batch);
            saved.run();
          });
    }
  }

  void close() {
    closed = true;
    quorum.keepers.forEach(KeeperProcess::onNodeGone);
  }

  @Override
  public void use(List<Endpoint> keepers) {}

  @Override
  public Source connect(Endpoint keeper) {
    return quorum.keeper(keeper);
  }

  @Override
  public void inBackground(Endpoint keeper, Runnable refill) {
    quorum.keeper(keeper).refill(disk.end());
  }

  @Override
  public long millis() {
    return FIRST_MILLIS + world.clock.now();
  }

  @Override
  public int random(int bound) {
    return ++quorum.nodesStarted % bound;
  }

  private void dial(KeeperProcess keeper) {
    Connection connection = connections.get(keeper.endpoint);
    if (connection != null && connection.life != keeper.life) {
      connections.remove(keeper.endpoint);
      writer.onDisconnected(keeper.endpoint);
    } else if (connection == null && keeper.up) {
      connections.put(
          keeper.endpoint,
          new Connection(keeper.life, new Pipe(world.clock), new Pipe(world.clock)));
      writer.onConnected(keeper.endpoint);
    }
  }

  private boolean tick() {
    if (!closed) {
      quorum.keepers.forEach(this::dial);
      writer.tick();
      goOnStarting();
    }
    return !closed;
  }

  private void goOnStarting() {
    try {
      while (whenRestored != null && start.step()) {
        world.trace.log("node" + host.account, "has read up to", disk.end());
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException("nothing here waits", e);
    }
  }

  @Override
  public void send(Endpoint to, Message message) {
    Connection connection = requireNonNull(connections.get(to));
    if (message instanceof Message.Append append) {
      append.entries().forEach(quorum::onWritten);
    }
    KeeperProcess keeper = quorum.keeper(to);
    long stalled =
        keeper.equals(quorum.keepers.getFirst())
            ? host.receiptsStalledUntil
            : host.savesStalledUntil;
    connection.up.deliver(
        Math.max(world.clock.now(), stalled) + dice.between(1, host.saveTicks),
        () -> {
          if (keeper.life == connection.life) {
            keeper.fromNode(
                message,
                state ->
                    connection.down.deliver(
                        world.clock.now() + dice.between(1, 5),
                        () -> onState(to, connection, state)));
          }
        });
  }

  private void onState(Endpoint from, Connection connection, Message.State state) {
    if (closed || !connection.equals(connections.get(from))) {
      return;
    }
    writer.onState(from, state);
    if (writer.phase() != Writer.Phase.WRITING) {
      goOnStarting();
      return;
    }
    quorum.onSaved(writer.saved());
    if (whenRestored != null) {
      Consumer<NodeLog> serve = whenRestored;
      whenRestored = null;
      appender = start.finish();
      cache = disk.records;
      quorum.requireWhole(cache);
      serve.accept(this);
    }
    while (!closed && !whenSaved.isEmpty() && whenSaved.firstKey() <= writer.saved().seq()) {
      whenSaved.pollFirstEntry().getValue().run();
    }
  }
}
