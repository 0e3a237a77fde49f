package org.keelrow.net;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * A process's use of relays. It stays attached to a few, so that it can be called though nobody can
 * dial it, and it calls others through theirs. Any thread may call its public methods.
 */
public final class RelayClient {
  /** How many relays it stays attached to. */
  public static final int ATTACHMENTS = 3;

  /** Often enough that no router takes the connection for idle, and that its loss soon shows. */
  private static final Duration ATTACH_EVERY = Duration.ofSeconds(4);

  /** The most that it dials at once, while those before them in its list fail. */
  private static final int WIDEST_SEARCH = 16;

  /** A call goes through so many relays that answer, before it is given up. */
  private static final int ASKED = 8;

  /** Of relays that could not be dialled, so many are tried again by each call or attachment. */
  static final int RETRIED = 8;

  private static final Duration FORGOTTEN_AFTER = Duration.ofMinutes(1);
  private static final int TUNNELS_A_RELAY = 4096;

  /**
   * So many calls at once may go to peers that have an address. Those are mostly slow or down, and
   * all nodes would otherwise call all of them through the same few relays.
   */
  private static final int FALLBACK_CALLS = 2;

  private final Transport transport;
  private final EventLoop loop;
  private final Predicate<Fingerprint> admitsCaller;
  private final FrameHandler callers;
  private final CallSlots fallbacks;
  private volatile int attachments;

  // Used on the loop only.
  private final Map<Endpoint, Carrier> carriers = new HashMap<>();
  private long lastNumber;
  private long uses;

  /** The last two are for those who call it, as in {@link Transport#listen}. */
  public RelayClient(Transport transport, Predicate<Fingerprint> admits, FrameHandler callers) {
    this.transport = transport;
    this.loop = transport.nextLoop();
    this.admitsCaller = admits;
    this.callers = callers;
    this.fallbacks = new CallSlots(FALLBACK_CALLS, call -> Transport.execute(loop, call));
  }

  /**
   * Stays attached to the first few of these relays that answer. Call it about once a second.
   *
   * @param epoch of two processes with one identity, the one with the higher gets the calls
   */
  public void attach(List<Endpoint> relays, long epoch) {
    Transport.execute(loop, () -> attachNow(relays, epoch));
  }

  /** How many relays it was attached to at the last {@link #attach}. */
  public int attachments() {
    return attachments;
  }

  /**
   * A link that calls a peer through relays when it has a frame to send.
   *
   * @param headStart how long it first waits, in which a direct dial may make it needless
   * @param relays those to try in turn, or none if there is no need now
   */
  public Link connectOnDemand(
      Endpoint peer, Duration headStart, Supplier<List<Endpoint>> relays, FrameHandler handler) {
    CallSlots slots = peer.address().canBeDialled() ? fallbacks : null;
    var dialler = new RelayDialler(this, loop, headStart, slots, relays);
    return new Link(transport, loop, peer, handler, Link.Kind.ON_DEMAND).through(dialler);
  }

  /** On the loop. The channel closes if the relay cannot be dialled, or lacks the callee. */
  Channel call(
      Endpoint relay, Fingerprint callee, Predicate<Fingerprint> admits, FrameHandler handler) {
    Carrier carrier = carrier(relay);
    carrier.send(RelayFrame.call(++lastNumber, callee));
    return carrier.open(lastNumber, admits, handler);
  }

  /** On the loop. The start of a list, up to where enough of its relays are known to answer. */
  List<Endpoint> worthAsking(List<Endpoint> relays) {
    int end = 0;
    for (int answering = 0; answering < ASKED && end < relays.size(); end++) {
      if (carriers.get(relays.get(end)) instanceof Carrier known
          && known.link.connection() != null) {
        answering++;
      }
    }
    return relays.subList(0, end);
  }

  /** On the loop. Those whose last dial failed, with the longest untried first. */
  List<Endpoint> failedAmong(List<Endpoint> relays) {
    return relays.stream()
        .filter(this::hasFailed)
        .sorted(Comparator.comparingLong(relay -> carrier(relay).lastUse))
        .toList();
  }

  boolean hasFailed(Endpoint relay) {
    return carriers.get(relay) instanceof Carrier known && known.link.failure() != null;
  }

  private void attachNow(List<Endpoint> relays, long epoch) {
    Set<Fingerprint> hopeful = new HashSet<>();
    Set<Fingerprint> connected = new HashSet<>();
    List<Endpoint> failed = new ArrayList<>();
    for (Endpoint relay : relays) {
      if (connected.size() == ATTACHMENTS
          || hopeful.size() == Math.clamp(failed.size(), ATTACHMENTS, WIDEST_SEARCH)) {
        break;
      }
      Carrier carrier = carrier(relay);
      if (hasFailed(relay)) {
        failed.add(relay);
        continue;
      }
      carrier.attach(epoch);
      hopeful.add(relay.fingerprint());
      if (carrier.link.connection() != null) {
        connected.add(relay.fingerprint());
      }
    }
    failedAmong(failed).stream().limit(RETRIED).forEach(relay -> carrier(relay).attach(epoch));
    attachments = connected.size();
    carriers.values().removeIf(Carrier::closeIfForgotten);
  }

  private Carrier carrier(Endpoint relay) {
    Carrier carrier = carriers.computeIfAbsent(relay, Carrier::new);
    carrier.wantedNanos = System.nanoTime();
    return carrier;
  }

  /** The connection with one relay, which carries no mail of its own and so is never paused. */
  private final class Carrier implements FrameHandler {
    final Link link;
    long wantedNanos;
    long lastUse;

    private final Map<Long, Tunnel> tunnels = new HashMap<>();
    private long attachAtNanos = System.nanoTime();

    Carrier(Endpoint relay) {
      link = new Link(transport, loop, relay, this, Link.Kind.ON_DEMAND);
    }

    void attach(long epoch) {
      if (System.nanoTime() - attachAtNanos >= 0) {
        attachAtNanos = System.nanoTime() + ATTACH_EVERY.toNanos();
        send(RelayFrame.ATTACH.of(epoch, 0));
      }
    }

    void send(byte[] frame) {
      lastUse = ++uses;
      link.send(frame);
    }

    Channel open(long number, Predicate<Fingerprint> admits, FrameHandler handler) {
      Tunnel tunnel = new Tunnel(link, number);
      tunnels.put(number, tunnel);
      tunnel.closeFuture().addListener(_ -> tunnels.remove(number));
      transport.secure(tunnel, number > 0, admits, handler);
      var _ = loop.register(tunnel);
      return tunnel;
    }

    boolean closeIfForgotten() {
      boolean forgotten =
          link.connection() == null && System.nanoTime() - wantedNanos > FORGOTTEN_AFTER.toNanos();
      if (forgotten) {
        link.close();
      }
      return forgotten;
    }

    @Override
    public void onFrame(Connection connection, byte[] frame) {
      if (!RelayFrame.is(frame)) {
        return; // A relay's port serves others too, and may greet all who dial it.
      }
      long number = RelayFrame.number(frame);
      if (tunnels.get(number) instanceof Tunnel tunnel) {
        tunnel.onFrame(frame);
      } else if (RelayFrame.kind(frame) == RelayFrame.CALL) {
        if (number < 0 && tunnels.size() < TUNNELS_A_RELAY) {
          open(number, admitsCaller, callers);
        } else {
          connection.send(RelayFrame.CLOSE.of(number, 0));
        }
      }
    }

    @Override
    public void onClose(Connection connection) {
      onLost();
    }

    @Override
    public boolean onDialFailed() {
      onLost();
      return false;
    }

    private void onLost() {
      attachAtNanos = System.nanoTime();
      List.copyOf(tunnels.values()).forEach(tunnel -> tunnel.fail("its relay does not answer"));
    }

    @Override
    public boolean mayRest(Fingerprint peer) {
      return true;
    }

    @Override
    public int maxFrameBytes(Fingerprint peer) {
      return RelayFrame.WINDOW_BYTES;
    }
  }
}
