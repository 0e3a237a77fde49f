package org.keelrow.keeper.quorum;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.keelrow.keeper.quorum.Writer.Phase;

/** One copy of a node: a {@link Writer} and its connections. */
final class SimNode {
  private static final int WINDOW_BYTES = 150;
  private static final int ID_BITS = 16;
  private static final int LATE_TICKS = 20;

  final Writer writer;
  final List<Connection> connections = new ArrayList<>();
  private final List<SimKeeper> keepers;
  private final SavedLog referee;
  private int ticks;
  boolean alive = true;
  long appended;

  /** Where the log on its own disk ends. */
  Position disk;

  SimNode(int id, List<SimKeeper> keepers, SavedLog referee, Position disk) {
    this.disk = disk;
    this.keepers = keepers;
    this.referee = referee;
    this.writer =
        new Writer(
            this::send,
            floor -> referee.promise(((floor >> ID_BITS) + 1) << ID_BITS | id),
            referee,
            WINDOW_BYTES,
            disk);
    for (int index = 0; index < Writer.KEEPERS; index++) {
      connections.add(new Connection(index));
      writer.onConnected(index);
    }
  }

  /** When its keeper dies, what that keeper had sent may still arrive, and the node is not told. */
  final class Connection {
    final Pipe up;
    final Pipe down;
    boolean broken;

    Connection(int index) {
      down = new Pipe(message -> onState(index, (Message.State) message));
      up =
          new Pipe(
              message -> {
                if (!broken) {
                  keepers.get(index).fromNode(message, down::send);
                }
              });
    }
  }

  void reconnect(int index) {
    writer.onDisconnected(index);
    connections.set(index, new Connection(index));
    writer.onConnected(index);
  }

  void append() {
    if (writer.phase() == Phase.WRITING) {
      appended = writer.append(signed(writer.saved().seq()), toSpare());
    }
  }

  /** Also reads from a keeper that is ahead, and refills those that are behind. */
  void tick() {
    if (++ticks == LATE_TICKS) {
      writer.onLate();
    }
    writer.tick();
    writer.nextSource().ifPresent(this::read);
    adoptIfDue();
    for (int index = 0; index < Writer.KEEPERS; index++) {
      if (writer.needsRefill(index)) {
        send(index, new Message.Copy(disk, 0, true, new byte[0]));
      }
    }
  }

  private void read(int index) {
    Connection connection = connections.get(index);
    SimKeeper keeper = keepers.get(index);
    if (!connection.broken
        && !connection.down.stalled
        && keeper.shows(Objects.requireNonNull(writer.claimOf(index)))) {
      disk = keeper.replica.head();
    }
    writer.onRead(index, disk);
  }

  private void adoptIfDue() {
    if (writer.mayAdopt()) {
      writer.adopt(signed(0));
    }
  }

  private byte[] signed(long saved) {
    byte[] writes = new byte[8];
    referee.onWritten(new Entry(writer.head(), writer.epoch(), writes), saved);
    return writes;
  }

  /** Each keeper and then nobody, for a few entries each. */
  private int toSpare() {
    return (int) (writer.next() / 3 % (Writer.KEEPERS + 1)) - 1;
  }

  private void send(int index, Message message) {
    connections.get(index).up.send(message);
  }

  private void onState(int index, Message.State state) {
    if (alive) {
      writer.onState(index, state);
      adoptIfDue();
      if (writer.phase() == Phase.WRITING) {
        disk = writer.saved();
        referee.onSaved(writer.saved());
      }
      alive = writer.phase() != Phase.FENCED;
    }
  }
}
