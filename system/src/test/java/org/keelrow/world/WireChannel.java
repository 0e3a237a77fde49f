package org.keelrow.world;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketException;
import java.net.SocketOption;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.nio.channels.spi.SelectorProvider;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** A socket channel on a {@link Wire}. It takes any option, and ignores it. */
final class WireChannel extends SocketChannel implements Poller.Polled {
  private final Socket socket = Reflection.unchecked(View::new);
  private @Nullable Wire wire;
  private Runnable watcher = () -> {};
  private @Nullable Thread blocked;

  WireChannel(SelectorProvider provider) {
    super(provider);
  }

  WireChannel on(Wire connected) {
    wire = connected;
    connected.onChange = this::onChange;
    return this;
  }

  @Override
  public int readyOps() {
    return wire == null
        ? 0
        : (wire.isReadable() ? SelectionKey.OP_READ : 0)
            | (wire.isWritable() ? SelectionKey.OP_WRITE : 0);
  }

  @Override
  public void watch(Runnable onChange) {
    watcher = onChange;
  }

  @Override
  public boolean connect(SocketAddress to) throws IOException {
    on(Port.dial((InetSocketAddress) to));
    return true;
  }

  @Override
  public int read(ByteBuffer into) throws IOException {
    await(SelectionKey.OP_READ);
    return wire().read(into);
  }

  @Override
  public long read(ByteBuffer[] into, int from, int count) throws IOException {
    return read(into[from]);
  }

  @Override
  public int write(ByteBuffer bytes) throws IOException {
    await(SelectionKey.OP_WRITE);
    return wire().write(bytes);
  }

  @Override
  public long write(ByteBuffer[] all, int from, int count) throws IOException {
    long written = 0;
    for (int i = from; i < from + count && (i == from || !all[i - 1].hasRemaining()); i++) {
      written += write(all[i]);
    }
    return written;
  }

  @Override
  protected void implCloseSelectableChannel() {
    if (wire != null) {
      wire.close(0);
    }
    LockSupport.unpark(blocked);
  }

  @Override
  public SocketChannel shutdownOutput() throws IOException {
    wire().endOutput();
    return this;
  }

  @Override
  public SocketChannel shutdownInput() {
    return this;
  }

  @Override
  public boolean isConnected() {
    return wire != null && isOpen();
  }

  @Override
  public boolean isConnectionPending() {
    return false;
  }

  @Override
  public boolean finishConnect() {
    return true;
  }

  @Override
  public @Nullable SocketAddress getRemoteAddress() {
    return wire == null ? null : wire.remote;
  }

  @Override
  public @Nullable SocketAddress getLocalAddress() {
    return wire == null ? null : wire.local;
  }

  @Override
  public SocketChannel bind(SocketAddress local) {
    return this;
  }

  @Override
  public <T> SocketChannel setOption(SocketOption<T> name, T value) {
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
  public Socket socket() {
    return socket;
  }

  @Override
  protected void implConfigureBlocking(boolean block) {}

  private void onChange() {
    watcher.run();
    LockSupport.unpark(blocked);
  }

  private void await(int op) throws IOException {
    while (isBlocking() && isOpen() && (readyOps() & op) == 0) {
      blocked = Thread.currentThread();
      LockSupport.park();
      blocked = null;
      if (Thread.currentThread().isInterrupted()) {
        close();
      }
    }
  }

  private Wire wire() throws ClosedChannelException {
    if (wire == null || !isOpen()) {
      throw new ClosedChannelException();
    }
    return wire;
  }

  /** Libraries read a channel's addresses here. */
  private final class View extends Socket {
    View() throws SocketException {
      super(new PlainSocket());
    }

    @Override
    public @Nullable SocketAddress getLocalSocketAddress() {
      return WireChannel.this.getLocalAddress();
    }

    @Override
    public @Nullable SocketAddress getRemoteSocketAddress() {
      return getRemoteAddress();
    }
  }
}
