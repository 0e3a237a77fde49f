package org.keelrow.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataOutputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Strangers go past each bound of a small server, while an honest client keeps its connection. */
@Timeout(120)
@EnabledOnOs(
    value = OS.LINUX,
    disabledReason = "the strangers need loopback addresses of their own")
class StrangersTest {
  private static final int MIB = 1 << 20;

  private final Transport honest = new Transport(Identity.generate(), null, 1);
  private final BlockingQueue<byte[]> replies = new LinkedBlockingQueue<>();
  private final AtomicInteger honestConnections = new AtomicInteger();
  private final List<Socket> strangers = new ArrayList<>();
  private Process server;
  private Link link;

  /** Answers each frame with a megabyte, and opens a file as a keeper or a cache would. */
  static final class Server {
    private Server() {}

    public static void main(String[] args) throws IOException {
      FrameHandler handler =
          (from, _) -> {
            try (var _ = new FileInputStream("/dev/null")) {
              from.send(new byte[MIB]);
            } catch (IOException noDescriptor) {
              Runtime.getRuntime().halt(1);
            }
          };
      Transport transport = new Transport(Identity.generate(), null, 1);
      Endpoint endpoint = transport.listen(Address.loopback(0), _ -> true, handler).endpoint();
      System.out.println(endpoint.address() + " " + endpoint.fingerprint());
      System.in.read();
    }
  }

  @BeforeEach
  void start() throws Exception {
    server = ChildJvm.start(Server.class, 96, 400);
    String[] card = server.inputReader().readLine().split(" ", 2);
    link =
        honest.connect(
            new Endpoint(Address.parse(card[0]), Fingerprint.parse(card[1])),
            new FrameHandler() {
              @Override
              public void onOpen(Connection connection) {
                honestConnections.incrementAndGet();
              }

              @Override
              public void onFrame(Connection connection, byte[] frame) {
                replies.add(frame);
              }
            });
    assertServed();
  }

  @AfterEach
  void stop() throws IOException {
    server.destroyForcibly();
    honest.close();
    for (Socket stranger : strangers) {
      stranger.close();
    }
  }

  @Test
  void halfSentFramesCannotFillTheMemory() throws Exception {
    SSLSocketFactory tls = tls();
    byte[] part = new byte[3 * MIB];
    for (int i = 0; i < 40; i++) {
      DataOutputStream out = greet(tls);
      try {
        out.writeInt(Connection.MAX_FRAME_BYTES);
        out.write(part);
      } catch (IOException closedForRoom) {
        // As it should be.
      }
    }
    link.send(new byte[6 * MIB]);
    assertThat(replies.poll(30, SECONDS)).as("the reply to a large frame").isNotNull();
    assertServed();
  }

  @Test
  void repliesThatAreNeverReadCannotFillTheHeap() throws Exception {
    SSLSocketFactory tls = tls();
    for (int i = 0; i < 20; i++) {
      greet(tls).write(new byte[15 * Integer.BYTES]); // Fifteen empty frames.
      assertServed();
    }
  }

  @Test
  void idleConnectionsFromSeveralAddressesCannotTakeEveryDescriptor() throws Exception {
    for (int i = 0; i < 600; i++) {
      connect("127.0.0." + (2 + i % 3));
      if (i % 20 == 0) {
        assertServed();
      }
    }
    Link newcomer = honest.connectOnDemand(link.endpoint(), (_, frame) -> replies.add(frame));
    newcomer.send(new byte[1]);
    assertThat(replies.poll(30, SECONDS)).hasSize(MIB);
  }

  private void assertServed() throws InterruptedException {
    link.send(new byte[MIB]);
    assertThat(replies.poll(30, SECONDS)).as("the honest client's reply").isNotNull();
    assertThat(honestConnections).hasValue(1);
  }

  private Socket connect(String from) throws IOException {
    Address to = link.endpoint().address();
    strangers.add(new Socket(to.host(), to.port(), InetAddress.getByName(from), 0));
    return strangers.getLast();
  }

  private DataOutputStream greet(SSLSocketFactory tls) throws IOException {
    var out =
        new DataOutputStream(tls.createSocket(connect("127.0.0.2"), "", 0, true).getOutputStream());
    out.write(Greeting.own().bytes());
    return out;
  }

  static SSLSocketFactory tls() throws Exception {
    Identity identity = Identity.generate();
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    store.setKeyEntry(
        "stranger", identity.privateKey(), new char[0], new Certificate[] {identity.certificate()});
    KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
    keys.init(store, new char[0]);
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(keys.getKeyManagers(), new TrustManager[] {new PinnedTrust(_ -> true)}, null);
    return context.getSocketFactory();
  }
}
