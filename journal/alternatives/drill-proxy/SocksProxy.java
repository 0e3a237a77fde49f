package org.keelrow.drill.local;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.keelrow.net.Address;
import org.keelrow.protocol.codec.Blob;

/** A SOCKS5 proxy on loopback that delays what it carries, and holds it while a gate is shut. */
final class SocksProxy implements AutoCloseable {
  private static final byte VERSION = 5;
  private static final byte SUCCEEDED = 0;
  private static final byte NOT_ALLOWED = 2;
  private static final byte REFUSED = 5;
  private static final int CONNECT = 1;
  private static final byte IPV4 = 1;
  private static final int NAME = 3;
  private static final int CHUNK_BYTES = 64 * 1024;
  private static final int CHUNKS_IN_FLIGHT = 1024;
  private static final Duration GATE_POLL = Duration.ofMillis(20);

  /** No bytes stand for the end of the stream. */
  private record Chunk(Blob bytes, long dueNanos) {}

  private final Duration delay;
  private final Function<Address, Optional<BooleanSupplier>> gates;
  private final ServerSocket server;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  /**
   * @param delay added in each direction
   * @param gates for a destination that is allowed, says at any time whether traffic passes
   */
  SocksProxy(Duration delay, Function<Address, Optional<BooleanSupplier>> gates) {
    this.delay = delay;
    this.gates = gates;
    try {
      this.server = new ServerSocket(0, 1024, InetAddress.getLoopbackAddress());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    spawn(this::accept);
  }

  Address address() {
    return Address.loopback(server.getLocalPort());
  }

  private void accept() throws IOException {
    try (server) {
      while (true) {
        Socket client = server.accept();
        spawn(() -> serve(client));
      }
    }
  }

  private void serve(Socket client) throws IOException, InterruptedException {
    try (client;
        Socket far = new Socket(Proxy.NO_PROXY)) {
      Address destination = greet(client);
      BooleanSupplier gate = gates.apply(destination).orElse(null);
      if (gate == null) {
        reply(client, NOT_ALLOWED);
        return;
      }
      pass(gate);
      try {
        far.connect(destination.resolve());
      } catch (IOException down) {
        reply(client, REFUSED);
        return;
      }
      reply(client, SUCCEEDED);
      spawn(() -> carry(far, client, gate));
      carry(client, far, gate);
    }
  }

  private static Address greet(Socket client) throws IOException {
    DataInputStream in = new DataInputStream(client.getInputStream());
    expect(in.readByte() == VERSION);
    in.skipNBytes(in.readUnsignedByte());
    client.getOutputStream().write(new byte[] {VERSION, 0});
    expect(in.readByte() == VERSION && in.readByte() == CONNECT);
    in.skipNBytes(1);
    int kind = in.readByte();
    expect(kind == IPV4 || kind == NAME);
    String host =
        kind == IPV4
            ? InetAddress.getByAddress(in.readNBytes(4)).getHostAddress()
            : new String(in.readNBytes(in.readUnsignedByte()), StandardCharsets.US_ASCII);
    expect(!host.isBlank());
    return new Address(host, in.readUnsignedShort());
  }

  private static void expect(boolean holds) throws IOException {
    if (!holds) {
      throw new IOException("not a SOCKS5 request to connect");
    }
  }

  private static void reply(Socket client, byte code) throws IOException {
    client.getOutputStream().write(new byte[] {VERSION, code, 0, IPV4, 0, 0, 0, 0, 0, 0});
  }

  /** Reading goes on while earlier bytes wait, so the delay does not limit the throughput. */
  private void carry(Socket from, Socket to, BooleanSupplier gate)
      throws IOException, InterruptedException {
    BlockingQueue<Chunk> inFlight = new LinkedBlockingQueue<>(CHUNKS_IN_FLIGHT);
    Future<?> reader = spawn(() -> read(from, inFlight));
    try (from;
        to) {
      to.setTcpNoDelay(true);
      Chunk chunk;
      do {
        chunk = inFlight.take();
        TimeUnit.NANOSECONDS.sleep(chunk.dueNanos() - System.nanoTime());
        pass(gate);
        to.getOutputStream().write(chunk.bytes().bytes());
      } while (chunk.bytes().size() > 0);
    } finally {
      reader.cancel(true);
    }
  }

  private void read(Socket from, BlockingQueue<Chunk> inFlight)
      throws IOException, InterruptedException {
    byte[] buffer = new byte[CHUNK_BYTES];
    try {
      InputStream in = from.getInputStream();
      for (int count = in.read(buffer); count > 0; count = in.read(buffer)) {
        inFlight.put(chunk(new Blob(Arrays.copyOf(buffer, count))));
      }
    } finally {
      inFlight.put(chunk(Blob.EMPTY));
    }
  }

  private Chunk chunk(Blob bytes) {
    return new Chunk(bytes, System.nanoTime() + delay.toNanos());
  }

  private static void pass(BooleanSupplier gate) throws InterruptedException {
    while (!gate.getAsBoolean()) {
      Thread.sleep(GATE_POLL);
    }
  }

  private interface Task {
    void run() throws IOException, InterruptedException;
  }

  /** A task that fails has lost a socket, and has closed the other on its way out. */
  @CanIgnoreReturnValue
  private Future<?> spawn(Task task) {
    return threads.submit(
        () -> {
          task.run();
          return task;
        });
  }

  /** Interrupting a virtual thread closes the socket that it waits on. */
  @Override
  public void close() {
    threads.shutdownNow();
  }
}
