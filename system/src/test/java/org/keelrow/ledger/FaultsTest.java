package org.keelrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.client.Receipt;
import org.keelrow.ledger.client.ReplicaState;
import org.keelrow.ledger.client.ViewClock;
import org.keelrow.ledger.wire.Caller;
import org.keelrow.ledger.wire.Request;
import org.keelrow.ledger.wire.Traffic;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/** Whole replicas that fail, as their clients see it. */
@Execution(CONCURRENT)
@Timeout(180)
class FaultsTest {
  private static final int BLOCK_MS = 200;

  /** Ratis gives up after a pause of a minute by default; try {@code -Dpause.seconds=70}. */
  private static final Duration PAUSE = Duration.ofSeconds(Long.getLong("pause.seconds", 0));

  @TempDir Path folder;
  @RegisterExtension final ShowsLogs logs = new ShowsLogs(() -> folder);
  private int transfers;

  @Test
  void nothingAcknowledgedIsLostAsProcessesFreezeDieAndLoseTheirDisks() throws Exception {
    try (var net = new TestNetwork(folder, 3, 2, TestNetwork.params(BLOCK_MS, 30));
        var processes = new ReplicaProcesses(folder, net, "-Xmx256m", "-XX:TieredStopAtLevel=1")) {
      processes.start(0, 1, 2);
      var recorder = new Recorder();
      net.client.followAll(recorder);

      int paused = net.settle();
      // A transfer that came before its first snapshot would be in none of its blocks.
      recorder.awaitCurrent();
      processes.signal("STOP", paused);
      Disks.backUp(net.data(paused));
      transfer(net);
      recorder.awaitCurrent();
      Thread.sleep(PAUSE);
      processes.signal("CONT", paused);
      assertAllArrived(net, paused);

      transfer(net);
      processes.kill(0, 1, 2);
      Disks.rollBack(net.data(paused));
      processes.start(0, 1, 2);
      assertAllArrived(net, paused);

      int replaced = net.settle();
      transfer(net);
      processes.kill(replaced);
      net.replace(replaced);
      List.of(0, 1, 2).forEach(processes::writeConfig);
      processes.start(replaced);
      net.settle();
      // The newcomer is now part of every quorum, though the client has never heard of it.
      processes.kill((replaced + 1) % 3);
      transfer(net);
      assertAllArrived(net, replaced);

      recorder.awaitCurrent();
      List<Block> blocks = recorder.blocks();
      for (int i = 1; i < blocks.size(); i++) {
        assertThat(blocks.get(i).height()).isEqualTo(blocks.getFirst().height() + i);
      }
      assertThat(blocks.stream().mapToInt(Block::transactions).sum()).isEqualTo(transfers);
    }
  }

  @Test
  void anOutageMakesNoBlockLooksStaleAndIsNotMadeUpFor() throws Exception {
    try (var net = new TestNetwork(folder, 3, 2, TestNetwork.params(BLOCK_MS, 30))) {
      LedgerServer[] servers = new LedgerServer[3];
      for (int seat = 0; seat < 3; seat++) {
        servers[seat] = new LedgerServer(net.config(seat), 10);
      }
      int leader = net.settle();
      var recorder = new Recorder();
      try (LedgerClient atLeader = net.clientOf(leader)) {
        atLeader.followAll(recorder);
        transfer(net);
        Await.until("a snapshot's worth of blocks", () -> recorder.height() > 10);
        recorder.awaitCurrent();

        servers[(leader + 1) % 3].close();
        servers[(leader + 2) % 3].close();
        long lost = ViewClock.now();
        long height = atLeader.describe(0).get().orElseThrow().height();
        Thread.sleep(15L * BLOCK_MS);
        // A block that was on its way to the disks may still have landed.
        assertThat(recorder.height()).isLessThanOrEqualTo(height + 1);
        assertThat(recorder.claims).allMatch(claim -> claim.asOfNanos() - lost < 0);

        Disks.wipe(net.data((leader + 1) % 3));
        servers[(leader + 1) % 3] = new LedgerServer(net.config((leader + 1) % 3), 10);
        servers[(leader + 2) % 3] = new LedgerServer(net.config((leader + 2) % 3), 10);
        long back = ViewClock.now();
        recorder.awaitCurrent();
        Await.until("more blocks", () -> recorder.height() > height + 5);
        long made = recorder.height() - height;
        assertThat(made).isLessThanOrEqualTo(3 + (ViewClock.now() - back) / 1_000_000 / BLOCK_MS);
        assertAllArrived(net, (leader + 1) % 3);
      } finally {
        for (LedgerServer server : servers) {
          server.close();
        }
      }
    }
  }

  @Test
  void aReplicaWithNoQuorumHoldsOnlySoMuchAndSaysToRetry() throws Exception {
    try (var net = new TestNetwork(folder, 3, 2, TestNetwork.params(BLOCK_MS, 30));
        LedgerServer _ = new LedgerServer(net.config(0));
        var caller = new Caller(net.transport, net.seats.get(0), net.network.id())) {
      Await.until("a connection", caller::isConnected);
      var request =
          new Request.Submit(
              Traffic.TRANSACTIONS, Collections.nCopies(60, new Blob(new byte[16_000])));

      List<CompletableFuture<@Nullable Throwable>> outcomes = new ArrayList<>();
      for (int i = 0; i < 40; i++) {
        outcomes.add(
            caller
                .call(request, In::u8, Duration.ofMinutes(1))
                .handle((_, thrown) -> thrown.getCause()));
      }

      assertThat(outcomes)
          .map(CompletableFuture::join)
          .allMatch(thrown -> thrown instanceof Refused why && why.code() == Refusal.OVERLOADED)
          .map(String::valueOf)
          .anyMatch(refusal -> refusal.contains("too many submissions"))
          .anyMatch(refusal -> refusal.contains("quorum"));
      assertThat(net.client.describe(0).get())
          .contains(new ReplicaState(ReplicaState.Role.STARTING, 0));
    }
  }

  /** Returns as soon as the ledger has acknowledged one more transfer, before it is in a block. */
  private void transfer(TestNetwork net) throws Exception {
    var tx = net.tx(0, new Item.Transfer(transfers++, 1, 10));
    Await.until(
        "an acknowledgement",
        () -> {
          Receipt receipt = net.client.submit(tx).get();
          return receipt.isQueued() || receipt.code() == Refusal.ALREADY_DONE;
        });
  }

  private void assertAllArrived(TestNetwork net, int seat) throws Exception {
    net.settle(seat);
    try (LedgerClient one = net.clientOf(seat)) {
      long expected = TestNetwork.BALANCE + 10L * transfers;
      Await.until("every transfer", () -> TestNetwork.balance(one, 1).free() == expected);
    }
  }
}
