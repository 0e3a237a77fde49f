package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.keelrow.deploy.Blueprint;
import org.keelrow.deploy.Blueprint.Node;
import org.keelrow.deploy.Blueprint.Party;
import org.keelrow.deploy.Blueprint.Server;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.Resources;
import org.keelrow.deploy.RunLock;
import org.keelrow.deploy.Site;
import org.keelrow.protocol.chain.Params;

/** A process is ready only if it could start again, and {@code restart} does start it again. */
class RestartsTest extends OnAMachineTestBase {
  private static final List<String> KEEPERS =
      List.of("keeper-0", "keeper-1", "keeper-2", "keeper-3");

  @Test
  void onOneRunningMachine() throws Exception {
    Site site = Layout.write(blueprint(), folder);
    Home node = site.home("desks");
    Files.delete(node.partiesFile());
    keelrow("up --begin");
    awaitStatus(0, "ready");

    aNodeListsItsOwnParties(node);
    keysThatTheSupervisorCouldNotReadAreAFault();
    aKeyInUseThatItsFileHasLostStopsARestartAndABackup(node);
    aProcessIdThatCouldNotBeNotedIsNotedLater(node);
    aWrongFileIsNamedAndHarmsNoOtherProcess(site.home("keeper-0"), site.home("keeper-1"));
    aFrozenProcessIsRestarted(site.home("keeper-2"));
    anOldInvitationGivesANewcomerTheReplicasOfToday(site);
  }

  @Test
  void aMachineWithNoProcessHasAStatus() throws IOException {
    for (Home home : Layout.write(blueprint(), folder).homes()) {
      Files.delete(home.configFile());
    }
    assertThat(keelrow("status").done()).contains("no process");
  }

  private void aNodeListsItsOwnParties(Home node) {
    assertThat(node.parties()).containsExactly("alice", "bob");
    keelrow("contract list --as bob").done();
  }

  private void keysThatTheSupervisorCouldNotReadAreAFault() throws Exception {
    Path passphrase = Files.writeString(folder.resolve("passphrase"), "a long enough passphrase");
    keelrow("keys encrypt desks --passphrase-file " + passphrase).done();
    Outcome up = keelrow("up --begin");
    assertThat(up.failed(4)).contains("already running");
    assertThat(up.out()).contains("is encrypted", "[cannot_start]");
    assertThat(keelrow("restart desks").failed(1)).contains("left as it is");
    keelrow("keys decrypt desks --passphrase-file " + passphrase).done();
    awaitStatus(0, "ready");
  }

  private void aKeyInUseThatItsFileHasLostStopsARestartAndABackup(Home node) throws Exception {
    Path keys = node.config().nodeSettings().keys();
    String whole = Files.readString(keys);
    Files.writeString(keys, whole.replaceFirst("(?m)^[0-9a-f]{64}$", "7".repeat(64)));
    awaitStatus(4, "its keys file has lost");
    assertThat(keelrow("restart desks").failed(1)).contains("left as it is");
    assertThat(
            keelrow(
                    "backup %s --passphrase-file %s"
                        .formatted(folder.resolve("backup"), folder.resolve("passphrase")))
                .failed(1))
        .contains("its keys file has lost");
    Files.writeString(keys, whole);
    awaitStatus(0, "ready");
  }

  private void aProcessIdThatCouldNotBeNotedIsNotedLater(Home node) throws Exception {
    ProcessHandle old = process(node);
    ProcessHandle supervisor = RunLock.holder(new Site(folder)).orElseThrow();
    signal("STOP", supervisor);
    try {
      Files.delete(node.pidFile());
      Files.createDirectory(node.pidFile());
      old.destroyForcibly();
    } finally {
      signal("CONT", supervisor);
    }
    await(
        "the failed write",
        () -> Files.readString(folder.resolve("run.log")).contains("cannot write"));
    Files.delete(node.pidFile());
    awaitStatus(0, "ready");
  }

  private void aWrongFileIsNamedAndHarmsNoOtherProcess(Home keeper, Home other) throws Exception {
    ProcessHandle bystander = process(other);
    Path identity = Files.move(keeper.identityFile(), folder.resolve("identity.away"));
    awaitStatus(4, "identity.pem: no such file");
    Files.move(identity, keeper.identityFile());

    for (Path file : List.of(keeper.resourcesFile(), keeper.configFile())) {
      String good = Files.readString(file);
      Files.writeString(file, "a = " + "[".repeat(5000));
      process(keeper).destroyForcibly();
      awaitStatus(4, "keeper-0 could not start as its files are now: " + file);
      await("a try", () -> Files.readString(folder.resolve("run.log")).contains(file.toString()));
      Files.writeString(file, good);
      keelrow("restart keeper-0").done();
    }
    assertThat(process(other)).isEqualTo(bystander);
  }

  private void aFrozenProcessIsRestarted(Home keeper) throws Exception {
    ProcessHandle frozen = process(keeper);
    signal("STOP", frozen);
    assertThat(keelrow("restart keeper-2").done()).contains("serving again");
    assertThat(frozen.isAlive()).isFalse();
  }

  private void anOldInvitationGivesANewcomerTheReplicasOfToday(Site site) throws Exception {
    Path invitation = folder.resolve("invitation");
    keelrow("invite " + invitation).done();
    String old = card(site.home("ledger-0"));
    String add =
        "replica add %s --heap-mb 256 --listen %s --replaces %s --invitation " + invitation;
    String next = keelrow(add.formatted("ledger-3", ports.next(), old)).done().strip();
    keelrow("replica replace " + old + " " + next).done();
    awaitStatus(0, "ledger-3");

    Site spare = new Site(folder.resolve("spare"));
    Outcome.of(
            add.formatted("ledger-4", ports.next(), card(site.home("ledger-1")))
                + " --dir "
                + spare.folder())
        .done();
    assertThat(spare.home("ledger-4").config().ledger())
        .containsExactly(
            site.home("ledger-3").endpoint(),
            spare.home("ledger-4").endpoint(),
            site.home("ledger-2").endpoint());
  }

  private static String card(Home home) {
    return home.endpoint().fingerprint() + "@" + home.endpoint().address();
  }

  private ProcessHandle process(Home home) {
    return RunLock.process(new Site(folder), home).orElseThrow();
  }

  private Blueprint blueprint() {
    return new Blueprint(
        new Params(200, 300, 90, 9000, Params.AS_MANY_AS_FIT, 1, 500),
        null,
        Stream.of("ledger-0", "ledger-1", "ledger-2").map(this::server).toList(),
        KEEPERS.stream().map(this::server).toList(),
        List.of(new Node(server("desks"), ports.next(), KEEPERS, Map.of())),
        List.of(
            new Party("alice", "desks", 1_000_000, null),
            new Party("bob", "desks", 1_000_000, null)),
        List.of());
  }

  private Server server(String name) {
    return new Server(name, ports.next(), null, Resources.LIGHT);
  }
}
