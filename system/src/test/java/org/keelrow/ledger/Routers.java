package org.keelrow.ledger;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.util.IOUtils;
import org.keelrow.ledger.raft.Background;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.ProcessConfig;

/** Proxies on loopback, through which each replica calls from another host than its listed one. */
final class Routers implements AutoCloseable {
  private final TestNetwork net;
  private final List<List<Endpoint>> lists = new ArrayList<>();
  private final List<Closeable> listeners = new ArrayList<>();
  private final Map<Socket, Integer> dialled = new ConcurrentHashMap<>();
  private final Set<Integer> shut = ConcurrentHashMap.newKeySet();

  Routers(TestNetwork net) throws IOException {
    this.net = net;
    for (int from = 0; from < net.seats.size(); from++) {
      List<Endpoint> cards = new ArrayList<>();
      for (int to = 0; to < net.seats.size(); to++) {
        cards.add(from == to ? net.seats.get(to) : route(from, to));
      }
      lists.add(cards);
    }
  }

  ProcessConfig config(int seat) {
    return net.config(seat).withLedger(lists.get(seat), null);
  }

  /** No other replica can dial it any more. */
  void shut(int seat) {
    shut.add(seat);
    dialled.forEach(
        (socket, to) -> {
          if (to == seat) {
            IOUtils.cleanup(null, socket);
          }
        });
  }

  void open(int seat) {
    shut.remove(seat);
  }

  private Endpoint route(int from, int to) throws IOException {
    var listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    listeners.add(listener);
    aside(
        () -> {
          while (true) {
            Socket near = listener.accept();
            aside(() -> join(near, from, to));
          }
        });
    return new Endpoint(Address.loopback(listener.getLocalPort()), net.seats.get(to).fingerprint());
  }

  private long join(Socket near, int from, int to) throws IOException {
    dialled.put(near, to);
    var outside = InetAddress.ofLiteral("127.0.1." + (from + 1));
    int port = net.seats.get(to).address().port();
    try (near) {
      if (shut.contains(to)) {
        return 0;
      }
      try (var far = new Socket(InetAddress.getLoopbackAddress(), port, outside, 0)) {
        aside(() -> carry(far, near));
        return carry(near, far);
      }
    } finally {
      dialled.remove(near);
    }
  }

  private static long carry(Socket from, Socket to) throws IOException {
    try (to) {
      to.setTcpNoDelay(true);
      return from.getInputStream().transferTo(to.getOutputStream());
    }
  }

  /** It ends by throwing, once its socket is closed. */
  private static void aside(Callable<Long> task) {
    var _ = Background.call(Thread::startVirtualThread, task);
  }

  @Override
  public void close() {
    listeners.forEach(listener -> IOUtils.cleanup(null, listener));
  }
}
