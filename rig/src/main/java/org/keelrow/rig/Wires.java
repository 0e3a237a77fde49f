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
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Address;

/**
 * The network between the processes. If traffic is to be cut or delayed, each process makes its
 * connections through a proxy of its own, so the rig knows both ends of every one.
 */
public final class Wires implements AutoCloseable {
  private static final int THREADS = 2;

  private final boolean needed;
  private final Duration oneWay;
  private final Map<Address, String> listeners = new ConcurrentHashMap<>();
  private final EventLoopGroup threads =
      new MultiThreadIoEventLoopGroup(THREADS, NioIoHandler.newFactory());
  private final Set<String> isolated = ConcurrentHashMap.newKeySet();
  private final Map<String, Set<String>> muted = new ConcurrentHashMap<>();

  public Wires(Duration roundTrip, boolean cuts) {
    this.oneWay = roundTrip.dividedBy(2);
    this.needed = cuts || roundTrip.isPositive();
  }

  /** Notes where a process listens, and returns the proxy that it must use, if any. */
  @Nullable Address proxyFor(String process, Address listen) {
    if (!needed) {
      return null;
    }
    listeners.put(listen, process);
    return SocksProxy.listen(threads, oneWay, destination -> gate(process, destination));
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
  void mute(String process, Set<String> towards) {
    muted.put(process, towards);
  }

  /** Only the network's own processes can be reached. */
  private Optional<BooleanSupplier> gate(String from, Address destination) {
    return Optional.ofNullable(listeners.get(destination)).map(to -> () -> passes(from, to));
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
