package org.keelrow.deploy;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.deploy.Blueprint.Node;
import org.keelrow.deploy.Blueprint.Server;

class FailureDomainsTest {
  private static final List<String> HUBS = List.of("hubs-0", "hubs-1", "hubs-2");

  /** Listed site by site, with so many in each. */
  private static List<Machine> hosts(String sizes, int gib) {
    List<Machine> hosts = new ArrayList<>();
    String[] each = sizes.split(" ", -1);
    for (int site = 0; site < each.length; site++) {
      for (int i = 0; i < Integer.parseInt(each[site]); i++) {
        hosts.add(Machine.parse("host-%d site=s%d".formatted(hosts.size(), site), 1, gib));
      }
    }
    return hosts;
  }

  private static Placement place(List<Machine> hosts, double updates) {
    FailureDomains domains = new FailureDomains(hosts);
    int replicas = domains.usualReplicas();
    int keepers = domains.usualKeepers();
    int traders = Math.max(1, Placement.working(hosts, replicas, keepers).size() / 2 - 1);
    List<String> names = IntStream.range(0, traders).mapToObj(i -> "traders-" + i).toList();
    Placement placement =
        new Placement(hosts, replicas, keepers, HUBS, names, _ -> 1, updates, Set.of());
    placement.addStandbys(HUBS);
    return placement;
  }

  @ParameterizedTest
  @CsvSource({
    "2 2 2, 0",
    "3 3 3, 0",
    "10 10 10, 0",
    "10 10 10, 20000",
    "20 2 2, 20000",
    "20 4 4, 20000",
    "1 1 1 1, 0",
    "4 1 1 2 1, 0"
  })
  void anyOneSiteCanBeLost(String sizes, double updates) {
    List<Machine> hosts = hosts(sizes, 4);
    Placement placement = place(hosts, updates);

    for (String site : new FailureDomains(hosts).sites()) {
      Predicate<String> lives = process -> !placement.machineOf(process).site().equals(site);
      assertThat(placement.replicas().stream().map(Server::name).filter(lives))
          .hasSizeGreaterThan(placement.replicas().size() / 2);
      for (Node node : placement.nodes(Map.of())) {
        assertThat(node.keepers().stream().filter(lives))
            .hasSizeGreaterThan(node.keepers().size() / 2);
        if (HUBS.contains(node.server().name())) {
          assertThat(List.of(node.server().name(), requireNonNull(node.standby()).server().name()))
              .anyMatch(lives);
        }
      }
      assertThat(placement.whyNotLosable(site, HUBS)).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "6 6, 4, 3 of the 5 replicas",
    "6 6, 4, no quorum of keepers",
    "6 1 1, 4, no quorum of keepers",
    "2 2 2, 1, no standby"
  })
  void itSaysWhyASiteCannotBeLost(String sizes, int gib, String reason) {
    assertThat(place(hosts(sizes, gib), 0).whyNotLosable("s0", HUBS))
        .anyMatch(why -> why.contains(reason));
  }

  @ParameterizedTest
  @CsvSource({"4, 3, 4", "5, 5, 4", "6 1 1, 3, 4", "2 2 2, 5, 6"})
  void theUsualNumbersFollowFromTheHosts(String sizes, int replicas, int keepers) {
    FailureDomains domains = new FailureDomains(hosts(sizes, 4));

    assertThat(domains.usualReplicas()).isEqualTo(replicas);
    assertThat(domains.usualKeepers()).isEqualTo(keepers);
  }

  @Test
  void aHostWithNoSiteAmongOthersIsRefused(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("hosts"), "a 2 8 site=Zürich\nb\n");

    assertThatThrownBy(() -> Machine.read(file, 1, 4)).hasMessageContaining("b has no site");
  }
}
