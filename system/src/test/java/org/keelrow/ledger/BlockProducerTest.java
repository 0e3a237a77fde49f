package org.keelrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.ratis.server.raftlog.segmented.SlowDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.client.ReplicaState;
import org.keelrow.net.Endpoint;
import org.keelrow.protocol.chain.Item;

@Execution(CONCURRENT)
@Timeout(180)
class BlockProducerTest {
  @TempDir Path folder;

  @Test
  void noBlockIsMadeWhileTheLogIsTooSlowForClientsToStayCurrent() throws Exception {
    SlowDisk.install();
    try (var net = new TestNetwork(folder, 1, 2, TestNetwork.params(100, 30));
        LedgerServer _ = new LedgerServer(net.config(0))) {
      net.settle();
      var group = new UUID(net.network.id().w0(), net.network.id().w1());
      // Each write waits behind two or three of these, and so for a second or more.
      Queue<CompletableFuture<Boolean>> stalls = new ArrayDeque<>();
      IntStream.range(0, 3).forEach(_ -> stalls.add(SlowDisk.stall(group, 0)));
      long slowAt;
      try {
        slowAt = height(net);
        for (int i = 0; i < 12; i++) {
          Thread.sleep(500);
          stalls.remove().complete(true);
          stalls.add(SlowDisk.stall(group, 0));
        }
        // One block may have been on its way, and the probes for the next may have passed.
        assertThat(height(net)).isLessThanOrEqualTo(slowAt + 2);
      } finally {
        stalls.forEach(stall -> stall.complete(true));
      }

      Await.until("more blocks", () -> height(net) > slowAt + 5);
    }
  }

  private static long height(TestNetwork net) throws Exception {
    var state = new CompletableFuture<ReplicaState>();
    Await.until("its state", () -> net.client.describe(0).get().map(state::complete).isPresent());
    return state.get().height();
  }

  @Test
  void answersGetInThoughNobodyCanDialTheLeader() throws Exception {
    List<LedgerServer> servers = new ArrayList<>();
    try (var net = new TestNetwork(folder, 3, 2, TestNetwork.params(100, 60))) {
      for (int seat = 0; seat < 3; seat++) {
        servers.add(new LedgerServer(net.config(seat)));
      }
      int leader = net.settle();
      List<Endpoint> seen = new ArrayList<>(net.seats);
      seen.set(leader, new Endpoint(net.unusedAddress(), seen.get(leader).fingerprint()));
      servers.get((leader + 1) % 3).reseat(seen);
      servers.get((leader + 2) % 3).reseat(seen);
      try (LedgerClient atOther = net.clientOf((leader + 1) % 3);
          LedgerClient atThird = net.clientOf((leader + 2) % 3)) {
        var tx = net.tx(0, new Item.Transfer(0, 1, 10));
        Await.until(
            "a transfer in a block",
            () -> {
              atOther.submit(tx).get();
              return TestNetwork.balance(atOther, 1).free() == TestNetwork.BALANCE + 10;
            });
        assertThat(TestNetwork.balance(atThird, 1).free()).isEqualTo(TestNetwork.BALANCE + 10);
      }
    } finally {
      for (LedgerServer server : servers) {
        server.close();
      }
    }
  }
}
