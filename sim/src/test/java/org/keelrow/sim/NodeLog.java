package org.keelrow.sim;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.client.Restore;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Writer;
import org.keelrow.keeper.seal.Sealer;
import org.keelrow.keeper.seal.StateDigest;
import org.keelrow.protocol.store.Write;

/**
 * One life of a node's log: the production writer, sealer and restore, and its connections to a
 * {@link Quorum}.
 */
final class NodeLog {
  private static final int WINDOW_BYTES = 1 << 20;
  private static final int START_BITS = 20;

  /** It lasts for one life of its keeper. */
  private record Connection(int life, Pipe up, Pipe down) {}

  /** The node's records, which it reads from a keeper once it has fenced its earlier copies. */
  Disk cache = new Disk();

  private final World world;
  private final Host host;
  private final Quorum quorum;
  private final Dice dice;
  private final Writer writer;
  private final NodeDisk disk = new NodeDisk();
  private final Restore restore = new Restore(Quorum.NODE, disk);
  private final Sealer sealer = new Sealer(Quorum.NODE, disk);
  private StateDigest digest = new StateDigest();
  private long origin;
  private final List<@Nullable Connection> connections = new ArrayList<>();
  private final NavigableMap<Long, Runnable> whenSaved = new TreeMap<>();
  private @Nullable Consumer<NodeLog> whenRestored;
  private boolean closed;

  NodeLog(World world, Host host, Quorum quorum, Consumer<NodeLog> whenRestored) {
    this.world = world;
    this.host = host;
    this.quorum = quorum;
    this.whenRestored = whenRestored;
    dice = world.dice.fork();
    int start = ++quorum.nodesStarted;
    // As in a node, the clock puts an epoch above one that a dead copy still has on its way.
    writer =
        new Writer(
            this::send,
            floor -> {
              long now = (Position.FIRST_SEALED_EPOCH >> START_BITS) + world.clock.now();
              return Quorum.NOTARY.promise(
                  Math.max((floor >> START_BITS) + 1, now) << START_BITS | start);
            },
            Quorum.PROOFS,
            WINDOW_BYTES,
            Position.START);
    quorum.keepers.forEach(_ -> connections.add(null));
    world.clock.after(1, this::tick);
    world.clock.every(Quorum.TICK, this::tick);
  }

  /** A copy that has been fenced saves nothing, and is not told. */
  void save(List<Write> writes, Runnable saved) {
    if (writer.phase() == Writer.Phase.WRITING) {
      Sealer.Batch batch = sealer.seal(writes);
      whenSaved.put(
          writer.append(
              Quorum.NOTARY.entry(writer, origin, batch.run(), digest.add(batch.change()))),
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

  private boolean tick() {
    for (int index = 0; index < Writer.KEEPERS && !closed; index++) {
      KeeperProcess keeper = quorum.keepers.get(index);
      Connection connection = connections.get(index);
      if (connection != null && connection.life != keeper.life) {
        connections.set(index, null);
        writer.onDisconnected(index);
      } else if (connection == null && keeper.up) {
        connections.set(
            index, new Connection(keeper.life, new Pipe(world.clock), new Pipe(world.clock)));
        writer.onConnected(index);
      }
    }
    if (!closed) {
      writer.tick();
      goOnStarting();
    }
    return !closed;
  }

  private void goOnStarting() {
    writer.nextSource().ifPresent(this::read);
    if (writer.mayAdopt()) {
      digest = restore.digest();
      origin = restore.originOr(writer.epoch());
      writer.adopt(Quorum.NOTARY.entry(writer, origin, new byte[0], digest));
    }
    for (int index = 0; index < Writer.KEEPERS; index++) {
      if (writer.needsRefill(index)) {
        quorum.keepers.get(index).refill(restore.reached());
      }
    }
  }

  private void read(int index) {
    try {
      restore.from(quorum.keepers.get(index), Objects.requireNonNull(writer.claimOf(index)));
    } catch (IOException e) {
      world.trace.log("node" + host.account, "cannot restore:", String.valueOf(e.getMessage()));
    } catch (InterruptedException e) {
      throw new IllegalStateException("nothing here waits", e);
    }
    writer.onRead(index, restore.reached());
  }

  private void send(int index, Message message) {
    Connection connection = connections.get(index);
    if (connection == null) {
      return;
    }
    if (message instanceof Message.Append append) {
      append.entries().forEach(quorum::onWritten);
    }
    KeeperProcess keeper = quorum.keepers.get(index);
    long stalled = index == 0 ? host.receiptsStalledUntil : host.savesStalledUntil;
    connection.up.deliver(
        Math.max(world.clock.now(), stalled) + dice.between(1, host.saveTicks),
        () -> {
          if (keeper.life == connection.life) {
            keeper.fromNode(
                message,
                state ->
                    connection.down.deliver(
                        world.clock.now() + dice.between(1, 5),
                        () -> onState(index, connection, state)));
          }
        });
  }

  private void onState(int index, Connection connection, Message.State state) {
    if (closed || !connection.equals(connections.get(index))) {
      return;
    }
    writer.onState(index, state);
    if (writer.phase() != Writer.Phase.WRITING) {
      goOnStarting();
      return;
    }
    quorum.onSaved(writer.saved());
    if (whenRestored != null) {
      Consumer<NodeLog> start = whenRestored;
      whenRestored = null;
      cache = disk.records;
      quorum.requireWhole(cache);
      start.accept(this);
    }
    while (!closed && !whenSaved.isEmpty() && whenSaved.firstKey() <= writer.saved().seq()) {
      whenSaved.pollFirstEntry().getValue().run();
    }
  }
}
