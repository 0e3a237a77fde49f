package org.keelrow.ledger;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.share.Places;
import org.keelrow.net.Connection;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Problem;

/** Decides which clients a replica holds, when there are more than it has room for. */
final class Admission {
  /**
   * A connection that follows nothing and has been quiet for so long is dialled again if needed.
   */
  private static final Duration IDLE = Duration.ofSeconds(2);

  private static final Duration WARNS_FOR = Duration.ofMinutes(1);

  /** A new leader sends its followers away no faster than the others can greet them. */
  private static final Duration BETWEEN_MOVES = Duration.ofMillis(10);

  private final Predicate<Fingerprint> isMember;
  private final int mostStreams;
  private final Places<Connection> connections;
  private final Places<Connection> streams;

  // Guarded by this.
  private final SequencedMap<Connection, Long> quietSince = new LinkedHashMap<>();
  private long movesPaidUntil = System.nanoTime();

  private volatile long refusedNanos = System.nanoTime() - WARNS_FOR.toNanos();

  /** A sixteenth of the capacity is left for handshakes, and another for calls. */
  Admission(int capacity, Predicate<Fingerprint> isMember) {
    this.isMember = isMember;
    this.mostStreams = capacity - capacity / 8;
    this.connections = new Places<>(capacity - capacity / 16, Connection::close);
    this.streams = new Places<>(mostStreams, Connection::close);
  }

  synchronized boolean admit(Connection connection) {
    Map.Entry<Connection, Long> quietest = quietSince.firstEntry();
    if (connections.isFull()
        && quietest != null
        && System.nanoTime() - quietest.getValue() > IDLE.toNanos()) {
      release(quietest.getKey());
      quietest.getKey().close();
    }
    if (!take(connections, connection)) {
      return false;
    }
    connection.keep();
    onQuiet(connection);
    return true;
  }

  boolean hasRoomToSpare(int listedNodes) {
    return listedNodes <= mostStreams / 8;
  }

  boolean admitStream(Connection connection) {
    return take(streams, connection);
  }

  private boolean take(Places<Connection> places, Connection connection) {
    boolean taken =
        places.take(
            connection,
            connection.host(),
            isMember.test(connection.peer()) ? connection.peer() : null);
    if (!taken) {
      refusedNanos = System.nanoTime();
    }
    return taken;
  }

  synchronized void onBusy(Connection connection) {
    quietSince.remove(connection);
  }

  synchronized void onQuiet(Connection connection) {
    if (connection.isOpen()) {
      quietSince.putLast(connection, System.nanoTime());
    }
  }

  synchronized void release(Connection connection) {
    quietSince.remove(connection);
    connections.release(connection);
    streams.release(connection);
  }

  /** Up to a second's worth may move at once. */
  synchronized boolean mayMoveOne() {
    long now = System.nanoTime();
    long ahead = Math.max(0, movesPaidUntil - now);
    if (ahead >= Duration.ofSeconds(1).toNanos()) {
      return false;
    }
    movesPaidUntil = now + ahead + BETWEEN_MOVES.toNanos();
    return true;
  }

  @Nullable Problem problem() {
    return System.nanoTime() - refusedNanos >= WARNS_FOR.toNanos()
        ? null
        : Problem.warning(
            "clients_refused",
            "has turned clients away, since it has room for only %d followers. Raise its heap or its limit of open files"
                .formatted(mostStreams));
  }
}
