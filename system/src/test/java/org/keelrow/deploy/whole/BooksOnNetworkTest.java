package org.keelrow.deploy.whole;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelrow.deploy.whole.OneJvmNetwork.ALICE;
import static org.keelrow.deploy.whole.OneJvmNetwork.BOB;
import static org.keelrow.deploy.whole.OneJvmNetwork.await;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.StatementQuery;
import org.keelrow.deploy.Folders;
import org.keelrow.net.ProcessConfig;
import org.keelrow.node.api.ApiServer;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.store.Records;

/** A statement's rows through the packing of their events and a restart. */
class BooksOnNetworkTest {
  /** History is packed after 72 blocks. A view is stale after 500 ms, so blocks are no shorter. */
  private static final Params QUICK = new Params(250, 300, 6, 24, Params.AS_MANY_AS_FIT, 1, 500);

  @TempDir Path folder;

  @Test
  void aRowNeverChangesAndNeverVanishes() throws Exception {
    try (OneJvmNetwork network = new OneJvmNetwork(folder, QUICK)) {
      Path file = network.home("alice").configFile();
      network.start();
      network.stop("alice");
      network.start(ProcessConfig.read(file));
      // With such short windows a transfer can expire, and only two that did not are needed.
      int[] tries = {0};
      await(
          "two transfers",
          () -> {
            network.submit("alice", ALICE, "pay " + tries[0]++, new Command.Transfer(BOB, 7)).get();
            return network.node("alice").lastEvent(ALICE) >= 4;
          });
      List<String> booked = rows(network);
      assertThat(booked).filteredOn(row -> row.contains(",-0.08,")).hasSizeGreaterThanOrEqualTo(2);

      byte[] events = Records.prefix(ALICE, Records.Kind.EVENTS);
      await(
          "the first events to leave the records",
          () -> {
            int[] left = {0};
            network.node("alice").store().scan(events, events, (_, _) -> ++left[0] > 0);
            return left[0] == 1;
          });
      network.stop("alice");
      network.start(ProcessConfig.read(file));
      assertThat(rows(network)).isEqualTo(booked);
      historyThatIsLostEverywhereIsWaitedForUntilItIsGivenUp(network);
    }
  }

  private static void historyThatIsLostEverywhereIsWaitedForUntilItIsGivenUp(OneJvmNetwork network)
      throws Exception {
    byte[] requests = Records.prefix(ALICE, Records.Kind.REQUEST);
    await(
        "the requests to leave",
        () -> Records.page(network.node("alice").store(), requests, requests, 1).isEmpty());
    network.stop("alice");
    network.stopKeepers();
    for (String name : List.of("alice", "keeper-0", "keeper-1", "keeper-2", "keeper-3")) {
      Folders.delete(network.home(name).data().resolve("history"));
    }
    network.startKeepers();
    network.start("alice");
    var policy = new Command.SetPolicy(Policy.DEFAULT);
    assertThat(network.submit("alice", ALICE, "policy", policy).get().toString())
        .contains("NOT_READY");

    network.stop("alice");
    Path file = network.home("alice").configFile();
    String old = "node.keep_events = 1\n"; // As release 0.6 took.
    Files.writeString(
        file, old + "node.lost_segments = [1, 2, 3, 4, 5, 6, 7, 8, 9]\n" + Files.readString(file));
    network.start(ProcessConfig.read(file));
    await(
        "the loss",
        () -> network.node("alice").problems().now().toString().contains("archive_incomplete"));
    network.run("alice", ALICE, "policy", policy);
    assertThatThrownBy(() -> rows(network)).hasMessageContaining("events 1 to ");
  }

  private static List<String> rows(OneJvmNetwork network) throws Exception {
    try (ApiServer server = ApiServer.start(network.node("alice"))) {
      KeelrowClient client =
          new KeelrowClient(
              URI.create("http://127.0.0.1:" + server.port()),
              network.home("alice").operatorToken());
      StringBuilder csv = new StringBuilder();
      client
          .calls()
          .getStatement(StatementQuery.getDefaultInstance())
          .forEachRemaining(chunk -> csv.append(chunk.getCsv()));
      return csv.toString().lines().toList();
    }
  }
}
