package org.keelrow.keeper.client;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.quorum.Message.OverQuota;
import org.keelrow.keeper.quorum.Message.Room;
import org.keelrow.keeper.quorum.Message.StandbySeen;
import org.keelrow.keeper.quorum.Message.State;
import org.keelrow.keeper.quorum.Writer;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.keeper.wire.Packet;
import org.keelrow.net.Connection;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.FrameHandler;
import org.keelrow.net.Link;
import org.keelrow.net.Transport;
import org.keelrow.net.Warnings;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's standing connections to its keepers, and what they say of its quota. */
final class KeeperLinks {
  private static final Logger LOG = LoggerFactory.getLogger(KeeperLinks.class);
  private static final Warnings WARNINGS = new Warnings(LOG);

  /** A keeper repeats its notice every second or two. */
  private static final long NOTICE_NANOS = 4_000_000_000L;

  private final Object lock;
  private final Transport transport;
  private final LogKey key;
  private final Writer writer;
  private final BiConsumer<Endpoint, State> onState;
  private final Map<Endpoint, KeeperLink> links = new HashMap<>();
  private @Nullable Message lastSent;
  private byte[] lastFrame = {};

  /**
   * @param lock is held for every call of this class, and by it
   */
  KeeperLinks(
      Object lock,
      Transport transport,
      LogKey key,
      Writer writer,
      BiConsumer<Endpoint, State> onState) {
    this.lock = lock;
    this.transport = transport;
    this.key = key;
    this.writer = writer;
    this.onState = onState;
  }

  /** Connects to these, and to no others. */
  void use(List<Endpoint> keepers) {
    for (KeeperLink old : List.copyOf(links.values())) {
      if (!keepers.contains(old.keeper)) {
        links.remove(old.keeper);
        old.link.close();
      }
    }
    keepers.forEach(keeper -> links.computeIfAbsent(keeper, KeeperLink::new));
  }

  void send(Endpoint keeper, Message message) {
    KeeperLink link = links.get(keeper);
    Connection connection = link == null ? null : link.connection;
    // A dropped frame would leave a gap, so the stream starts afresh on a new connection.
    if (connection != null && !connection.send(frameOf(message))) {
      connection.close();
    }
  }

  /** The connections that are open now, by keeper. */
  Map<Fingerprint, Connection> open() {
    Map<Fingerprint, Connection> open = new HashMap<>();
    for (KeeperLink link : links.values()) {
      if (link.connection != null) {
        open.put(link.keeper.fingerprint(), link.connection);
      }
    }
    return open;
  }

  /** It takes two, since one may lie. */
  boolean isOverQuota() {
    long now = System.nanoTime();
    return links.values().stream().filter(link -> link.overQuotaUntil - now > 0).count() > 1;
  }

  boolean isNearQuota() {
    return links.values().stream().filter(link -> link.isNearQuota).count() > 1;
  }

  /** The best that two keepers say. */
  StandbyState standby() {
    long now = System.nanoTime();
    return links.values().stream()
        .filter(link -> link.standbyUntil - now > 0)
        .map(link -> link.standby)
        .sorted(Comparator.reverseOrder())
        .skip(1)
        .findFirst()
        .orElse(StandbyState.ABSENT);
  }

  long room() {
    return links.values().stream()
        .mapToLong(link -> link.room)
        .sorted()
        .skip(1)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  /** An entry goes to each keeper in turn, and is encoded once. */
  private byte[] frameOf(Message message) {
    if (!message.equals(lastSent)) {
      lastSent = message;
      lastFrame = new Packet(key.id(), message).encode();
    }
    return lastFrame;
  }

  private final class KeeperLink implements FrameHandler {
    final Endpoint keeper;
    final Link link;
    @Nullable Connection connection;
    boolean answered;
    boolean isNearQuota;
    long overQuotaUntil = System.nanoTime();
    long room = Long.MAX_VALUE;
    StandbyState standby = StandbyState.ABSENT;
    long standbyUntil = System.nanoTime();

    KeeperLink(Endpoint keeper) {
      this.keeper = keeper;
      this.link = transport.connect(keeper, this);
    }

    @Override
    public void onOpen(Connection opened) {
      key.showTo(opened);
      synchronized (lock) {
        if (isInUse()) {
          connection = opened;
          answered = false;
          writer.onConnected(keeper);
        }
      }
    }

    @Override
    public void onFrame(Connection from, byte[] frame) {
      Message message = Packet.decode(frame).message();
      synchronized (lock) {
        answered = true;
        switch (message) {
          case State state when isInUse() && from.equals(connection) ->
              onState.accept(keeper, state);
          case Room left -> {
            room = left.bytes();
            isNearQuota = left.bytes() < left.held() / 3;
          }
          case StandbySeen seen -> {
            standby = seen.ready() ? StandbyState.READY : StandbyState.BEHIND;
            standbyUntil = System.nanoTime() + NOTICE_NANOS / 2;
          }
          case OverQuota notice -> {
            overQuotaUntil = System.nanoTime() + NOTICE_NANOS;
            WARNINGS.warn("Keeper {} holds too much of this node: {}", keeper, notice.reason());
          }
          default -> {}
        }
      }
    }

    @Override
    public void onClose(Connection lost) {
      synchronized (lock) {
        if (isInUse() && lost.equals(connection)) {
          // A keeper closes every connection of a node that it has not admitted yet.
          if (answered) {
            LOG.warn("Lost the connection to keeper {}", keeper);
          }
          connection = null;
          writer.onDisconnected(keeper);
        }
      }
    }

    @Override
    public int maxFrameBytes(Fingerprint peer) {
      return Packet.MAX_BRIEF_BYTES;
    }

    private boolean isInUse() {
      return equals(links.get(keeper));
    }
  }
}
