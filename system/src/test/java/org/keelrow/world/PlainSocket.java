package org.keelrow.world;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.SocketImpl;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What is behind a {@link Socket}, or a {@link ServerSocket} that only reserves its port. */
final class PlainSocket extends SocketImpl {
  private @Nullable Wire wire;
  private @Nullable Port reserved;
  private int timeoutMillis;

  @Override
  protected void create(boolean stream) {}

  @Override
  protected void connect(String host, int port) throws IOException {
    connect(InetAddress.getLoopbackAddress(), port);
  }

  @Override
  protected void connect(InetAddress host, int port) throws IOException {
    connect(new InetSocketAddress(host, port), 0);
  }

  @Override
  protected void connect(SocketAddress to, int timeout) throws IOException {
    wire = Port.dial((InetSocketAddress) to);
    address = wire.remote.getAddress();
    port = wire.remote.getPort();
  }

  @Override
  protected void bind(InetAddress host, int port) throws IOException {
    reserved = new Port(new InetSocketAddress(host, port));
    localport = reserved.address.getPort();
  }

  @Override
  protected void listen(int backlog) {}

  @Override
  protected InputStream getInputStream() {
    return new InputStream() {
      @Override
      public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
      }

      @Override
      public int read(byte[] into, int from, int length) throws IOException {
        return await(Wire::isReadable).read(ByteBuffer.wrap(into, from, length));
      }
    };
  }

  @Override
  protected OutputStream getOutputStream() {
    return new OutputStream() {
      @Override
      public void write(int one) throws IOException {
        write(new byte[] {(byte) one}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int from, int length) throws IOException {
        for (var left = ByteBuffer.wrap(bytes, from, length); left.hasRemaining(); ) {
          await(Wire::isWritable).write(left);
        }
      }
    };
  }

  @Override
  protected int available() {
    return 0;
  }

  @Override
  protected void close() {
    if (wire != null) {
      wire.close(0);
    }
    if (reserved != null) {
      reserved.close();
    }
  }

  @Override
  public void setOption(int option, Object value) {
    if (option == SO_TIMEOUT) {
      timeoutMillis = (Integer) value;
    }
  }

  @Override
  public Object getOption(int option) {
    return switch (option) {
      case SO_TIMEOUT -> timeoutMillis;
      case SO_SNDBUF, SO_RCVBUF -> 64 << 10;
      default -> false;
    };
  }

  @Override
  protected void accept(SocketImpl accepted) {
    throw new UnsupportedOperationException();
  }

  @Override
  protected void sendUrgentData(int data) {
    throw new UnsupportedOperationException();
  }

  private Wire await(Predicate<Wire> ready) throws SocketTimeoutException {
    Wire connected = requireNonNull(wire);
    Thread thread = Thread.currentThread();
    connected.onChange = () -> LockSupport.unpark(thread);
    long until =
        World.now()
            + TimeUnit.MILLISECONDS.toNanos(timeoutMillis == 0 ? Integer.MAX_VALUE : timeoutMillis);
    while (!ready.test(connected)) {
      if (World.now() >= until || thread.isInterrupted()) {
        throw new SocketTimeoutException();
      }
      LockSupport.parkNanos(until - World.now());
    }
    return connected;
  }
}
