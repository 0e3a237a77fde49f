package org.keelrow.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class LinkTest {
  @Test
  void aLinkThatDialledWithNoFileDescriptorsDialsAgain() throws Exception {
    ChildJvm.assertSucceeds(ChildJvm.start(Starved.class, 64, 256));
  }

  static final class Starved {
    private Starved() {}

    public static void main(String[] args) throws Exception {
      Semaphore frames = new Semaphore(0);
      Transport transport = new Transport(Identity.generate(), null, 1);
      Endpoint server =
          transport.listen(Address.loopback(0), _ -> true, (_, _) -> frames.release()).endpoint();
      FrameHandler greeter =
          new FrameHandler() {
            @Override
            public void onOpen(Connection connection) {
              connection.send(new byte[1]);
            }

            @Override
            public void onFrame(Connection connection, byte[] frame) {}
          };
      transport.connect(server, greeter); // Loading a class takes a descriptor too.
      frames.acquire();

      List<FileInputStream> hoard = new ArrayList<>();
      try {
        while (true) {
          hoard.add(new FileInputStream("/dev/null"));
        }
      } catch (IOException noneLeft) {
        transport.connect(server, greeter);
        Thread.sleep(500);
      }
      for (FileInputStream held : hoard) {
        held.close();
      }
      System.exit(frames.tryAcquire(20, SECONDS) ? 0 : 1);
    }
  }

  @Test
  void framesThatWaitForDialsCannotFillTheHeap() throws Exception {
    ChildJvm.assertSucceeds(ChildJvm.start(Unanswered.class, 64, 1024));
  }

  /** Sends to a hundred ends that never shake hands, and then to one that does. */
  static final class Unanswered {
    private Unanswered() {}

    public static void main(String[] args) throws Exception {
      Semaphore frames = new Semaphore(0);
      Transport transport = new Transport(Identity.generate(), null, 1);
      Endpoint honest =
          transport.listen(Address.loopback(0), _ -> true, (_, _) -> frames.release()).endpoint();
      try (var mute = new ServerSocket(0, 200, InetAddress.getLoopbackAddress())) {
        var silent = new Endpoint(Address.loopback(mute.getLocalPort()), honest.fingerprint());
        for (int end = 0; end < 100; end++) {
          Link link = transport.connectOnDemand(silent, (_, _) -> {});
          for (int frame = 0; frame < 100; frame++) {
            link.send(new byte[64 << 10]);
          }
        }
        Link link = transport.connectOnDemand(honest, (_, _) -> {});
        for (int tries = 0; tries < 400; tries++) {
          link.send(new byte[1]);
          if (frames.tryAcquire(50, MILLISECONDS)) {
            System.exit(0);
          }
        }
        System.exit(1);
      }
    }
  }

  @Test
  void aLinkToAPeerThatAnotherHasListedCountsAsUntrusted() throws Exception {
    try (Transport own = new Transport(Identity.generate(), null, 1)) {
      Endpoint peer = new Endpoint(Address.loopback(0), Identity.generate().fingerprint());
      for (Link.Kind kind : List.of(Link.Kind.CONFIGURED, Link.Kind.LISTED)) {
        CompletableFuture<Boolean> trusted = new CompletableFuture<>();
        new Link(own, own.nextLoop(), peer, (_, _) -> {}, kind)
            .through(
                (_, handler, _) -> {
                  trusted.complete(handler.isTrusted(peer.fingerprint()));
                  return () -> {};
                })
            .startDialing();
        assertThat(trusted.get()).isEqualTo(kind == Link.Kind.CONFIGURED);
      }
    }
  }
}
