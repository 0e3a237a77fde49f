package org.keelrow.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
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
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Address;
import org.keelrow.net.Connection;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.FrameHandler;
import org.keelrow.net.Link;
import org.keelrow.net.RelayClient;
import org.keelrow.net.RelayServer;
import org.keelrow.net.Transport;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.message.Message;

/**
 * The connections that carry mail. Two nodes use one for both directions, because TCP's
 * acknowledgements then ride on the replies and are not packets of their own. Where neither can
 * dial the other, it runs through a relay, and every node is one for those who ask it to be.
 */
final class Peers {
  /** A frame with no mail in it, by which the node that dialled says that it reads replies here. */
  private static final byte[] INVITATION = new Out().u8(Message.FORMAT).toBytes();

  /** The first byte of a frame that a node sends itself, where mail has its format. */
  private static final char PROBE = '?';

  /** The first byte of a frame by which the node that dialled names its own address. */
  private static final char PLACE = '@';

  private static final int PROBE_SECONDS = 3;
  private static final int POKED = 8;
  private static final Duration ALONE_AFTER = Duration.ofSeconds(8);

  /** How long a direct dial has, before relays are tried as well. */
  private static final Duration HEAD_START = Duration.ofMillis(500);

  private final Transport transport;
  private final boolean direct;
  private final FrameHandler inbound;
  private final Map<List<Endpoint>, Peer> peers = new HashMap<>();
  private final Multiset<Peer> users = HashMultiset.create();
  private final RecentMail recent = new RecentMail(System::nanoTime);
  private final Set<Connection> accepted = ConcurrentHashMap.newKeySet();
  private final Set<Connection> dialled = ConcurrentHashMap.newKeySet();

  /** Held while this copy says where it stands, so that its last word on a connection is true. */
  private final Object telling = new Object();

  private boolean isInDoubt;
  private volatile boolean serving;
  private volatile @Nullable Address own;
  private byte @Nullable [] greeting;
  private final Map<Fingerprint, Connection> invited = new ConcurrentHashMap<>();

  private final Map<Fingerprint, Connection> tunnels = new ConcurrentHashMap<>();
  private final Map<Connection, Hash> places = new ConcurrentHashMap<>();
  private final Function<Fingerprint, List<Endpoint>> relaysOf;
  private final RelayClient relayClient;
  private final RelayServer relayServer = new RelayServer();
  private volatile Predicate<Fingerprint> admits = _ -> false;
  private volatile @Nullable Link loopback;
  private volatile Consumer<Fingerprint> onHeard = _ -> {};

  /** The probes under way, by their random frames. */
  private final Map<Blob, CountDownLatch> probes = new ConcurrentHashMap<>();

  /**
   * @param direct false if all that the node sends must go through its proxy
   */
  Peers(
      Transport transport,
      boolean direct,
      Function<Fingerprint, List<Endpoint>> relaysOf,
      FrameHandler inbound) {
    this.transport = transport;
    this.direct = direct;
    this.relaysOf = relaysOf;
    this.inbound = inbound;
    this.relayClient = new RelayClient(transport, caller -> admits.test(caller), new Side(null));
  }

  /** Lets these nodes in, at its port and through relays. Returns where it listens. */
  Endpoint listen(Address address, Predicate<Fingerprint> listed) {
    admits = listed;
    Endpoint bound = transport.listen(address, listed, new Side(null)).endpoint();
    loopback = direct ? linkTo(bound, dialler(() -> false)) : null;
    return bound;
  }

  /** Gives a listener the sender of each frame of mail. */
  void tellOfMail(Consumer<Fingerprint> listener) {
    onHeard = listener;
  }

  void attachToRelays(long epoch) {
    relayClient.attach(relaysOf.apply(self()), epoch);
  }

  /** How many relays it is attached to. */
  int relays() {
    return relayClient.attachments();
  }

  /** What it does as a relay. */
  RelayServer.Load relaying() {
    return relayServer.load();
  }

  /** Runs a short task now and then every second, until the node closes. */
  void everySecond(Runnable task) {
    var _ = transport.scheduler().scheduleWithFixedDelay(task, 0, 1, SECONDS);
  }

  Link linkTo(Endpoint node, FrameHandler handler) {
    return transport.connectOnDemand(node, handler);
  }

  Link relayedLinkTo(Endpoint node, BooleanSupplier isNeeded, FrameHandler handler) {
    return relayClient.connectOnDemand(
        node,
        node.address().canBeDialled() ? HEAD_START : Duration.ZERO,
        () -> serving && isNeeded.getAsBoolean() ? relaysOf.apply(node.fingerprint()) : List.of(),
        handler);
  }

  /** The direct connection on which a node has said that it reads replies. */
  @Nullable Connection dialledBy(Fingerprint node) {
    return invited.get(node);
  }

  /** The latest that a node has made through a relay. */
  @Nullable Connection calledBy(Fingerprint node) {
    return tunnels.get(node);
  }

  /** Whether the copy that made a connection has said that this address is its own. */
  boolean isFrom(Connection theirs, Address listed) {
    return Hash.of(placeFrame(listed)).equals(places.get(theirs));
  }

  /** Lets those that it dials tell it from a copy that it has left behind at another address. */
  void nameOwn(Address address) {
    own = address;
    dialled.forEach(this::namePlace);
  }

  private void namePlace(Connection callee) {
    if (own instanceof Address address) {
      callee.send(placeFrame(address));
    }
  }

  private static byte[] placeFrame(Address address) {
    return (PLACE + address.toString()).getBytes(UTF_8);
  }

  /** For mail among its own parties, if they are listed with no address to dial. */
  @Nullable Link loopback() {
    return loopback;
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
    synchronized (telling) {
      greeting = PairedPeer.greeting(epoch);
      accepted.forEach(this::greet);
    }
  }

  /** Says whether this copy may have been replaced unawares. Others then look for a later one. */
  void doubt(boolean mayBeReplaced) {
    synchronized (telling) {
      if (isInDoubt != mayBeReplaced) {
        isInDoubt = mayBeReplaced;
        accepted.forEach(this::greet);
        dialled.forEach(this::invite);
      }
    }
  }

  /** Whether it hears no other node. Quiet ones answer only if asked, so this pokes a few. */
  boolean isAlone() {
    List<Connection> others =
        Stream.concat(accepted.stream(), dialled.stream())
            .filter(connection -> !connection.peer().equals(self()))
            .toList();
    others.stream().limit(POKED).forEach(connection -> connection.send(PairedPeer.POKE));
    return relays() == 0 && others.stream().noneMatch(each -> each.wasHeard(ALONE_AFTER));
  }

  private void greet(Connection caller) {
    synchronized (telling) {
      if (greeting != null) {
        caller.send(isInDoubt ? PairedPeer.DOUBT : greeting);
      }
    }
  }

  private void invite(Connection callee) {
    synchronized (telling) {
      if (direct && !callee.isRelayed()) {
        callee.send(isInDoubt ? PairedPeer.DOUBT : INVITATION);
      }
    }
  }

  /** The node at one address or two, which is kept until each caller has {@link #release}d it. */
  synchronized Peer at(List<Endpoint> copies) {
    Peer peer =
        peers.computeIfAbsent(
            copies,
            _ ->
                copies.size() == 1
                    ? new SinglePeer(this, copies.getFirst())
                    : new PairedPeer(this, copies, recent));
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

  /** For a connection that this node dials. A failure is not reported while it is excused. */
  FrameHandler dialler(BooleanSupplier isExcused) {
    return new Side(isExcused);
  }

  private final class Side implements FrameHandler {
    /** Null for the connections that others make. */
    private final @Nullable BooleanSupplier isExcused;

    Side(@Nullable BooleanSupplier isExcused) {
      this.isExcused = isExcused;
    }

    @Override
    public boolean onDialFailed() {
      return isExcused == null || !isExcused.getAsBoolean();
    }

    @Override
    public void onOpen(Connection connection) {
      if (isExcused != null) {
        dialled.add(connection);
        namePlace(connection);
        invite(connection);
        return;
      }
      if (connection.isRelayed()) {
        tunnels.put(connection.peer(), connection);
      }
      accepted.add(connection);
      greet(connection);
    }

    @Override
    public void onFrame(Connection connection, byte[] frame) {
      if (isProbe(connection, frame)) {
        Optional.ofNullable(probes.get(new Blob(frame))).ifPresent(CountDownLatch::countDown);
      } else if (RelayServer.takes(frame) && !connection.isRelayed()) {
        relayServer.onFrame(connection, frame);
      } else if (frame.length > 0 && frame[0] == PLACE) {
        places.put(connection, Hash.of(frame));
      } else if (Arrays.equals(frame, INVITATION)) {
        if (direct && !connection.isRelayed()) {
          invited.put(connection.peer(), connection);
        }
      } else if (Arrays.equals(frame, PairedPeer.DOUBT)) {
        invited.remove(connection.peer(), connection);
      } else if (serving && !PairedPeer.isGreeting(frame)) {
        recent.onHeard(connection.peer());
        onHeard.accept(connection.peer());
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
      tunnels.remove(connection.peer(), connection);
      accepted.remove(connection);
      dialled.remove(connection);
      places.remove(connection);
      relayServer.onClose(connection);
      inbound.onClose(connection);
    }
  }
}
