package org.keelrow.world;

import java.net.BindException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;

/** A listening socket. All hosts share one range of ports, as processes on one machine do. */
final class Port {
  private static final Map<Integer, Port> BOUND = new HashMap<>();
  private static int lastEphemeral = 20_000;

  final InetSocketAddress address;
  final Queue<Wire> backlog = new ArrayDeque<>();
  Runnable onChange = () -> {};

  private final Program owner = Program.required();

  Port(InetSocketAddress wanted) throws BindException {
    address = wanted.getPort() == 0 ? ephemeral() : wanted;
    if (BOUND.putIfAbsent(address.getPort(), this) != null) {
      throw new BindException("Address already in use");
    }
    owner.hold(_ -> close());
  }

  static Wire dial(InetSocketAddress to) throws ConnectException {
    if (!(BOUND.get(to.getPort()) instanceof Port port)) {
      throw new ConnectException("Connection refused");
    }
    var near = new Wire(Program.required(), ephemeral(), to);
    var far = new Wire(port.owner, to, near.local);
    near.join(far);
    port.backlog.add(far);
    port.onChange.run();
    return near;
  }

  void close() {
    BOUND.remove(address.getPort(), this);
    backlog.forEach(wire -> wire.close(0));
    backlog.clear();
  }

  private static InetSocketAddress ephemeral() {
    do {
      lastEphemeral = lastEphemeral == 65_535 ? 20_000 : lastEphemeral + 1;
    } while (BOUND.containsKey(lastEphemeral));
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), lastEphemeral);
  }
}
