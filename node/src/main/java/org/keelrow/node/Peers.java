package org.keelrow.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Address;
import org.keelrow.net.Connection;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.FrameHandler;
import org.keelrow.net.Link;
import org.keelrow.net.Transport;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.message.Message;

/**
 * The connections that carry mail. Two nodes use one for both directions, because TCP's
 * acknowledgements then ride on the replies and are not packets of their own.
 */
final class Peers {
  /** A frame with no mail in it, by which the node that dialled says that it reads replies here. */
  private static final byte[] INVITATION = new Out().u8(Message.FORMAT).toBytes();

  /** The first byte of a frame that a node sends itself, where mail has its format. */
  private static final char PROBE = '?';

  private static final int PROBE_SECONDS = 3;

  private final Transport transport;
  private final boolean direct;
  private final FrameHandler inbound;
  private final Map<List<Endpoint>, Peer> peers = new HashMap<>();
  private final Multiset<Peer> users = HashMultiset.create();
  private final RecentMail recent = new RecentMail(System::nanoTime);
  private final Set<Connection> accepted = ConcurrentHashMap.newKeySet();
  private volatile boolean serving;
  private volatile byte @Nullable [] greeting;
  private final Map<Fingerprint, Connection> invited = new ConcurrentHashMap<>();

  /** The probes under way, by their random frames. */
  private final Map<Blob, CountDownLatch> probes = new ConcurrentHashMap<>();

  /**
   * @param direct false if all that the node sends must go through its proxy
   */
  Peers(Transport transport, boolean direct, FrameHandler inbound) {
    this.transport = transport;
    this.direct = direct;
    this.inbound = inbound;
  }

  /** A node with one address. */
  private final class Single implements Peer {
    private final Link link;

    /** If both have dialled, whether its connection is the one to keep using. */
    private final boolean leads;

    private volatile boolean moved;
    private volatile @Nullable Connection noted;

    private Single(Endpoint endpoint) {
      this.link = transport.connectOnDemand(endpoint, new Side(true));
      this.leads =
          Arrays.compare(endpoint.fingerprint().bytes(), transport.identity().fingerprint().bytes())
              < 0;
    }

    @Override
    public List<Endpoint> endpoints() {
      return List.of(link.endpoint());
    }

    @Override
    public void close() {
      link.close();
    }

    @Override
    public void hasMovedHere() {
      moved = true;
    }

    @Override
    public boolean send(byte[] frame) {
      Connection theirs = moved ? null : invited.get(link.endpoint().fingerprint());
      if (theirs != null && !theirs.equals(noted)) {
        noted = theirs;
        link.onDialledBy(theirs);
      }
      Connection own = link.connection();
      Connection open = theirs != null && (leads || own == null) ? theirs : own;
      return open == null ? link.send(frame) : Peer.sendIfRoom(open, frame);
    }
  }

  /** This node's identity. */
  Fingerprint self() {
    return transport.identity().fingerprint();
  }

  /** From now on it reads mail. Until then it only keeps the connections that others make. */
  void serve() {
    serving = true;
  }

  /** Tells all who dial that this is the copy which serves, unless they hear of a later epoch. */
  void announce(long epoch) {
    byte[] frame = PairedPeer.greeting(epoch);
    greeting = frame;
    accepted.forEach(connection -> connection.send(frame));
  }

  /** The node at one address or two, which is kept until each caller has {@link #release}d it. */
  synchronized Peer at(List<Endpoint> copies) {
    Peer peer =
        peers.computeIfAbsent(
            copies,
            _ ->
                copies.size() == 1
                    ? new Single(copies.getFirst())
                    : new PairedPeer(transport, copies, new Side(true), recent));
    users.add(peer);
    return peer;
  }

  synchronized void release(Peer peer) {
    if (users.remove(peer, 1) == 1) {
      peers.remove(peer.endpoints());
      peer.close();
    }
  }

  /**
   * Why a dial to an address does not reach this very process, or null if it does. Another copy of
   * the node has the same certificate, so only the arrival here of a random frame proves it. It may
   * block for seconds.
   */
  @Nullable String whyNotHere(Address address) throws InterruptedException {
    byte[] frame = (PROBE + UUID.randomUUID().toString()).getBytes(UTF_8);
    CountDownLatch arrived = new CountDownLatch(1);
    probes.put(new Blob(frame), arrived);
    FrameHandler prober =
        new FrameHandler() {
          @Override
          public void onOpen(Connection connection) {
            connection.send(frame);
          }

          @Override
          public void onFrame(Connection connection, byte[] ignored) {}
        };
    try (Link link = transport.probe(new Endpoint(address, self()), prober)) {
      if (arrived.await(PROBE_SECONDS, SECONDS)) {
        return null;
      }
      return link.connection() != null
          ? "another copy of this node answers there"
          : Objects.requireNonNullElse(link.failure(), "the dial or its look-up gets no answer");
    } finally {
      probes.remove(new Blob(frame));
    }
  }

  /** For the connections that other nodes dial. */
  FrameHandler listener() {
    return new Side(false);
  }

  private final class Side implements FrameHandler {
    private final boolean dialled;

    Side(boolean dialled) {
      this.dialled = dialled;
    }

    @Override
    public void onOpen(Connection connection) {
      if (direct && dialled) {
        connection.send(INVITATION);
      }
      if (!dialled) {
        accepted.add(connection);
        Optional.ofNullable(greeting).ifPresent(connection::send);
      }
    }

    @Override
    public void onFrame(Connection connection, byte[] frame) {
      if (isProbe(connection, frame)) {
        Optional.ofNullable(probes.get(new Blob(frame))).ifPresent(CountDownLatch::countDown);
      } else if (Arrays.equals(frame, INVITATION)) {
        if (direct) {
          invited.put(connection.peer(), connection);
        }
      } else if (serving && !PairedPeer.isGreeting(frame)) {
        recent.onHeard(connection.peer());
        inbound.onFrame(connection, frame);
      }
    }

    private boolean isProbe(Connection connection, byte[] frame) {
      return frame.length > 0 && frame[0] == PROBE && connection.peer().equals(self());
    }

    @Override
    public void onReadComplete(Connection connection) {
      inbound.onReadComplete(connection);
    }

    /** A node may have a thousand peers, and most are quiet at any time. */
    @Override
    public boolean mayRest(Fingerprint peer) {
      return true;
    }

    @Override
    public void onClose(Connection connection) {
      invited.remove(connection.peer(), connection);
      accepted.remove(connection);
      inbound.onClose(connection);
    }
  }
}
