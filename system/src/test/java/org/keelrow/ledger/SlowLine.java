package org.keelrow.ledger;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import org.keelrow.ledger.raft.Background;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;

/**
 * A proxy that carries 100 KB a second, or as told, on each connection, each way, and loses
 * nothing.
 */
final class SlowLine implements AutoCloseable {
  volatile int bytesAMs = 100;
  final Endpoint card;
  private final AtomicLong carried = new AtomicLong();
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());

  SlowLine(Endpoint to) throws IOException {
    this.card = new Endpoint(Address.loopback(listener.getLocalPort()), to.fingerprint());
    aside(
        () -> {
          while (true) {
            Socket near = listener.accept();
            aside(() -> join(near, to.address().port()));
          }
        });
  }

  /** Whether it has carried more than handshakes and calls need. */
  boolean isBusy() {
    return carried.get() > 30_000;
  }

  private boolean join(Socket near, int port) throws IOException, InterruptedException {
    try (near;
        var far = new Socket(InetAddress.getLoopbackAddress(), port)) {
      aside(() -> carry(far, near));
      return carry(near, far);
    }
  }

  private boolean carry(Socket from, Socket to) throws IOException, InterruptedException {
    try (to) {
      byte[] buffer = new byte[4096];
      for (int read; (read = from.getInputStream().read(buffer)) > 0; ) {
        carried.addAndGet(read);
        Thread.sleep(read / bytesAMs);
        to.getOutputStream().write(buffer, 0, read);
      }
      return true;
    }
  }

  /** It ends by throwing, once its socket is closed. */
  private static void aside(Callable<Boolean> task) {
    var _ = Background.call(Thread::startVirtualThread, task);
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
