package org.keelrow.ledger.feed;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.keelrow.ledger.Await;
import org.keelrow.ledger.share.Client;
import org.keelrow.ledger.wire.Frames;
import org.keelrow.ledger.wire.Request;
import org.keelrow.net.Address;
import org.keelrow.net.Connection;
import org.keelrow.net.Identity;
import org.keelrow.net.Transport;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.ledger.StatusSnapshot;

/** Followers that stop reading. */
@Execution(CONCURRENT)
@Timeout(180)
class StalledFollowerTest {
  private final Feed feed = new Feed();

  @Test
  void noneKeepsABlockAliveThatTheFeedHasDropped() throws Exception {
    long large = Long.MAX_VALUE / 2;
    // More than the sockets' buffers hold.
    publish(Collections.nCopies(600_000, new Status.Balance(1, large, large, large, large, large)));
    var served = new CompletableFuture<Connection>();
    var stalled = new CompletableFuture<Boolean>();
    try (var transport = new Transport(Identity.generate(), null, 2);
        var snapshots =
            new Snapshots((_, _) -> new StatusSnapshot(block(0, List.of()), Stream::empty))) {
      var replica =
          transport.listen(
              Address.loopback(0),
              _ -> true,
              (from, _) -> {
                var _ =
                    new Subscription(
                        feed,
                        snapshots,
                        from,
                        part -> from.send(Frames.reply(1, part)),
                        new Request.Follow(null, 0L, null));
                served.complete(from);
              });
      transport
          .connectOnDemand(
              replica.endpoint(),
              (from, _) -> {
                from.pauseReading();
                stalled.complete(true);
              })
          .send(new byte[1]);
      stalled.get();
      publish(List.of());
      assertThat(served.get().isOpen()).isTrue();

      while (feed.at(1) != null) {
        publish(List.of());
      }

      Await.until("it is disconnected", () -> !served.get().isOpen());
    }
  }

  @Test
  void oneAddressHoldsEightSnapshotsAtMostAndDelaysNoOther() throws Exception {
    BlockingQueue<String> taken = new LinkedBlockingQueue<>();
    List<CompletableFuture<Void>> unsent = new ArrayList<>();
    try (var snapshots =
        new Snapshots((_, _) -> new StatusSnapshot(block(0, List.of()), Stream::empty))) {
      for (int i = 0; i <= 100; i++) {
        String host = i < 100 ? "greedy" : "other";
        Snapshots.Sending sending = snapshots.take(new Client(host, i), null, Blob.EMPTY);
        unsent.add(sending.done);
        sending.taken.thenRun(() -> taken.add(host));
      }
      for (int i = 0; i < 8; i++) {
        assertThat(taken.poll(60, SECONDS)).isEqualTo("greedy");
      }
      assertThat(taken.poll(60, SECONDS)).isEqualTo("other");

      unsent.getLast().complete(null);
      unsent.getFirst().complete(null);
      assertThat(taken.poll(30, SECONDS)).isEqualTo("greedy");
    }
  }

  private void publish(List<Status> statuses) {
    feed.add(block(feed.height() + 1, statuses));
    feed.release(feed.height() + 1);
  }

  private static Block block(long height, List<Status> statuses) {
    return new Block(height, false, List.of(), statuses);
  }
}
