package org.keelrow.deploy.whole;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.deploy.whole.OneJvmNetwork.ALICE;
import static org.keelrow.deploy.whole.OneJvmNetwork.BOB;
import static org.keelrow.deploy.whole.OneJvmNetwork.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.net.ProcessConfig;
import org.keelrow.node.Node;
import org.keelrow.protocol.command.Command;

@Timeout(240)
class LostBlocksOnNetworkTest {
  @TempDir Path folder;

  @Test
  void aNodeWithAnEmptyDiskNoticesThatTheLedgerHasLostItsTransfer() throws Exception {
    try (OneJvmNetwork network = new OneJvmNetwork(folder.resolve("network"))) {
      network.start();
      network.stopReplicas();
      for (ProcessConfig replica : network.replicas()) {
        copy(replica.data(), folder.resolve(replica.name()));
      }
      network.startReplicas();
      network.run("alice", ALICE, "pay", new Command.Transfer(BOB, 500));
      network.stop("alice");
      network.stopReplicas();
      for (ProcessConfig replica : network.replicas()) {
        Files.move(replica.data(), folder.resolve(replica.name() + ".lost"));
        Files.move(folder.resolve(replica.name()), replica.data());
      }
      network.startReplicas();
      ProcessConfig alice = network.home("alice").config();
      Files.move(alice.data(), folder.resolve("alice.lost"));

      assertThat(followsTheLedger(alice)).isFalse();

      Path waiver = Files.createFile(alice.data().resolve("accept-ledger-loss"));
      network.start("alice");
      network.run("alice", ALICE, "pay again", new Command.Transfer(BOB, 7));
      network.stop("alice");
      assertThat(waiver).doesNotExist();
      Files.move(alice.data(), folder.resolve("alice.lost again"));
      assertThat(followsTheLedger(alice)).as("once the loss is accepted").isTrue();
    }
  }

  private static boolean followsTheLedger(ProcessConfig config) throws Exception {
    try (Node node = new Node(config)) {
      var start =
          new FutureTask<>(
              () -> {
                node.start();
                return true;
              });
      Thread thread = Thread.ofPlatform().start(start);
      try {
        await("it decides", () -> start.isDone() || differs(node));
        return start.isDone() && start.get(0, SECONDS);
      } finally {
        thread.interrupt();
        thread.join();
      }
    }
  }

  private static boolean differs(Node node) {
    return node.problems().now().stream().anyMatch(one -> one.cause().equals("ledger_differs"));
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }
}
