package org.keelrow.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.deploy.Blueprint.Server;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Identity;
import org.keelrow.net.ProcessConfig.Served;
import org.keelrow.protocol.chain.Params;

class RewiringTest {
  private static final List<Server> KEEPERS = servers(4, "keeper-", 7100);

  @TempDir Path folder;
  private Site site;
  private Home keeper;
  private List<Endpoint> cards;

  /** Serves several nodes as soon as its input closes. */
  static final class Command {
    public static void main(String[] args) throws IOException {
      Site site = new Site(Path.of(args[0]));
      List<Endpoint> cards = cards(site);
      List<Fingerprint> nodes =
          Stream.generate(() -> Identity.generate().fingerprint()).limit(10).toList();
      System.out.println("waiting");
      System.in.readAllBytes();
      nodes.parallelStream().forEach(node -> new Rewiring(site).serve(new Served(node, cards)));
    }
  }

  @BeforeEach
  void layOut() {
    site =
        Layout.write(
            new Blueprint(
                Params.DEFAULT,
                null,
                servers(3, "ledger-", 7000),
                KEEPERS,
                List.of(),
                List.of(),
                List.of()),
            folder.resolve("machines/one"));
    keeper = site.home("keeper-0");
    cards = cards(site);
  }

  @Test
  void aNodeThatIsServedAgainKeepsItsQuota() {
    Fingerprint node = Identity.generate().fingerprint();
    new Rewiring(site).serve(new Served(node, cards, 64));
    new Rewiring(site).serve(new Served(node, cards, null));
    assertThat(keeper.config().serves()).containsExactly(new Served(node, cards, 64));
  }

  @Test
  void aNewIdentityTakesTheOldOnesPlaceAndQuota() {
    Fingerprint first = Identity.generate().fingerprint();
    Fingerprint second = Identity.generate().fingerprint();
    Fingerprint third = Identity.generate().fingerprint();
    Rewiring rewiring = new Rewiring(site);
    rewiring.serve(new Served(first, cards, 32));
    rewiring.serve(new Served(second, first, cards, 64));

    rewiring.serve(new Served(third, first, cards, null));
    rewiring.serve(new Served(third, first, cards, null));

    assertThat(keeper.config().serves()).containsExactly(new Served(third, first, cards, 64));
  }

  @Test
  void aKeeperThatListensOnEveryAddressServesAndIsRetired() throws IOException {
    listenOnEveryAddress();
    Rewiring rewiring = new Rewiring(site);
    assertThat(rewiring.serve(new Served(Identity.generate().fingerprint(), cards))).hasSize(4);

    Endpoint next =
        new Endpoint(Address.parse("127.0.0.1:7200"), Identity.generate().fingerprint());
    assertThat(rewiring.replace(keeper.endpoint(), next)).hasSize(3).doesNotContain(keeper);
    assertThat(rewiring.retire(cards.getFirst(), next)).contains(keeper);
  }

  @Test
  void aKeeperThatOnlyMovesIsNotRetired() throws IOException {
    listenOnEveryAddress();
    Endpoint old = cards.getFirst();
    Endpoint moved = new Endpoint(Address.parse("127.0.0.2:7100"), old.fingerprint());
    assertThat(new Rewiring(site).retire(old, moved)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"keeper-0", "ledger-0"})
  void aProcessThatStillListensAtItsOldAddressIsNotMoved(String name) {
    Endpoint old = site.home(name).endpoint();
    Endpoint moved = new Endpoint(Address.parse("127.0.0.1:7200"), old.fingerprint());
    var before = site.homes().stream().map(Home::config).toList();

    assertThatThrownBy(() -> new Rewiring(site).replace(old, moved))
        .hasMessageContaining(name + " still listens at " + old.address());
    assertThat(new Rewiring(site).retire(old, moved)).isEmpty();
    assertThat(site.homes()).map(Home::config).isEqualTo(before);
  }

  private void listenOnEveryAddress() throws IOException {
    String written = Files.readString(keeper.configFile());
    Files.writeString(
        keeper.configFile(),
        written.replace(cards.getFirst().address().toString(), "0.0.0.0:7100"));
    assertThat(keeper.endpoint()).isNotEqualTo(cards.getFirst());
  }

  @Test
  void commandsThatRunSideBySideAllTakeEffect() throws Exception {
    List<Process> commands = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      commands.add(
          new ProcessBuilder(
                  Jvm.command(Resources.LIGHT, Command.class.getName(), site.folder().toString()))
              .start());
    }
    for (Process command : commands) {
      assertThat(command.inputReader().readLine()).isEqualTo("waiting");
    }
    for (Process command : commands) {
      command.getOutputStream().close();
    }
    for (Process command : commands) {
      assertThat(command.waitFor()).isZero();
    }
    assertThat(keeper.config().serves()).hasSize(30);
  }

  @Test
  void pathsAndCommentsStayAsTheyWereWritten() throws IOException {
    String written =
        Files.readString(keeper.configFile())
            .replace("data = 'data'", "# The big disk.\ndata = '" + folder.resolve("volume") + "'");
    Files.writeString(keeper.configFile(), written);
    Site byLink = new Site(Files.createSymbolicLink(folder.resolve("link"), site.folder()));
    Fingerprint node = Identity.generate().fingerprint();

    new Rewiring(byLink).serve(new Served(node, cards));
    assertThat(keeper.config().data()).isEqualTo(folder.resolve("volume"));
    new Rewiring(byLink).forget(node);
    assertThat(keeper.configFile()).content().isEqualTo(written);
  }

  private static List<Endpoint> cards(Site site) {
    return KEEPERS.stream().map(one -> site.home(one.name()).endpoint()).toList();
  }

  private static List<Server> servers(int count, String prefix, int port) {
    return IntStream.range(0, count)
        .mapToObj(
            i -> new Server(prefix + i, Address.loopback(port + i), null, Resources.LIGHT, null))
        .toList();
  }
}
