package org.keelrow.keeper;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.keelrow.net.Address;
import org.keelrow.net.Connection;
import org.keelrow.net.Endpoint;
import org.keelrow.net.FrameHandler;
import org.keelrow.net.Identity;
import org.keelrow.net.Link;
import org.keelrow.net.Transport;

@Timeout(180)
class FairReadsTest implements FrameHandler {
  private static final int CONNECTIONS = 20;
  private static final int FRAMES = 20_000;

  /** A connection is paused only after a read, which may bring 64 kB and a TLS record more. */
  private static final int FRAMES_A_READ = 2000;

  private final CountDownLatch unread = new CountDownLatch(CONNECTIONS * FRAMES);
  private int inThisPass;
  private volatile int mostInAPass;

  @Test
  void manyConnectionsGetAPeerLittleMoreOfAPassAndLoseNothing() throws Exception {
    try (Transport keeper = new Transport(Identity.generate(), null, 1);
        Transport member = new Transport(Identity.generate(), null, 1)) {
      Endpoint port =
          keeper
              .listen(Address.loopback(0), _ -> true, new FairReads(keeper.scheduler(), this))
              .endpoint();
      List<Connection> all = new ArrayList<>();
      while (all.size() < CONNECTIONS) {
        Link link = member.connect(port, (_, _) -> {});
        while (link.connection() == null) {
          Thread.sleep(5);
        }
        all.add(link.connection());
      }
      var written = new CompletableFuture<Boolean>();
      keeper.execute(written::join);
      for (Connection each : all) {
        for (int frame = 0; frame < FRAMES; frame++) {
          each.send(new byte[40]);
        }
      }
      member.execute(() -> written.complete(true));

      assertThat(unread.await(120, SECONDS)).isTrue();
      assertThat(mostInAPass).isLessThan((CONNECTIONS + 3) * FRAMES_A_READ);
    }
  }

  @Override
  public void onFrame(Connection from, byte[] frame) {
    if (inThisPass++ == 0) {
      from.execute(() -> inThisPass = 0);
    }
    mostInAPass = Math.max(mostInAPass, inThisPass);
    unread.countDown();
  }
}
