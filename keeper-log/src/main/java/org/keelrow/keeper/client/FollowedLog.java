package org.keelrow.keeper.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Backoff;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.keeper.wire.Download;
import org.keelrow.keeper.wire.Packet;
import org.keelrow.keeper.wire.Patience;
import org.keelrow.keeper.wire.Source;
import org.keelrow.net.Connection;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.FrameHandler;
import org.keelrow.net.Link;
import org.keelrow.net.Transport;

/** Runs a {@link LogFollower} on real connections, and on the caller's thread. */
public final class FollowedLog implements LogFollower.Host {
  private static final long TICK_MILLIS = 100;

  /** The questions of longer than a connection may be silent. A keeper cannot save up more. */
  private static final int MOST_OWED = 100;

  /** The copy of the node that follows. It also hears of each change to its cache. */
  public interface Copy extends Restore.Observer {
    List<Endpoint> wantedKeepers();

    boolean isPaired();

    boolean hasJustBooted();

    boolean seesLedger();

    /** Whether the ledger is known to name no recovery that the cache lacks. It does not block. */
    boolean hasLastRecovery();

    /** Comes at every tick, and may take long. Returns whether the copy is warm. */
    boolean tend(LogFollower follower);
  }

  /** A message, or with none a connection's beginning or end. */
  private record Arrival(KeeperLink from, @Nullable Message message) {}

  private final Transport transport;
  private final LogKey key;
  private final Patience patience = new Patience();
  private final Map<Endpoint, KeeperLink> links = new HashMap<>();
  private final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();

  private FollowedLog(Transport transport, LogKey key) {
    this.transport = transport;
    this.key = key;
  }

  /**
   * Follows the log for as long as another copy writes it.
   *
   * @throws StartRefused if an operator must choose which records to go on from
   */
  public static Takeover untilDue(
      Transport transport, LogKey key, Cache cache, Backoff backoff, Copy copy)
      throws InterruptedException {
    FollowedLog log = new FollowedLog(transport, key);
    var follower = new LogFollower(log, key, cache, backoff, copy.isPaired(), copy.hasJustBooted());
    follower.restore().observe(copy);
    try {
      return log.run(follower, copy).observedBy(copy);
    } finally {
      log.links.values().forEach(each -> each.link.close());
    }
  }

  /** The clock of a {@link Backoff}. */
  public static long steadyMillis() {
    return NANOSECONDS.toMillis(System.nanoTime());
  }

  @Override
  public boolean send(Endpoint keeper, Message message) {
    return links.computeIfAbsent(keeper, KeeperLink::new).ask(message);
  }

  @Override
  public Source connect(Endpoint keeper) {
    return new Download(transport, keeper, key.id(), patience);
  }

  @Override
  public long millis() {
    return steadyMillis();
  }

  private Takeover run(LogFollower follower, Copy copy) throws InterruptedException {
    long tickAt = millis();
    Takeover due = null;
    while (due == null) {
      if (millis() >= tickAt) {
        boolean isWarm = copy.tend(follower);
        follower.tick(copy.wantedKeepers(), copy.seesLedger(), isWarm);
        List.copyOf(links.values()).stream()
            .filter(each -> !follower.standby().keepers().contains(each.keeper))
            .forEach(each -> drop(each, follower));
        tickAt = millis() + TICK_MILLIS;
      }
      Arrival next = arrivals.poll(tickAt - millis(), MILLISECONDS);
      if (next != null && next.from.equals(links.get(next.from.keeper))) {
        take(next, follower);
      }
      due = follower.decide(copy::hasLastRecovery);
    }
    return due;
  }

  private void take(Arrival next, LogFollower follower) throws InterruptedException {
    if (next.message == null) {
      follower.onReconnected(next.from.keeper);
      return;
    }
    follower.onMessage(next.from.keeper, next.message);
    if (next.message instanceof Message.Copy) {
      drop(next.from, follower); // Or the keeper would hold the rest of that copy ready for good.
    }
  }

  private void drop(KeeperLink old, LogFollower follower) {
    old.link.close();
    follower.onReconnected(old.keeper);
    links.remove(old.keeper);
  }

  /** All keepers' replies wait in one queue, so each may add only what it was asked for. */
  private final class KeeperLink implements FrameHandler {
    final Endpoint keeper;
    final AtomicInteger owed = new AtomicInteger();
    final Link link;
    volatile @Nullable Connection connection;
    volatile boolean owesEntries;

    KeeperLink(Endpoint keeper) {
      this.keeper = keeper;
      this.link = transport.connect(keeper, this);
    }

    boolean ask(Message question) {
      if (!(connection instanceof Connection open)) {
        return false;
      }
      owed.updateAndGet(count -> Math.min(MOST_OWED, count + 1));
      if (question instanceof Message.Fetch) {
        owesEntries = true;
      }
      return open.send(new Packet(key.id(), question).encode());
    }

    @Override
    public void onOpen(Connection opened) {
      key.showTo(opened);
      connection = opened;
      arrivals.add(new Arrival(this, null));
    }

    @Override
    public void onClose(Connection lost) {
      connection = null;
    }

    @Override
    public void onFrame(Connection from, byte[] frame) {
      if (owed.getAndUpdate(count -> Math.max(0, count - 1)) == 0) {
        from.close();
        return;
      }
      Message reply = Packet.decode(frame).message();
      if (!(reply instanceof Message.Report)) {
        owesEntries = false;
      }
      arrivals.add(new Arrival(this, reply));
    }

    @Override
    public int maxFrameBytes(Fingerprint peer) {
      return owesEntries ? Packet.MAX_REPLY_BYTES : Packet.MAX_BRIEF_BYTES;
    }
  }
}
