package org.keelrow.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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

  /** Mail behind more than this would be sent again before it was read. */
  private static final int MOST_QUEUED_BYTES = 16 << 20;

  /** The first byte of a frame that a node sends itself, where mail has its format. */
  private static final char PROBE = '?';

  private static final int PROBE_SECONDS = 3;

  private final Transport transport;
  private final boolean direct;
  private final FrameHandler inbound;
  private final Map<Endpoint, Peer> peers = new HashMap<>();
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

  /** Another node, or this one. */
  final class Peer {
    private final Link link;

    /** If both have dialled, whether its connection is the one to keep using. */
    private final boolean leads;

    private int users;
    private volatile boolean moved;
    private volatile @Nullable Connection noted;

    private Peer(Endpoint endpoint) {
      this.link = transport.connectOnDemand(endpoint, new Side(true));
      this.leads =
          Arrays.compare(endpoint.fingerprint().bytes(), transport.identity().fingerprint().bytes())
              < 0;
    }

    /** Its old copy may still run and dial, so from now on mail goes only to its address. */
    void hasMovedHere() {
      moved = true;
    }

    /** Returns false if the frame was dropped at once. */
    boolean send(byte[] frame) {
      Connection theirs = moved ? null : invited.get(link.endpoint().fingerprint());
      if (theirs != null && !theirs.equals(noted)) {
        noted = theirs;
        link.onDialledBy(theirs);
      }
      Connection own = link.connection();
      Connection open = theirs != null && (leads || own == null) ? theirs : own;
      return open == null
          ? link.send(frame)
          : open.queuedBytes() < MOST_QUEUED_BYTES && open.send(frame);
    }
  }

  /** This node's identity. */
  Fingerprint self() {
    return transport.identity().fingerprint();
  }

  /** The peer at an endpoint, which is kept until each caller has {@link #release}d it. */
  synchronized Peer at(Endpoint endpoint) {
    Peer peer = peers.computeIfAbsent(endpoint, Peer::new);
    peer.users++;
    return peer;
  }

  synchronized void release(Peer peer) {
    if (--peer.users == 0) {
      peers.remove(peer.link.endpoint());
      peer.link.close();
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
    }

    @Override
    public void onFrame(Connection connection, byte[] frame) {
      if (isProbe(connection, frame)) {
        Optional.ofNullable(probes.get(new Blob(frame))).ifPresent(CountDownLatch::countDown);
      } else if (!Arrays.equals(frame, INVITATION)) {
        inbound.onFrame(connection, frame);
      } else if (direct) {
        invited.put(connection.peer(), connection);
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
      inbound.onClose(connection);
    }
  }
}
