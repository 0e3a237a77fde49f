package org.keelrow.cli;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.deploy.Condition;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.Ports;
import org.keelrow.deploy.Site;
import org.keelrow.keeper.admission.Guest;
import org.keelrow.keeper.admission.NameProof;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Identity;
import org.keelrow.net.ProcessConfig.Served;

/** Commands go by all of a process's files, and not by its config alone. No process is started. */
class ProcessFilesTest {
  @TempDir Path folder;
  private Site site;

  @BeforeEach
  void layOut() {
    try (Ports ports = Ports.reserve()) {
      site = Layout.write(TwoDesks.blueprint(ports, 1), folder);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "alice, config.toml, node.policy.trading.max_rate_ppm = 0.12, max_rate_ppm",
    "alice, tokens, nonsense, tokens",
    "keeper-0, offer.toml, plaices = 50, offer.toml",
    "keeper-0, admitted/7.toml, account = 7, 7.toml"
  })
  void aSlipInAnyFileThatAStartReadsIsAnObstacle(
      String process, String name, String line, String named) throws IOException {
    Home home = site.home(process);
    assertThat(Condition.of(site, home).obstaclesToAStart()).isEmpty();

    Path file = home.folder().resolve(name);
    Files.createDirectories(file.resolveSibling(".").normalize());
    Files.writeString(file, "\n" + line + "\n", CREATE, APPEND);

    assertThat(Condition.of(site, home).obstaclesToAStart())
        .singleElement()
        .satisfies(problem -> assertThat(problem.detail()).contains(named));
  }

  @Test
  void aGuestThatIsPutInTheConfigKeepsItsQuota() {
    List<Endpoint> keepers = site.home("alice").config().keepers();
    Identity key = Identity.generate();
    Fingerprint log = key.fingerprint();
    Identity identity = Identity.generate();
    Fingerprint renewed = identity.fingerprint();
    Home keeper = site.home("keeper-0");
    new Guest(7, new Served(Identity.generate().fingerprint(), log, keepers, 5))
        .writeIn(keeper.folder());
    String cards =
        keepers.stream().map(one -> one.fingerprint() + "@" + one.address()).collect(joining(","));

    String proof =
        NameProof.sign(
                new Served(renewed, log, keepers, null), List.of(identity, key), Instant.now())
            .text();

    Outcome.of(
            "keeper serve %s/%s --keepers %s+%s --dir %s"
                .formatted(renewed, log, cards, proof, folder))
        .done();

    assertThat(keeper.config().serves()).contains(new Served(renewed, log, keepers, 5));
    assertThat(Outcome.of("keeper offer keeper-0 --dir " + folder).done())
        .containsPattern("5 MB +" + renewed);
  }
}
