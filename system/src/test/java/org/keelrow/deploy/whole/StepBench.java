package org.keelrow.deploy.whole;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.JsonFormat;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.keelrow.api.CommandStream;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.ObjectQuery;
import org.keelrow.api.v1.Operation;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;

/**
 * Times each kind of step through each interface, on new contracts and on those with thousands of
 * updates behind them. Run it with {@code -Dtest=StepBench -Dtest.flags=}. To time the command line
 * too, name its script in {@code bench.command}.
 */
class StepBench extends ApiOnNetworkTestBase {
  private static final int CONTRACTS = Integer.getInteger("bench.contracts", 10);
  private static final int STREAMED = Integer.getInteger("bench.streamed", 30_000);
  private static final int BOOK = Integer.getInteger("bench.book", 10_000);
  private static final String COMMAND = System.getProperty("bench.command", "");
  private static final int CALLS = 31;
  private static final int COMMANDS = 3;
  private static final int BATCH = 250;
  private static final String BALANCE =
      "terms { balance { stakes { first: 20000 second: 20000 } maturity: 500000 } }";

  private interface Sender {
    void send(int number) throws Exception;
  }

  private final KeelrowClient alice = client("alice");
  private final HttpClient http = HttpClient.newHttpClient();
  private final URI node = address("alice");
  private final String token = network.home("alice").operatorToken();
  private final List<String> forwards = new ArrayList<>();
  private final List<String> balances = new ArrayList<>();
  private long collateral = 10_000_000;

  @Test
  @Timeout(1800)
  void run() throws Exception {
    for (int i = 0; i < CONTRACTS; i++) {
      String forward = FORWARD.formatted("X").replace("lots: 30", "lots: 3000");
      forwards.add(
          done("alice", "open { peer: 'bob' confirm: true reference: 'F%d' %s }", i, forward)
              .getId());
      balances.add(done("alice", "open { peer: 'bob' %s }", BALANCE).getId());
    }
    oneByOne("new");
    for (int round = 0; round < 3; round++) {
      stream("mark", STREAMED, this::mark);
      stream("mark with no age", STREAMED, this::ageless);
      stream("payment", STREAMED, this::payment);
    }
    Request open = request("alice", "open { peer: 'bob' %s }".formatted(BALANCE));
    stream(
        "open",
        BOOK,
        i -> {
          Request.Builder next = open.toBuilder().setRequestId("open " + i);
          next.getOpenBuilder().setReference("B" + i);
          return next.build();
        });
    oneByOne("old");
  }

  private Request mark(int i) {
    return ageless(i).toBuilder().setAgeMs(0).build();
  }

  private Request byReference(int i) {
    Request.Builder request = mark(i).toBuilder();
    request.getUpdateBuilder().setContract("F" + i % CONTRACTS);
    return request.build();
  }

  private Request ageless(int i) {
    return update(forwards, i, Operation.newBuilder().setMark(1_500_000 + i));
  }

  private Request payment(int i) {
    return update(balances, i, Operation.newBuilder().setPay(1));
  }

  private Request unwind(int i) {
    var lot = Operation.Unwind.newBuilder().setLots(1).setPrice(1_500_000);
    return update(forwards, i, Operation.newBuilder().setUnwind(lot));
  }

  private Request topUp(int i) {
    var more = Operation.Collateral.newBuilder().setBuyer(++collateral).setSeller(20_000_000);
    Request request = update(forwards, i, Operation.newBuilder().setCollateral(more));
    var query = ObjectQuery.newBuilder().setId(request.getUpdate().getContract()).build();
    long seen = alice.calls().getContract(query).getState().getVersion();
    return request.toBuilder().setSeenVersion(seen).build();
  }

  private static Request update(List<String> contracts, int i, Operation.Builder operation) {
    Request.Builder request = Request.newBuilder().setRequestId(UUID.randomUUID().toString());
    request.getUpdateBuilder().setContract(contracts.get(i % CONTRACTS)).setOperation(operation);
    return request.build();
  }

  private void oneByOne(String age) throws Exception {
    oneByOne(age + " mark", this::mark);
    oneByOne(age + " mark with no age", this::ageless);
    oneByOne(age + " payment", this::payment);
    oneByOne(age + " top-up", this::topUp);
    oneByOne(age + " unwind", this::unwind);
    oneByOne(age + " mark by reference", this::byReference);
    if (!COMMAND.isEmpty()) {
      command(age + " mark", _ -> "mark " + forwards.getFirst() + " 15001");
      command(age + " mark by reference", _ -> "mark F0 15001");
      command(age + " top-up", i -> "top-up F%d --to %d".formatted(i, (collateral += 100) / 100));
      command(age + " unwind", _ -> "unwind F0 --lots 1 --price 15000");
    }
  }

  private void command(String name, IntFunction<String> words) throws Exception {
    String took =
        time(
            COMMANDS,
            i -> {
              String line = "%s contract %s --node %s".formatted(COMMAND, words.apply(i), node);
              var process = new ProcessBuilder(line.split(" ")).redirectErrorStream(true);
              process.environment().put("KEELROW_TOKEN", token);
              Process run = process.start();
              String said = run.inputReader().readAllAsString();
              assertThat(run.waitFor()).as(said).isZero();
            });
    System.out.printf("%-22s command line %s%n", name, took);
  }

  private void oneByOne(String name, IntFunction<Request> kind) throws Exception {
    System.out.printf(
        "%-22s gRPC %s, JSON %s%n",
        name, time(CALLS, i -> byGrpc(kind.apply(i))), time(CALLS, i -> byJson(kind.apply(i))));
  }

  private static String time(int count, Sender sender) throws Exception {
    double[] ms = new double[count];
    for (int i = 0; i < ms.length; i++) {
      long began = System.nanoTime();
      sender.send(i);
      ms[i] = (System.nanoTime() - began) / 1e6;
    }
    Arrays.sort(ms);
    return "median %.1f ms, worst %.0f".formatted(ms[ms.length / 2], ms[ms.length - 1]);
  }

  private void byGrpc(Request request) {
    requireDone(alice.calls().execute(request));
  }

  private void byJson(Request request) throws Exception {
    var post =
        HttpRequest.newBuilder(node.resolve("/keelrow.v1.Keelrow/Execute"))
            .header("Authorization", "Bearer " + token)
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(JsonFormat.printer().print(request)));
    assertThat(http.send(post.build(), HttpResponse.BodyHandlers.ofString()).body())
        .contains("DONE");
  }

  private void stream(String name, int count, IntFunction<Request> kind)
      throws InterruptedException {
    BlockingQueue<Result> results = new LinkedBlockingQueue<>();
    var listener =
        new CommandStream.Listener() {
          @Override
          public void onResults(List<Result> some) {
            results.addAll(some);
          }

          @Override
          public void onEnd(@Nullable Throwable failure) {}
        };
    Duration cpu = cpu();
    long began = System.nanoTime();
    try (CommandStream stream = alice.stream(listener)) {
      for (int sent = 0, ended = 0; ended < count; ended++) {
        for (; sent < count && sent - ended < 8 * BATCH; sent += BATCH) {
          stream.send(IntStream.range(sent, sent + BATCH).mapToObj(kind).toList());
        }
        requireDone(results.take());
      }
    }
    System.out.printf(
        "%-22s stream %.0f a second, %d us of CPU each%n",
        name,
        count * 1e9 / (System.nanoTime() - began),
        cpu().minus(cpu).dividedBy(count).toNanos() / 1000);
  }

  private static Duration cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  private static void requireDone(Result result) {
    if (result.getOutcome() != Result.Outcome.DONE) {
      throw new AssertionError(result);
    }
  }
}
