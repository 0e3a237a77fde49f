package org.keelrow.ledger;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.keelrow.ledger.wire.Frames;
import org.keelrow.net.Connection;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.FrameHandler;
import org.keelrow.net.Greeting;

/** A replica's one port, for clients and other replicas alike: a {@link Session} for each. */
final class Port implements FrameHandler {
  /** These take under half of a thread. */
  private static final int HANDSHAKES_A_SECOND = 500;

  private final ReplicaLinks links;
  private final Admission admission;
  private final Followers followers;
  private final int threads;
  private final Function<Connection, Session> opener;
  private final Map<Connection, Session> sessions = new ConcurrentHashMap<>();

  Port(
      ReplicaLinks links,
      Admission admission,
      Followers followers,
      int threads,
      Function<Connection, Session> opener) {
    this.links = links;
    this.admission = admission;
    this.followers = followers;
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

  /** A session refuses what its peer is too old for. Release 0.8.0 can be any but a replica. */
  @Override
  public boolean talksTo(Connection connection) {
    Greeting theirs = connection.greeting();
    if (theirs.goesByEditions()) {
      return true;
    } else if (links.isReplica(connection.peer())) {
      return false;
    } else if (!theirs.equals(Greeting.OF_080)) {
      followers.onTooOld(connection);
    }
    return theirs.equals(Greeting.OF_080);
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
