package org.keelrow.keeper.quorum;

import java.util.ArrayList;
import java.util.List;
import org.keelrow.keeper.quorum.Writer.Phase;

/** One copy of a node: a {@link Writer} and its connections. */
final class SimNode {
  private static final int WINDOW_BYTES = 150;
  private static final int ID_BITS = 16;

  final Writer writer;
  final List<Connection> connections = new ArrayList<>();
  private final List<SimKeeper> keepers;
  private final SavedLog referee;
  boolean alive = true;
  long appended;

  SimNode(int id, List<SimKeeper> keepers, SavedLog referee) {
    this.keepers = keepers;
    this.referee = referee;
    this.writer =
        new Writer(this::send, floor -> ((floor >> ID_BITS) + 1) << ID_BITS | id, WINDOW_BYTES);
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
      appended = writer.append(new byte[8], toSpare());
    }
  }

  /** Each keeper and then nobody, for a few entries each. */
  private int toSpare() {
    return (int) (writer.next() / 3 % (Writer.KEEPERS + 1)) - 1;
  }

  private void send(int index, Message message) {
    if (message instanceof Message.Append append) {
      append.entries().forEach(referee::onWritten);
    }
    connections.get(index).up.send(message);
  }

  private void onState(int index, Message.State state) {
    if (alive) {
      writer.onState(index, state);
      if (writer.phase() == Phase.WRITING) {
        referee.onSaved(writer.saved());
      }
      alive = writer.phase() != Phase.FENCED;
    }
  }
}
