package org.keelrow.ledger;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.keelrow.ledger.wire.Frames;
import org.keelrow.net.Connection;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.FrameHandler;

/** A replica's one port, for clients and other replicas alike: a {@link Session} for each. */
final class Port implements FrameHandler {
  private final ReplicaLinks links;
  private final Function<Connection, Session> opener;
  private final Map<Connection, Session> sessions = new ConcurrentHashMap<>();

  Port(ReplicaLinks links, Function<Connection, Session> opener) {
    this.links = links;
    this.opener = opener;
  }

  void tellSeats() {
    sessions.forEach((connection, session) -> connection.execute(session::tellSeats));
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
  public boolean isTrusted(Fingerprint peer) {
    return links.isReplica(peer);
  }

  @Override
  public boolean mayRest(Fingerprint peer) {
    return !links.isReplica(peer);
  }

  @Override
  public int maxFrameBytes(Fingerprint peer) {
    // A client's request that is a little too long is still read, so that it can be told why.
    return links.isReplica(peer) ? Frames.MAX_BYTES : 2 * Frames.MAX_CLIENT_BYTES;
  }
}
