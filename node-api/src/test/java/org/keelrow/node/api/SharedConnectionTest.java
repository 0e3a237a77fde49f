package org.keelrow.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.linecorp.armeria.client.ClientFactory;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.keelrow.api.CommandStream;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.AccessToken.Role;
import org.keelrow.api.v1.EventPage;
import org.keelrow.api.v1.EventQuery;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;

/** A stream that one end does not read leaves room for the other calls on its connection. */
@Timeout(120)
class SharedConnectionTest extends ScriptedApiTestBase {
  @Override
  ApiLimits limits() {
    Duration gap = ApiLimits.DEFAULT.pingGap();
    return new ApiLimits(384 << 20, 100, 100, 1000, gap, gap, ApiLimits.DEFAULT.requestLimit());
  }

  @Test
  void aStreamThatTheNodeHoldsBackStopsNoOtherCall() throws Exception {
    host.script = command -> command instanceof Command.Update ? null : Reply.Done.with(1);
    try (ClientFactory shared = KeelrowClient.connections().build()) {
      var busy = new KeelrowClient(address(), token("alice", Role.TRADING).getSecret(), shared);
      var other = new KeelrowClient(address(), host.operatorToken(), shared);
      assertAnswers(other, 1);
      // The node stops reading after about 12,000 of these, and the rest are several MiB.
      CommandStream stream = busy.stream(new Collector());
      Request.Builder unanswered = mark("alice").setWaitMs(600_000);
      for (int batch = 0; batch < 60; batch++) {
        stream.send(
            IntStream.range(1000 * batch, 1000 * batch + 1000)
                .mapToObj(n -> unanswered.setRequestId("r" + n).build())
                .toList());
      }
      while (host.submitted.size() < 10_000) {
        Thread.sleep(10);
      }
      assertAnswers(other, 20);
      assertThat(host.submitted.size()).isLessThan(30_000);
      stream.cancel();
    }
  }

  @Test
  void eventsThatTheClientLeavesUnreadStopNoOtherCall() throws Exception {
    host.events = LongStream.rangeClosed(1, 10_000).mapToObj(SharedConnectionTest::event).toList();
    try (ClientFactory shared = KeelrowClient.connections().build()) {
      var client = new KeelrowClient(address(), host.operatorToken(), shared);
      assertAnswers(client, 1);
      var watcher = new ReadsOnePage(new CompletableFuture<>());
      client
          .async()
          .watchEvents(
              EventQuery.newBuilder().setParty("alice").setPageSize(1000).build(), watcher);
      assertThat(watcher.first().get().getEventsCount()).isPositive();
      assertAnswers(client, 20);
    }
  }

  /** The calls are spread out, so that the stream has filled its window before the last. */
  private static void assertAnswers(KeelrowClient client, int times) throws InterruptedException {
    Request.Builder request = Request.newBuilder().setParty("bob").setRequestId("other");
    request.getTransferBuilder().setTo("alice").setAmount(1);
    for (int call = 0; call < times; call++) {
      assertThat(client.calls().execute(request.build()).getOutcome())
          .isEqualTo(Result.Outcome.DONE);
      Thread.sleep(50);
    }
  }

  private static Event event(long number) {
    return new Event(
        number, 1, Event.Kind.CONTRACT_FAILED, Hash.ZERO, -1, 0, 0, 0, "x".repeat(150));
  }

  private record ReadsOnePage(CompletableFuture<EventPage> first)
      implements ClientResponseObserver<EventQuery, EventPage> {
    @Override
    public void beforeStart(ClientCallStreamObserver<EventQuery> call) {
      call.disableAutoRequestWithInitial(1);
    }

    @Override
    public void onNext(EventPage page) {
      first.complete(page);
    }

    @Override
    public void onError(Throwable failure) {
      first.completeExceptionally(failure);
    }

    @Override
    public void onCompleted() {
      first.completeExceptionally(new AssertionError("the stream ended with no page"));
    }
  }
}
