package org.keelrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.net.Monitor;

/** Replicas that cannot be dialled, and call from other hosts than their listed ones. */
@Execution(ExecutionMode.CONCURRENT)
@Timeout(240)
class BehindRoutersTest {
  @TempDir Path folder;
  private final Map<Integer, LedgerServer> servers = new HashMap<>();
  private TestNetwork net;
  private Routers routers;

  @BeforeEach
  void plan() throws IOException {
    net = new TestNetwork(folder, 3, 2, TestNetwork.params(100, 60));
    routers = new Routers(net);
  }

  @AfterEach
  void stop() throws IOException {
    for (LedgerServer server : servers.values()) {
      server.close();
    }
    routers.close();
    net.close();
  }

  @Test
  void aLeaderThatCannotBeDialledIsReplacedAndNamed() throws Exception {
    start(0, 1, 2);
    int leader = net.settle();
    int other = (leader + 1) % 3;
    routers.shut(leader);
    awaitBlocksAt(other);
    Await.until("it gives up the lead", () -> !server(leader).log().leads());
    awaitDoubtOf("127.0.1." + (leader + 1), other);
  }

  /** Nothing tells such a replica from a copy of its key and data, while the true one is down. */
  @ParameterizedTest(name = "the leader dies: {0}")
  @ValueSource(booleans = {true, false})
  void oneThatCannotBeDialledMakesNoMajorityUntilItCan(boolean leaderDies) throws Exception {
    start(0, 1, 2);
    int leader = net.settle();
    int hidden = (leader + 1) % 3;
    int survivor = leaderDies ? (leader + 2) % 3 : leader;
    Chain furthest = server(leader).chain();
    routers.shut(hidden);
    Objects.requireNonNull(servers.remove(3 - hidden - survivor)).close();
    long height = furthest.height();
    Thread.sleep(10_000);
    // One block may have been on its way.
    assertThat(server(survivor).chain().height()).isLessThanOrEqualTo(height + 1);
    assertThat(server(hidden).chain().height()).isLessThanOrEqualTo(height + 1);

    routers.open(hidden);
    awaitBlocksAt(survivor);
  }

  private void awaitBlocksAt(int seat) throws Exception {
    long height = server(seat).chain().height();
    Await.until("more blocks", () -> server(seat).chain().height() > height + 10);
  }

  private void awaitDoubtOf(String host, int seat) throws Exception {
    Await.until(
        "a warning",
        () ->
            Monitor.ask(net.config(seat)).stream()
                .flatMap(report -> report.problems().stream())
                .anyMatch(
                    problem ->
                        problem.cause().equals("replica_unproven")
                            && problem.detail().startsWith("is called from " + host)));
  }

  private void start(int... seats) {
    for (int seat : seats) {
      servers.put(seat, new LedgerServer(routers.config(seat)));
    }
  }

  private LedgerServer server(int seat) {
    return Objects.requireNonNull(servers.get(seat));
  }
}
