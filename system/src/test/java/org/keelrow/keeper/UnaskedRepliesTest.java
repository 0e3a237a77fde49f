package org.keelrow.keeper;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.keelrow.keeper.client.FollowedLog;
import org.keelrow.keeper.client.LogFollower;
import org.keelrow.keeper.quorum.Backoff;
import org.keelrow.keeper.quorum.Message.Report;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Promise;
import org.keelrow.keeper.quorum.Status;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.keeper.wire.Packet;
import org.keelrow.net.Address;
import org.keelrow.net.Connection;
import org.keelrow.net.Endpoint;
import org.keelrow.net.FrameHandler;
import org.keelrow.net.Identity;
import org.keelrow.net.Transport;

@Timeout(180)
class UnaskedRepliesTest {
  @Test
  void aStandbyCutsOffAKeeperThatReportsMoreThanItWasAsked() throws Exception {
    Identity node = Identity.generate();
    var report = new Report(0, Status.CURRENT, Promise.NONE, Position.START, 0, true, false);
    byte[] reply = new Packet(node.fingerprint(), report).encode();
    CountDownLatch closed = new CountDownLatch(2);
    FrameHandler wordy =
        new FrameHandler() {
          @Override
          public void onFrame(Connection from, byte[] frame) {
            from.send(reply);
            from.send(reply);
          }

          @Override
          public void onClose(Connection connection) {
            closed.countDown();
          }
        };
    try (Transport keeper = new Transport(Identity.generate(), null, 1);
        Transport transport = new Transport(node, null, 1)) {
      var copy =
          new Paired(List.of(keeper.listen(Address.loopback(0), _ -> true, wordy).endpoint()));
      var follows =
          new FutureTask<>(
              () ->
                  FollowedLog.untilDue(
                      transport, new LogKey(node), new MapCache(), new Backoff(), copy));
      Thread standby = Thread.ofPlatform().start(follows);
      try {
        assertThat(closed.await(60, SECONDS)).as("it is cut off each time").isTrue();
        assertThat(follows).isNotDone();
      } finally {
        standby.interrupt();
        standby.join();
      }
    }
  }

  private record Paired(List<Endpoint> wantedKeepers) implements FollowedLog.Copy {
    @Override
    public boolean isPaired() {
      return true;
    }

    @Override
    public boolean hasJustBooted() {
      return true;
    }

    @Override
    public boolean seesLedger() {
      return true;
    }

    @Override
    public boolean hasLastRecovery() {
      return false;
    }

    @Override
    public boolean tend(LogFollower follower) {
      return true;
    }
  }
}
