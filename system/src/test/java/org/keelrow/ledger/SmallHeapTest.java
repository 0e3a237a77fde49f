package org.keelrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.keelrow.ledger.wire.Caller;
import org.keelrow.ledger.wire.Request;
import org.keelrow.ledger.wire.Traffic;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;

/** Clients ask a replica process for several times its heap. */
@Execution(CONCURRENT)
@Timeout(180)
class SmallHeapTest {
  private static final String[] FLAGS = {
    "-Xmx96m", "-XX:+ExitOnOutOfMemoryError", "-XX:TieredStopAtLevel=1"
  };
  private static final Duration LIMIT = Duration.ofMinutes(1);

  @TempDir Path folder;

  @Test
  void followersOfManyAccountsAreRefusedWhileOthersGoOn() throws Exception {
    try (var net = new TestNetwork(folder, 1, 2, TestNetwork.params(200, 30));
        var processes = new ReplicaProcesses(folder, net, FLAGS)) {
      processes.start(0);
      net.settle();
      var follow = new Request.Follow(IntStream.range(0, 50_000).boxed().toList(), null, null);

      List<Caller> callers = connect(net, 200);
      List<String> outcomes = new ArrayList<>();
      for (Caller caller : callers) {
        outcomes.add(outcome(caller.call(follow, _ -> true, LIMIT)).join());
      }

      assertThat(outcomes).contains("answered").anyMatch(why -> why.contains("followed accounts"));
      var recorder = new Recorder();
      net.client.follow(List.of(1), recorder);
      recorder.awaitCurrent();
      assertThat(net.client.submit(net.tx(0, new Item.Transfer(0, 1, 5))).get().isQueued())
          .isTrue();

      callers.forEach(Caller::close);
      Caller later = connect(net, 1).getFirst();
      Await.until(
          "room again",
          () -> outcome(later.call(follow, _ -> true, LIMIT)).join().equals("answered"));
    }
  }

  /** With no quorum, every request is held for seconds. */
  @Test
  void requestsThatCannotBeAnsweredAreRefusedBeforeTheyFillTheHeap() throws Exception {
    try (var net = new TestNetwork(folder, 3, 2, TestNetwork.params(200, 30));
        var processes = new ReplicaProcesses(folder, net, FLAGS)) {
      processes.start(0);
      List<Caller> callers = connect(net, 100);
      // The first part finds room, and the second does not.
      var submit =
          new Request.Submit(
              Traffic.TRANSACTIONS, List.of(Blob.EMPTY, new Blob(new byte[1_000_000])));

      List<CompletableFuture<String>> outcomes = new ArrayList<>();
      for (int i = 0; i < 300; i++) {
        Caller caller = callers.get(i % callers.size());
        outcomes.add(outcome(caller.call(submit, In::u8, LIMIT)));
        var _ = outcome(caller.call(new Request.Describe(), In::u8, LIMIT)).join();
      }
      for (Caller caller : callers) {
        for (int i = 0; i < 1000; i++) {
          outcomes.add(outcome(caller.call(new Request.Survey(), In::u8, LIMIT)));
        }
      }

      assertThat(outcomes.stream().map(CompletableFuture::join).distinct())
          .anyMatch(why -> why.contains("too many submissions"))
          .anyMatch(why -> why.contains("too many open requests"));
      Await.until("it still answers", () -> net.client.describe(0).get().isPresent());
    }
  }

  private static List<Caller> connect(TestNetwork net, int count) throws Exception {
    Await.until("it listens", () -> net.client.describe(0).get().isPresent());
    List<Caller> callers =
        Stream.generate(() -> new Caller(net.transport, net.seats.get(0), net.network.id()))
            .limit(count)
            .toList();
    Await.until("connections", () -> callers.stream().allMatch(Caller::isConnected));
    return callers;
  }

  private static CompletableFuture<String> outcome(CompletableFuture<?> reply) {
    return reply.handle((_, thrown) -> thrown == null ? "answered" : thrown.toString());
  }
}
