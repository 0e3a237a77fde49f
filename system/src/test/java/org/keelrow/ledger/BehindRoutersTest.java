package org.keelrow.ledger;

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
  void aFollowerThatHasLostItsDiskFollowsALeaderThatCannotBeDialled() throws Exception {
    start(0, 1, 2);
    int leader = net.settle();
    int follower = (leader + 1) % 3;
    routers.shut(leader);
    server(follower).close();
    Disks.wipe(net.data(follower));
    start(follower);
    net.settle(follower);
  }

  @Test
  void oneThatCannotBeDialledLeadsAfterAllHaveRestarted() throws Exception {
    start(0, 1, 2);
    net.settle();
    routers.shut(0);
    for (int seat = 0; seat < 3; seat++) {
      server(seat).close();
    }
    start(0, 1, 2);
    net.settle();
    awaitLeadOfTheFirst();
  }

  @Test
  void aFounderThatCouldNeverBeDialledLeads() throws Exception {
    routers.shut(0);
    start(0, 1, 2);
    net.settle();
    awaitLeadOfTheFirst();
  }

  @Test
  void theOthersNameOneThatRestartsAtAnUnknownHost() throws Exception {
    start(0, 1, 2);
    net.settle();
    routers.shut(0);
    server(0).close();
    routers.move(0);
    start(0);
    awaitDoubtOf("127.0.2.1");
  }

  @Test
  void theKeyAloneProvesNothingBehindTheSameRouter() throws Exception {
    start(0, 1, 2);
    net.settle();
    routers.shut(0);
    server(0).close();
    Disks.wipe(net.data(0));
    start(0);
    awaitDoubtOf("127.0.1.1");
  }

  @ParameterizedTest(name = "the leader: {0}")
  @ValueSource(booleans = {true, false})
  void blocksGoOnBesideAnUnprovenReplicaWhenAnotherDies(boolean leaderDies) throws Exception {
    start(0, 1, 2);
    net.settle();
    routers.shut(0);
    server(0).close();
    Disks.wipe(net.data(0));
    start(0);
    int leader = net.settle();
    int survivor = leaderDies ? 3 - leader : leader;
    Objects.requireNonNull(servers.remove(3 - survivor)).close();
    long height = server(survivor).chain().height();
    Await.until("more blocks", () -> server(survivor).chain().height() > height + 10);
  }

  private void awaitDoubtOf(String host) throws Exception {
    net.settle(0);
    Await.until(
        "a warning",
        () ->
            Monitor.ask(net.config(1)).stream()
                .flatMap(report -> report.problems().stream())
                .anyMatch(
                    problem ->
                        problem.cause().equals("replica_unproven")
                            && problem.detail().startsWith("is called from " + host)));
  }

  /** If its log is the shorter one, another leads again after abstaining, and so gives it more. */
  private void awaitLeadOfTheFirst() throws Exception {
    Await.until(
        "replica 0 leads",
        () -> {
          if (net.settle() == 0) {
            return true;
          }
          server(1).log().resign("a test asks");
          server(2).log().resign("a test asks");
          return false;
        });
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
