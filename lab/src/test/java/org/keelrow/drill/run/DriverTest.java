package org.keelrow.drill.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.grpc.GrpcService;
import io.grpc.stub.StreamObserver;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.KeelrowGrpc;
import org.keelrow.api.v1.NodeQuery;
import org.keelrow.api.v1.NodeStatus;
import org.keelrow.api.v1.RequestBatch;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.ResultBatch;
import org.keelrow.drill.market.Deal;
import org.keelrow.drill.market.Market;
import org.keelrow.drill.scenario.ScenarioFile;
import org.keelrow.protocol.crypto.Hash;

class DriverTest {
  private final Threads threads = new Threads();
  private final Recorder recorder = new Recorder(threads);
  private final List<String> asked = new CopyOnWriteArrayList<>();
  private final List<String> recorded = new CopyOnWriteArrayList<>();
  private final Server server =
      Server.builder()
          .http(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
          .service(GrpcService.builder().addService(new GrudgingNode()).build())
          .build();
  private NodeApi node;
  private Driver driver;

  @BeforeEach
  void start() {
    server.start().join();
    URI api = URI.create("http://127.0.0.1:" + server.activeLocalPort());
    node = new NodeApi("node", new KeelrowClient(api, "token"));
    driver = new Driver(List.of(node), Share.ALL, recorder);
    recorder.add(
        new Observer() {
          @Override
          public void onSent(Call call) {
            recorded.add("sent");
          }

          @Override
          public void onResult(Call call, Result result, long nanos) {
            recorded.add(result.getOutcome().name());
          }
        });
    threads.start("driver", driver::loop);
  }

  @AfterEach
  void stop() {
    threads.close();
    server.stop().join();
  }

  private Result offer(Duration late) {
    Deal deal = new Market(ScenarioFile.parse("book.contracts = 1", "one", 1)).book().getFirst();
    CompletableFuture<Result> outcome = new CompletableFuture<>();
    long due = System.nanoTime() - late.toNanos();
    driver.submit(
        () ->
            driver.offer(
                0,
                Requests.mark(Hash.ZERO, 1),
                deal,
                due,
                (result, _) -> outcome.complete(result)));
    Result result = threads.supervise(outcome::join);
    driver.awaitRecorded();
    return result;
  }

  @Test
  void repeatsARequestUnderItsIdUntilItHasAnOutcome() {
    assertThat(offer(Duration.ZERO).getOutcome()).isEqualTo(Result.Outcome.DONE);

    assertThat(asked).hasSize(4).containsOnly(asked.getFirst());
    assertThat(recorded).containsExactly("sent", "DONE");
  }

  @Test
  void trafficThatIsTooLateFailsUnsent() {
    Result result = offer(Driver.PATIENCE.plusSeconds(1));

    assertThat(result.getOutcome()).isEqualTo(Result.Outcome.FAILED);
    assertThat(Requests.failureOf(result)).isEqualTo("UNSENT");
    assertThat(asked).isEmpty();
    assertThat(recorded).isEmpty();
  }

  @Test
  void trafficForANodeThatIsAwayFailsAsUnreachable() {
    node.setFaults(true, false);

    assertThat(offer(Driver.PATIENCE.plusSeconds(1)).getCode()).isEqualTo(ErrorCode.UNREACHABLE);
  }

  /** Breaks the stream, then says pending, then overloaded, and only then done. */
  private final class GrudgingNode extends KeelrowGrpc.KeelrowImplBase {
    @Override
    public void getNode(NodeQuery query, StreamObserver<NodeStatus> reply) {
      reply.onNext(NodeStatus.newBuilder().setReady(true).build());
      reply.onCompleted();
    }

    @Override
    public StreamObserver<RequestBatch> executeStream(StreamObserver<ResultBatch> results) {
      return new StreamObserver<>() {
        @Override
        public void onNext(RequestBatch batch) {
          asked.add(batch.getRequests(0).getRequestId());
          Result.Builder result = Result.newBuilder().setTag(batch.getRequests(0).getTag());
          switch (asked.size()) {
            case 1 -> {
              results.onError(io.grpc.Status.UNAVAILABLE.asException());
              return;
            }
            case 2 -> result.setOutcome(Result.Outcome.PENDING);
            case 3 -> result.setOutcome(Result.Outcome.FAILED).setCode(ErrorCode.OVERLOADED);
            default -> result.setOutcome(Result.Outcome.DONE);
          }
          results.onNext(ResultBatch.newBuilder().addResults(result).build());
        }

        @Override
        public void onError(Throwable failure) {}

        @Override
        public void onCompleted() {}
      };
    }
  }
}
