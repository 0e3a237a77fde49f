package org.keelrow.ledger;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.Callable;
import org.keelrow.ledger.raft.Background;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;

/** A proxy that carries 100 KB a second on each connection, each way, and loses nothing. */
final class SlowLine implements AutoCloseable {
  private static final int BYTES_A_MS = 100;

  final Endpoint card;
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

  private static boolean join(Socket near, int port) throws IOException, InterruptedException {
    try (near;
        var far = new Socket(InetAddress.getLoopbackAddress(), port)) {
      aside(() -> carry(far, near));
      return carry(near, far);
    }
  }

  private static boolean carry(Socket from, Socket to) throws IOException, InterruptedException {
    try (to) {
      byte[] buffer = new byte[4096];
      for (int read; (read = from.getInputStream().read(buffer)) > 0; ) {
        Thread.sleep(read / BYTES_A_MS);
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
