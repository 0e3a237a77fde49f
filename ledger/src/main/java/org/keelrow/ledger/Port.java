package org.keelrow.ledger;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.keelrow.ledger.wire.Frames;
import org.keelrow.net.Connection;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.FrameHandler;

/** A replica's one port, for clients and other replicas alike: a {@link Session} for each. */
final class Port implements FrameHandler {
  /** These take under half of a thread. */
  private static final int HANDSHAKES_A_SECOND = 500;

  private final ReplicaLinks links;
  private final Admission admission;
  private final UpgradeHold hold;
  private final int threads;
  private final Function<Connection, Session> opener;
  private final Map<Connection, Session> sessions = new ConcurrentHashMap<>();

  Port(
      ReplicaLinks links,
      Admission admission,
      UpgradeHold hold,
      int threads,
      Function<Connection, Session> opener) {
    this.links = links;
    this.admission = admission;
    this.hold = hold;
    this.threads = threads;
    this.opener = opener;
  }

  void tellSeats() {
    sessions.forEach((connection, session) -> connection.execute(session::tellSeats));
  }

  @Override
  public void onOpen(Connection connection) {
    if (links.isReplica(connection.peer())
        || links.isOperator(connection.peer())
        || admission.admit(connection)) {
      sessions.put(connection, opener.apply(connection));
    } else {
      connection.close();
    }
  }

  @Override
  public void onFrame(Connection connection, byte[] frame) {
    Session session = sessions.get(connection);
    if (session != null) {
      session.receive(frame);
    }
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
    admission.release(connection);
    Session session = sessions.remove(connection);
    if (session != null) {
      session.close();
    }
  }

  @Override
  public void onOtherRelease(String host) {
    hold.onOtherRelease(host);
  }

  @Override
  public int handshakesPerSecond() {
    return threads * HANDSHAKES_A_SECOND;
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
