package org.keelrow.deploy;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.deploy.Blueprint.Node;
import org.keelrow.deploy.Blueprint.Server;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.net.TomlFiles;
import org.keelrow.protocol.chain.Params;

@Timeout(120)
class ProcessesTest {
  private final Ports ports = Ports.reserve();
  @TempDir Path folder;

  /** A parent that starts one process, pauses it and says its id. */
  static final class Parent {
    public static void main(String[] args) throws InterruptedException {
      Child child = new Child(new Home(Path.of(args[0])));
      child.start();
      child.pause();
      System.out.println(child.pid());
      Thread.sleep(Duration.ofMinutes(2));
    }
  }

  @AfterEach
  void releasePorts() {
    ports.close();
  }

  private Site ledgerOnly() {
    List<Server> replicas =
        IntStream.range(0, 3)
            .mapToObj(i -> new Server("ledger-" + i, ports.next(), null, Resources.LIGHT))
            .toList();
    return Layout.write(
        new Blueprint(Params.DEFAULT, null, replicas, List.of(), List.of(), List.of(), List.of()),
        folder);
  }

  @Test
  void aPausedChildDiesWithAParentThatIsKilled() throws Exception {
    String home = ledgerOnly().home("ledger-0").folder().toString();
    Process parent =
        new ProcessBuilder(Jvm.command(Resources.LIGHT, Parent.class.getName(), home)).start();
    ProcessHandle child =
        ProcessHandle.of(Long.parseLong(parent.inputReader().readLine())).orElseThrow();
    assertThat(child.info().command()).isPresent();

    parent.destroyForcibly();

    // A dead process that nobody has reaped still has an id, but no command.
    while (child.info().command().isPresent()) {
      Thread.sleep(20);
    }
    assertThat(parent.waitFor(10, SECONDS)).isTrue();
  }

  @Test
  void aProcessThatCannotStartSaysWhy() throws Exception {
    Site site = ledgerOnly();
    Files.writeString(site.home("ledger-1").identityFile(), "nonsense");
    try (Fleet fleet = Fleet.start(site)) {
      assertThatThrownBy(() -> fleet.awaitReady(Duration.ofMinutes(1)))
          .hasMessageContaining("ledger-1 stopped")
          .hasMessageContaining("PEM");
    }
  }

  @Test
  void aReplicaWhoseSignatureLibraryDoesNotLoadStopsAndSaysSo() throws Exception {
    Home home = ledgerOnly().home("ledger-0");
    String nowhere = "-Dcom.amazon.corretto.crypto.provider.tmpdir=" + home.configFile() + "/x";
    TomlFiles.write(home.resourcesFile(), new Resources(1, 128, List.of(nowhere)));
    Child replica = new Child(home);
    replica.start();
    try {
      while (replica.isAlive()) {
        Thread.sleep(20);
      }
    } finally {
      replica.kill();
    }
    assertThat(home.log()).content().contains("the signature library's native part did not load");
  }

  @Test
  void dataIsMadePrivateAndASecondStartTouchesNothing() throws Exception {
    Site site = lonelyKeeper();
    Home home = site.home("keeper");
    Files.createDirectories(home.data());
    Files.setPosixFilePermissions(home.data(), PosixFilePermissions.fromString("rwxr-xr-x"));
    try (Fleet fleet = Fleet.start(site)) {
      fleet.awaitReady(Duration.ofMinutes(1));
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(home.data())))
          .isEqualTo("rwx------");
      Path unfinished = Files.createFile(home.data().resolve("records/99.new"));

      Child second = new Child(home);
      second.start();
      while (second.isAlive()) {
        Thread.sleep(20);
      }
      assertThat(unfinished).exists();
      assertThat(TextFiles.tail(home.log())).contains("running already");
      assertThat(fleet.isReady(fleet.child("keeper"))).isTrue();
    }
  }

  private Site lonelyKeeper() {
    Site site = new Site(folder.resolve("lonely"));
    new Newcomers(site, Invitation.of(ledgerOnly()))
        .addKeeper(new Server("keeper", ports.next(), null, Resources.LIGHT));
    return site;
  }

  @Test
  void theCertificateOfAnApiNamesItsHost() throws Exception {
    Site site = ledgerOnly();
    Server server = new Server("desk", new Address("desk.example", 7400), null, Resources.LIGHT);
    Node node = new Node(server, new Address("10.1.2.3", 7401), List.of(), Map.of());
    List<Endpoint> three = site.home("ledger-0").config().ledger();
    Layout.writeNode(site, node, three, three, new LinkedHashMap<>());
    X509Certificate certificate =
        Identity.read(site.home("desk").folder().resolve("api.pem")).certificate();
    assertThat(certificate.getSubjectAlternativeNames())
        .contains(List.of(7, "10.1.2.3"), List.of(2, "desk.example"), List.of(2, "localhost"));
  }

  @Test
  void twoNetworksNeverShareAPort() {
    try (Ports others = Ports.reserve()) {
      assertThat(IntStream.range(0, 400).mapToObj(i -> (i % 2 == 0 ? ports : others).next()))
          .doesNotHaveDuplicates()
          .allMatch(address -> address.port() < 32_768);
    }
  }
}
