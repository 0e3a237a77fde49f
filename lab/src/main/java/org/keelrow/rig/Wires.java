package org.keelrow.rig;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Address;

/**
 * The network between the processes. If traffic is to be cut, slowed or delayed, each process makes
 * its connections through a proxy of its own, so the rig knows both ends of every one.
 */
public final class Wires implements AutoCloseable {
  private static final int THREADS = 2;

  private final boolean needed;
  private final Duration oneWay;
  private final Duration oneWayBetweenSites;
  private final Map<String, Integer> sites = new ConcurrentHashMap<>();
  private final Map<Address, String> listeners = new ConcurrentHashMap<>();
  private final EventLoopGroup threads =
      new MultiThreadIoEventLoopGroup(THREADS, NioIoHandler.newFactory());
  private final Set<String> isolated = ConcurrentHashMap.newKeySet();
  private final Set<String> confined = ConcurrentHashMap.newKeySet();
  private final Map<String, Set<String>> muted = new ConcurrentHashMap<>();
  private final Set<String> replicas = ConcurrentHashMap.newKeySet();
  private final Map<String, Line> lines = new ConcurrentHashMap<>();

  public Wires(Duration roundTrip, boolean cuts) {
    this(roundTrip, Duration.ZERO, cuts);
  }

  /**
   * @param siteRoundTrip added between processes of different sites
   */
  public Wires(Duration roundTrip, Duration siteRoundTrip, boolean cuts) {
    this.oneWay = roundTrip.dividedBy(2);
    this.oneWayBetweenSites = roundTrip.plus(siteRoundTrip).dividedBy(2);
    this.needed = cuts || oneWayBetweenSites.isPositive();
  }

  void place(String process, int site) {
    sites.put(process, site);
  }

  void noteReplica(String process) {
    replicas.add(process);
  }

  /** It carries all that the process receives from replicas. */
  Line lineOf(String process) {
    return lines.computeIfAbsent(process, _ -> new Line());
  }

  int siteOf(String process) {
    return sites.getOrDefault(process, 0);
  }

  /** Nothing gets to it from other sites, or from it to them. */
  void setConfined(String process, boolean cut) {
    if (cut) {
      confined.add(process);
    } else {
      confined.remove(process);
    }
  }

  /** Notes where a process listens, and returns the proxy that it must use, if any. */
  public @Nullable Address proxyFor(String process, Address listen) {
    if (!needed) {
      return null;
    }
    listeners.put(listen, process);
    return SocksProxy.listen(threads, destination -> path(process, destination));
  }

  /** Nothing gets in or out. As in a real partition, connections hang and do not close. */
  void setIsolated(String process, boolean cut) {
    if (cut) {
      isolated.add(process);
    } else {
      isolated.remove(process);
    }
  }

  /** A node sends to others only on connections that it made, so this leaves it hearing them. */
  public void mute(String process, Set<String> towards) {
    muted.put(process, towards);
  }

  /** Only the network's own processes can be reached. */
  private Optional<SocksProxy.Path> path(String from, Address destination) {
    return Optional.ofNullable(listeners.get(destination)).map(to -> path(from, to));
  }

  private SocksProxy.Path path(String from, String to) {
    boolean near = siteOf(from) == siteOf(to);
    return new SocksProxy.Path(
        near ? oneWay : oneWayBetweenSites,
        () -> passes(from, to) && (near || !(confined.contains(from) || confined.contains(to))),
        line(from, to),
        line(to, from));
  }

  private Line line(String sender, String receiver) {
    return replicas.contains(sender) ? lineOf(receiver) : new Line();
  }

  private boolean passes(String from, String to) {
    return !isolated.contains(from)
        && !isolated.contains(to)
        && !muted.getOrDefault(from, Set.of()).contains(to);
  }

  @Override
  public void close() {
    threads.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
