package org.keelrow.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.ledger.client.KnownSeats;
import org.keelrow.ledger.client.Seats;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.protocol.chain.Params;

/** Commands go by the replicas that a machine has learnt, and not by its configs' first list. */
class TodaysReplicasTest {
  @TempDir Path folder;

  private final List<Endpoint> today =
      IntStream.of(1, 2, 3)
          .mapToObj(port -> new Endpoint(Address.loopback(port), Identity.generate().fingerprint()))
          .toList();

  @Test
  void aBackupRestoresANodeThatKnowsThem() throws Exception {
    Backup backup = Backup.of(nodeThatHasLearnt(), null);
    Home restored = new Restoration(backup).into(new Site(folder.resolve("new")), null, null);
    assertThat(KnownSeats.of(restored.config()).seats().replicas()).isEqualTo(today);
  }

  @Test
  void aNewStandbyKnowsThem() {
    var server = new Blueprint.Server("second", Address.loopback(90), null, Resources.LIGHT);
    Home standby =
        Standbys.add(
            nodeThatHasLearnt(), new Site(folder.resolve("new")), server, Address.loopback(91));
    assertThat(standby.config().ledger()).isEqualTo(today);
  }

  @Test
  void onlyWhatEditsTheConfigsListReadsIt() throws IOException {
    Pattern use = Pattern.compile("onfig(\\(\\))?\\s*(\\.ledger\\(\\)|::ledger)");
    List<String> readers = new ArrayList<>();
    for (String module : List.of("deploy", "cli")) {
      try (Stream<Path> files = Files.walk(Path.of("..", module, "src/main/java"))) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          if (use.matcher(Files.readString(file)).find()) {
            readers.add(file.getFileName().toString());
          }
        }
      }
    }
    assertThat(readers)
        .as("the others must use KnownSeats")
        .containsOnly("LedgerSeats.java", "Rewiring.java");
  }

  private Home nodeThatHasLearnt() {
    List<Machine> machines =
        IntStream.of(100, 120, 140, 160)
            .mapToObj(port -> Machine.parse("127.0.0.1:" + port, 1, 4))
            .toList();
    Market market = new Market(2, 4, 2, 4, 1, 1, 1, 1);
    var placement = new Placement(machines, 3, 4, market.nodesOfHubs(), market.nodesOfTraders());
    var site = new Site(folder.resolve("old"));
    Layout.write(
        new Blueprint(
            Params.DEFAULT,
            null,
            placement.replicas(),
            placement.keepers(),
            placement.nodes(Map.of()),
            market.parties(),
            market.channels()),
        _ -> site);
    Home node = site.homes().stream().filter(Home::isNode).findFirst().orElseThrow();
    KnownSeats.of(node.config()).learn(new Seats(2, Seats.founding(today).seats()));
    return node;
  }
}
