package org.keelrow.keeper;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.keeper.quorum.Message.Copy;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.wire.Packet;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Connection;
import org.keelrow.net.Endpoint;
import org.keelrow.net.FrameHandler;
import org.keelrow.net.Transport;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

@Timeout(180)
class LongReplyTest {
  @Test
  void aKeeperWhoseReplyIsOverEightKilobytesIsCutOffAndTheOthersSave(@TempDir Path folder)
      throws Exception {
    try (Keepers keepers = new Keepers(folder);
        Transport wordy = new Transport(keepers.identity(2), null, 1)) {
      Write large = new Write(Records.key(1, Records.Kind.NOTE, 1), new byte[8 << 10]);
      Copy reply = new Copy(Position.START, 0, true, Writes.encode(List.of(large)));
      byte[] tooLong = new Packet(keepers.node.fingerprint(), reply).encode();
      assertThat(Packet.decode(tooLong).message()).as("it is well formed").isInstanceOf(Copy.class);
      CountDownLatch closed = new CountDownLatch(2);
      FrameHandler handler =
          new FrameHandler() {
            @Override
            public void onFrame(Connection connection, byte[] frame) {
              connection.send(tooLong);
            }

            @Override
            public void onClose(Connection connection) {
              closed.countDown();
            }
          };
      keepers.begin(new MapCache());
      keepers.stop(2);
      List<Endpoint> endpoints = keepers.endpoints();
      wordy.listen(endpoints.get(2).address(), keepers.node.fingerprint()::equals, handler);
      try (TestNode node = new TestNode(keepers.node, endpoints, new MapCache())) {
        assertThat(closed.await(60, SECONDS)).as("it is cut off each time").isTrue();
        node.save(20);
        assertThat(node.log.keepersOutOfStep()).contains(endpoints.get(2));
      }
    }
  }
}
