package org.keelrow.ledger;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.keelrow.ledger.wire.Frames;
import org.keelrow.net.Connection;
import org.keelrow.net.FrameHandler;

/** A replica's one port, for clients and other replicas alike: a {@link Session} for each. */
final class Port implements FrameHandler {
  private final Function<Connection, Session> opener;
  private final Map<Connection, Session> sessions = new ConcurrentHashMap<>();

  Port(Function<Connection, Session> opener) {
    this.opener = opener;
  }

  @Override
  public void onOpen(Connection connection) {
    sessions.put(connection, opener.apply(connection));
  }

  @Override
  public void onFrame(Connection connection, byte[] frame) {
    Objects.requireNonNull(sessions.get(connection)).receive(frame);
  }

  @Override
  public void onWritable(Connection connection) {
    Session session = sessions.get(connection);
    if (session != null) {
      session.onWritable();
    }
  }

  @Override
  public void onClose(Connection connection) {
    Objects.requireNonNull(sessions.remove(connection)).close();
  }

  @Override
  public int maxFrameBytes() {
    return Frames.MAX_BYTES;
  }
}
