package org.keelrow.keeper;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.quorum.Message.Copy;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.wire.Download;
import org.keelrow.keeper.wire.Packet;
import org.keelrow.keeper.wire.Patience;
import org.keelrow.net.Connection;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.FrameHandler;
import org.keelrow.net.Identity;
import org.keelrow.net.Transport;

@Timeout(60)
class SlowCopyTest {
  @Test
  void aCopyThatTricklesInForEverIsGivenUp() throws Exception {
    AtomicInteger parts = new AtomicInteger();
    try (Transport keeper = new Transport(Identity.generate(), null, 1);
        Transport reader = new Transport(Identity.generate(), null, 1)) {
      Fingerprint node = reader.identity().fingerprint();
      FrameHandler trickle =
          new FrameHandler() {
            @Override
            public void onFrame(Connection connection, byte[] frame) {
              LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
              connection.send(new Packet(node, part(parts.incrementAndGet())).encode());
            }
          };
      try (var listener = keeper.listen(Keepers.freeAddress(), _ -> true, trickle);
          Download download = new Download(reader, listener.endpoint(), node)) {
        assertThatThrownBy(() -> download.readCopy(part(0), _ -> {}))
            .isInstanceOf(IOException.class)
            .hasMessageContaining("too slow");
      }
    }
    assertThat(parts).hasValueGreaterThan(1);
  }

  @Test
  void aReaderThatFindsTwoKeepersTooSlowWaitsLonger() throws Exception {
    Patience patience = new Patience();
    for (int keeper = 0; keeper < 2; keeper++) {
      assertThatThrownBy(() -> fetchInSixSeconds(patience)).hasMessageContaining("too slow");
    }
    assertThat(fetchInSixSeconds(patience)).isInstanceOf(Copy.class);
  }

  private static Message fetchInSixSeconds(Patience patience) throws Exception {
    try (Transport keeper = new Transport(Identity.generate(), null, 1);
        Transport reader = new Transport(Identity.generate(), null, 1)) {
      Fingerprint node = reader.identity().fingerprint();
      FrameHandler slow =
          (connection, _) -> {
            var _ =
                keeper
                    .scheduler()
                    .schedule(
                        () -> connection.send(new Packet(node, part(0)).encode()),
                        6000,
                        MILLISECONDS);
          };
      try (var listener = keeper.listen(Keepers.freeAddress(), _ -> true, slow);
          Download download = new Download(reader, listener.endpoint(), node, patience)) {
        return download.fetch(List.of());
      }
    }
  }

  private static Copy part(int number) {
    return new Copy(Position.START, number, false, new byte[0]);
  }
}
