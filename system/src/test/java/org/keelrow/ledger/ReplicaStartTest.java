package org.keelrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.ledger.client.ReplicaState;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.net.ProcessConfig;

/** What a replica makes of its config and its folder as it starts. */
@Execution(CONCURRENT)
@Timeout(180)
class ReplicaStartTest {
  @TempDir Path folder;
  @RegisterExtension final ShowsLogs logs = new ShowsLogs(() -> folder);

  @Test
  void itsFolderMayHaveAnyName() throws Exception {
    Path odd = Files.createDirectory(folder.resolve("Smith, Jones & ${user.name}"));
    try (var net = new TestNetwork(odd, 1, 2, TestNetwork.params(100, 60));
        var _ = new LedgerServer(net.config(0))) {
      net.settle();
      assertThat(Disks.files(net.data(0), "log_inprogress.*")).isNotEmpty();
      assertThat(folder.toFile().list()).hasSize(1);
    }
  }

  @ParameterizedTest(name = "an earlier release ran it last: {0}")
  @ValueSource(booleans = {false, true})
  void aChangedNumberOfSeatsIsRefusedAndLosesNothing(boolean earlierRelease) throws Exception {
    try (var ledger = new ArchivingReplicas(folder)) {
      ledger.start(0, 1, 2);
      ledger.pay(1);
      ledger.stop(0);
      for (Path mark :
          earlierRelease ? Disks.files(ledger.net.data(0), "seats-.*") : List.<Path>of()) {
        Files.delete(mark);
      }
      for (int seats : List.of(5, 5, 1)) {
        ProcessConfig changed = withSeats(ledger.net, seats);
        assertThatThrownBy(() -> new LedgerServer(changed).close())
            .hasMessageContaining("has 3 replicas, but the config lists " + seats);
      }
      ledger.start(0);
      assertThat(ledger.postingsAt(0)).isEqualTo(ledger.paid);
    }
  }

  @Test
  void anEmptyReplicaWithAnotherNumberOfSeatsTakesNoPartAndSaysWhy() throws Exception {
    try (var ledger = new ArchivingReplicas(folder)) {
      ledger.start(0, 1, 2);
      ledger.stop(0);
      Disks.wipe(ledger.net.data(0));
      try (var _ = new LedgerServer(withSeats(ledger.net, 2))) {
        Await.until("it says why", () -> ledger.problems(0).contains("seats_differ"));
        assertThat(ledger.net.client.describe(0).get())
            .contains(new ReplicaState(ReplicaState.Role.STARTING, 0));
      }
      ledger.start(0);
    }
  }

  private static ProcessConfig withSeats(TestNetwork net, int count) {
    List<Endpoint> real = List.copyOf(net.seats);
    while (net.seats.size() < count) {
      net.seats.add(new Endpoint(net.unusedAddress(), Identity.generate().fingerprint()));
    }
    net.seats.subList(count, net.seats.size()).clear();
    ProcessConfig config = net.config(0);
    net.seats.clear();
    net.seats.addAll(real);
    return config;
  }

  @ParameterizedTest
  @ValueSource(strings = {"log_inprogress.*", "snapshot\\.[0-9_]+", "agreed"})
  void aFileThatItMayNotUseIsNamedWithItsOwner(String name) throws Exception {
    try (var net = new TestNetwork(folder, 1, 2, TestNetwork.params(100, 60));
        var processes = new ReplicaProcesses(folder, net, "-Xmx128m", "-XX:TieredStopAtLevel=1")) {
      try (var _ = new LedgerServer(net.config(0))) {
        net.settle();
        Await.until("the file", () -> !Disks.files(net.data(0), name).isEmpty());
      }
      Path file = Disks.files(net.data(0), name).getLast();
      Files.setPosixFilePermissions(file, Set.of());

      assertThat(processes.runWithoutPrivileges(0)).isEqualTo(2);
      assertThat(folder.resolve("ledger-0.log"))
          .content()
          .contains(
              "may not read and write " + file, "belongs to " + Files.getOwner(file).getName());
    }
  }
}
