package org.keelrow.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.linecorp.armeria.client.ClientFactory;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServiceRequestContext;
import com.linecorp.armeria.server.grpc.GrpcService;
import io.grpc.stub.StreamObserver;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.keelrow.api.v1.EventPage;
import org.keelrow.api.v1.EventQuery;
import org.keelrow.api.v1.KeelrowGrpc;
import org.keelrow.api.v1.NodeQuery;
import org.keelrow.api.v1.NodeStatus;

/** Against a mock node. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KeelrowClientTest {
  private static final NodeStatus SERVING =
      NodeStatus.newBuilder().setEpoch(2).setReady(true).build();

  private final CompletableFuture<Void> retired = new CompletableFuture<>();
  private final Server server =
      Server.builder()
          .http(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
          .requestTimeoutMillis(0)
          .idleTimeout(Duration.ofHours(1))
          .service(GrpcService.builder().addService(new Node()).build())
          .build();
  private final ClientFactory connections = KeelrowClient.connections().workerGroup(1).build();
  private final URI address;

  KeelrowClientTest() {
    server.start().join();
    address = URI.create("http://127.0.0.1:" + server.activeLocalPort());
  }

  @AfterEach
  void stop() {
    var _ = connections.closeAsync();
    var _ = server.closeAsync();
  }

  @Test
  void aCallbackMayMakeTheFirstCallToANodeWithAStandby() {
    var client = new KeelrowClient(List.of(address, address), "token", connections);
    var answer = new CompletableFuture<NodeStatus>();

    connections
        .eventLoopGroup()
        .execute(() -> client.async().getNode(NodeQuery.getDefaultInstance(), into(answer)));

    assertThat(answer.join()).isEqualTo(SERVING);
  }

  @Test
  void aCallOutlastsAProxysGoodbye() {
    var client = new KeelrowClient(address, "token", connections);

    EventPage page = client.calls().listEvents(EventQuery.newBuilder().setWaitMs(2500).build());

    assertThat(page.getCursor()).isOne();
  }

  @Test
  void closingDoesNotWaitForSuchACall() {
    var answer = new CompletableFuture<EventPage>();
    new KeelrowClient(address, "token", connections)
        .async()
        .listEvents(EventQuery.newBuilder().setWaitMs(3_600_000).build(), into(answer));
    retired.join();

    connections.close();

    assertThat(answer).failsWithin(Duration.ofSeconds(30)).withThrowableThat().havingCause();
  }

  private static <A> StreamObserver<A> into(CompletableFuture<A> answer) {
    return new StreamObserver<>() {
      @Override
      public void onNext(A value) {
        answer.complete(value);
      }

      @Override
      public void onError(Throwable failure) {
        answer.completeExceptionally(failure);
      }

      @Override
      public void onCompleted() {}
    };
  }

  private final class Node extends KeelrowGrpc.KeelrowImplBase {
    @Override
    public void getNode(NodeQuery query, StreamObserver<NodeStatus> answer) {
      answer.onNext(SERVING);
      answer.onCompleted();
    }

    /** It retires the connection first, as nginx does after 1,000 calls. */
    @Override
    public void listEvents(EventQuery query, StreamObserver<EventPage> answer) {
      var call = ServiceRequestContext.current();
      var _ = call.initiateConnectionShutdown(Duration.ZERO);
      var _ = call.eventLoop().schedule(() -> retired.complete(null), 200, TimeUnit.MILLISECONDS);
      var _ =
          call.eventLoop()
              .schedule(
                  () -> {
                    answer.onNext(EventPage.newBuilder().setCursor(1).build());
                    answer.onCompleted();
                  },
                  query.getWaitMs(),
                  TimeUnit.MILLISECONDS);
    }
  }
}
