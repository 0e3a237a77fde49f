package org.keelrow.node;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Connection;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.FrameHandler;
import org.keelrow.net.Link;

/**
 * A node with a standby. It is dialled at both addresses, and a copy greets all its callers with
 * its epoch when it begins to serve. Mail goes to the latest, which is first sent again whatever
 * the copy before it may not have saved. So a takeover costs no block, dial or time-out.
 */
final class PairedPeer implements Peer {
  /** The first byte of a greeting, where mail has its format. */
  private static final byte GREETING = '!';

  /** It dials a copy that is not connected, and shows a connection that has died in silence. */
  static final byte[] POKE = greeting(0);

  /** Takes back a greeting or an invitation, since the copy that sent it has lost its keepers. */
  static final byte[] DOUBT = greeting(-1);

  private static final long POKE_NANOS = Duration.ofMillis(250).toNanos();

  private final FrameHandler mail;
  private final RecentMail recent;
  private final List<Link> copies;

  /** To whichever copy has attached itself to the node's relays. */
  private final Link relayed;

  // Guarded by this.
  private @Nullable Connection serving;
  private long servingEpoch;
  private long pokedNanos = System.nanoTime() - POKE_NANOS;

  PairedPeer(Peers peers, List<Endpoint> endpoints, RecentMail recent) {
    this.mail = peers.dialler(this::isRelayed);
    this.recent = recent;
    this.copies = endpoints.stream().map(each -> peers.linkTo(each, new Handler(true))).toList();
    this.relayed = peers.relayedLinkTo(endpoints.getFirst(), this::isUnreached, new Handler(false));
  }

  static byte[] greeting(long epoch) {
    return ByteBuffer.allocate(1 + Long.BYTES).put(GREETING).putLong(epoch).array();
  }

  static boolean isGreeting(byte[] frame) {
    return frame.length == POKE.length && frame[0] == GREETING;
  }

  @Override
  public List<Endpoint> endpoints() {
    return copies.stream().map(Link::endpoint).toList();
  }

  @Override
  public boolean send(byte[] frame) {
    Connection to;
    boolean pokes;
    synchronized (this) {
      recent.add(this, copies.getFirst().endpoint().fingerprint(), frame);
      to = serving;
      pokes = System.nanoTime() - pokedNanos >= POKE_NANOS;
      pokedNanos = pokes ? System.nanoTime() : pokedNanos;
    }
    if (pokes) {
      copies.stream()
          .filter(copy -> to == null || !to.equals(copy.connection()))
          .forEach(copy -> copy.send(POKE));
      if (to == null) {
        relayed.send(POKE);
      }
    }
    return to == null || Peer.sendIfRoom(to, frame);
  }

  @Override
  public void close() {
    copies.forEach(Link::close);
    relayed.close();
  }

  private synchronized boolean isUnreached() {
    return serving == null;
  }

  private synchronized boolean isRelayed() {
    return serving != null && serving.isRelayed();
  }

  private synchronized void onGreeting(Connection from, long epoch) {
    if (epoch > servingEpoch || (epoch == servingEpoch && isRelayed())) {
      serving = from;
      servingEpoch = epoch;
      recent.inDoubt(this).forEach(frame -> Peer.sendIfRoom(from, frame));
    }
    // A copy greets only once, so a tunnel that is not in use must be made afresh when needed.
    if (relayed.connection() instanceof Connection tunnel && !tunnel.equals(serving)) {
      tunnel.close();
    }
  }

  private synchronized void onLost(Connection lost) {
    if (lost.equals(serving)) {
      serving = null;
      servingEpoch = 0;
    }
    if (serving == null && !recent.inDoubt(this).isEmpty()) {
      relayed.send(POKE);
    }
  }

  private final class Handler implements FrameHandler {
    private final boolean direct;

    Handler(boolean direct) {
      this.direct = direct;
    }

    @Override
    public boolean onDialFailed() {
      return direct && mail.onDialFailed();
    }

    @Override
    public void onOpen(Connection connection) {
      mail.onOpen(connection);
    }

    @Override
    public void onFrame(Connection connection, byte[] frame) {
      if (Arrays.equals(frame, DOUBT)) {
        onLost(connection);
      } else if (isGreeting(frame) && !Arrays.equals(frame, POKE)) {
        onGreeting(connection, ByteBuffer.wrap(frame).getLong(1));
      } else {
        mail.onFrame(connection, frame);
      }
    }

    @Override
    public void onReadComplete(Connection connection) {
      mail.onReadComplete(connection);
    }

    @Override
    public boolean mayRest(Fingerprint peer) {
      return mail.mayRest(peer);
    }

    @Override
    public void onClose(Connection connection) {
      onLost(connection);
      mail.onClose(connection);
    }
  }
}
