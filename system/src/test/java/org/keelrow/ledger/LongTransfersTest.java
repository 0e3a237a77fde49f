package org.keelrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.keelrow.deploy.IdentityChange;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Identity;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Signer;

/** What makes progress is not given up, however long it takes. */
@Execution(ExecutionMode.CONCURRENT)
@Timeout(240)
class LongTransfersTest {
  /** Their snapshot takes a {@link SlowLine} about ten seconds. */
  private static final int ACCOUNTS = 8000;

  @TempDir Path folder;

  @Test
  void aFollowerGetsALargeDirectoryOverASlowLine() throws Exception {
    try (var net = new TestNetwork(folder, 1, ACCOUNTS, TestNetwork.params(1000, 30));
        var _ = new LedgerServer(net.config(0));
        var line = new SlowLine(net.seats.getFirst());
        var client = new LedgerClient(net.transport, List.of(line.card), net.network)) {
      net.settle();
      var recorder = new Recorder();
      client.followAll(recorder);
      recorder.awaitCurrent();
      assertThat(recorder.statuses(Status.Listing.class)).hasSize(ACCOUNTS);
    }
  }

  @Test
  void aFollowerLeavesAReplicaThatTricklesForOneThatIsFast() throws Exception {
    try (var net = new TestNetwork(folder, 3, ACCOUNTS, TestNetwork.params(1000, 30));
        var _ = new LedgerServer(net.config(0));
        var _ = new LedgerServer(net.config(1));
        var _ = new LedgerServer(net.config(2));
        var first = new SlowLine(net.seats.get(0));
        var second = new SlowLine(net.seats.get(1));
        var third = new SlowLine(net.seats.get(2));
        var client =
            new LedgerClient(
                net.transport, List.of(first.card, second.card, third.card), net.network)) {
      net.settle();
      List<SlowLine> lines = List.of(first, second, third);
      var recorder = new Recorder();
      client.followAll(recorder);
      Await.until("a transfer", () -> lines.stream().anyMatch(SlowLine::isBusy));
      lines.forEach(line -> line.bytesAMs = line.isBusy() ? 10 : 100_000);
      recorder.awaitCurrent();
      assertThat(recorder.statuses(Status.Listing.class)).hasSize(ACCOUNTS);
    }
  }

  @Test
  void anEmptiedReplicaGetsALargeSnapshotOverASlowLine() throws Exception {
    List<LedgerServer> servers = new ArrayList<>();
    try (var net = new TestNetwork(folder, 3, ACCOUNTS, TestNetwork.params(1000, 30))) {
      for (int seat = 0; seat < 3; seat++) {
        servers.add(new LedgerServer(net.config(seat)));
      }
      int far = (net.settle() + 1) % 3;
      Await.until("a block", () -> net.client.height().get() > 1);
      servers.remove(far).close();
      Disks.wipe(net.data(far));
      try (var line = new SlowLine(net.seats.get(far))) {
        List<Endpoint> listed = new ArrayList<>(net.seats);
        listed.set(far, line.card);
        servers.forEach(server -> server.reseat(listed));
        servers.add(new LedgerServer(net.config(far)));
        net.settle(far);
        assertThat(servers.getLast().chain().height()).isPositive();
      }
    } finally {
      for (LedgerServer server : servers) {
        server.close();
      }
    }
  }

  @Test
  void aChangeOfIdentityGoesOnWhilePartiesAreBeingListed() throws Exception {
    var narrow = new Params(500, 20, 60, 240, Params.AS_MANY_AS_FIT, 1, 500);
    try (var net = new TestNetwork(folder, 1, 700, narrow);
        var _ = new LedgerServer(net.config(0))) {
      net.settle();
      Fingerprint next = Identity.generate().fingerprint();
      IdentityChange.publish(
          net.client,
          net.network,
          net.keys.stream().collect(Collectors.toMap(Signer::publicKey, key -> key)),
          next,
          Duration.ofSeconds(15),
          () -> {});
      var recorder = new Recorder();
      net.client.followAll(recorder);
      recorder.awaitCurrent();
      assertThat(recorder.statuses(Status.Listing.class))
          .hasSize(700)
          .allMatch(party -> Arrays.equals(party.profile().node().encode(), next.bytes()));
    }
  }
}
