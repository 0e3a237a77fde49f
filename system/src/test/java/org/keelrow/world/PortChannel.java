package org.keelrow.world;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketAddress;
import java.net.SocketOption;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.channels.spi.SelectorProvider;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A server socket channel on a {@link Port}. It never blocks. */
final class PortChannel extends ServerSocketChannel implements Poller.Polled {
  private final ServerSocket socket = new View();
  private @Nullable Port port;
  private Runnable watcher = () -> {};

  PortChannel(SelectorProvider provider) {
    super(provider);
  }

  @Override
  public int readyOps() {
    return port == null || port.backlog.isEmpty() ? 0 : SelectionKey.OP_ACCEPT;
  }

  @Override
  public void watch(Runnable onChange) {
    watcher = onChange;
  }

  @Override
  public ServerSocketChannel bind(SocketAddress local, int backlog) throws IOException {
    port = new Port((InetSocketAddress) local);
    port.onChange = () -> watcher.run();
    return this;
  }

  @Override
  public @Nullable SocketChannel accept() {
    return port != null && port.backlog.poll() instanceof Wire wire
        ? new WireChannel(provider()).on(wire)
        : null;
  }

  @Override
  protected void implCloseSelectableChannel() {
    if (port != null) {
      port.close();
    }
  }

  @Override
  public @Nullable SocketAddress getLocalAddress() {
    return port == null ? null : port.address;
  }

  @Override
  public <T> ServerSocketChannel setOption(SocketOption<T> name, T value) {
    return this;
  }

  @Override
  public <T> T getOption(SocketOption<T> name) {
    throw new UnsupportedOperationException(name.name());
  }

  @Override
  public Set<SocketOption<?>> supportedOptions() {
    return Set.of();
  }

  @Override
  public ServerSocket socket() {
    return socket;
  }

  @Override
  protected void implConfigureBlocking(boolean block) {}

  private final class View extends ServerSocket {
    View() {
      super(new PlainSocket());
    }

    @Override
    public void bind(SocketAddress local, int backlog) throws IOException {
      PortChannel.this.bind(local, backlog);
    }

    @Override
    public boolean isBound() {
      return port != null;
    }

    @Override
    public @Nullable SocketAddress getLocalSocketAddress() {
      return getLocalAddress();
    }
  }
}
