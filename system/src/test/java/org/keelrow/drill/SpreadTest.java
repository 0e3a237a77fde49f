package org.keelrow.drill;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Machine;
import org.keelrow.deploy.Site;
import org.keelrow.drill.market.Market;
import org.keelrow.drill.remote.RemoteNetwork;
import org.keelrow.drill.remote.Spread;
import org.keelrow.drill.scenario.ScenarioFile;
import org.keelrow.rig.RemoteRig;

class SpreadTest {
  private static final String SCENARIO =
      """
      [network]
      hubs = 8
      traders = 40
      [book]
      contracts = 200
      [[phase]]
      seconds = 10
      [[act]]
      at_s = 5
      do = "dispute_all"
      hub = 2
      """;

  private static final List<Machine> MACHINES =
      IntStream.range(0, 12).mapToObj(i -> Machine.parse("host-" + i, 1, 4)).toList();

  private static Market market(double scale) {
    return new Market(ScenarioFile.parse(SCENARIO, "spread", scale));
  }

  private static List<Home> nodes(Path folder) {
    return MACHINES.stream()
        .flatMap(machine -> new Site(folder.resolve(machine.name())).homes().stream())
        .filter(Home::isNode)
        .toList();
  }

  @Test
  void keepsANamedHubAloneAndTheEndsOfAContractApart(@TempDir Path folder) {
    Market market = market(1);
    new Spread(market, MACHINES, 0.5).write(folder);
    List<Home> nodes = nodes(folder);

    assertThat(nodes).hasSize(9).allMatch(node -> node.api().trust().isPresent());
    assertThat(nodes).extracting(Home::parties).contains(List.of("hub-2"));
    assertThat(market.book())
        .noneMatch(
            deal -> {
              List<String> ends =
                  List.of(market.roster().name(deal.first()), market.roster().name(deal.second()));
              return nodes.stream().anyMatch(node -> node.parties().containsAll(ends));
            });
  }

  @Test
  void evensOutTheTradersMachinesByTheirContracts(@TempDir Path folder) {
    Market market = market(10);
    new Spread(market, MACHINES, 0.3).write(folder);
    Map<String, Long> contracts =
        IntStream.range(0, market.roster().publisher())
            .boxed()
            .collect(toMap(market.roster()::name, market.funding()::contractsOf));

    LongSummaryStatistics loads =
        nodes(folder).stream()
            .filter(node -> node.name().startsWith("traders-"))
            .mapToLong(
                node ->
                    node.parties().stream()
                        .mapToLong(name -> contracts.getOrDefault(name, 0L))
                        .sum())
            .summaryStatistics();

    assertThat(loads.getCount()).isEqualTo(6);
    assertThat((double) loads.getMax()).isLessThan(1.1 * loads.getAverage());
  }

  @Test
  void theBusiestTradersGetTheLargeMachinesAndMoreOfTheWork(@TempDir Path folder) {
    List<Machine> machines =
        IntStream.range(0, 12)
            .mapToObj(i -> Machine.parse("host-" + i, i >= 3 && i < 6 ? 4 : 1, 4))
            .toList();
    Market market =
        new Market(
            ScenarioFile.parse(
                SCENARIO.replace("hubs = 8", "hubs = 8\ntrader_skew = 1.2"), "spread", 1));
    new Spread(market, machines, 0.5).write(folder);

    assertThat(machines.subList(3, 6))
        .flatMap(machine -> new Site(folder.resolve(machine.name())).homes())
        .filteredOn(Home::isNode)
        .flatMap(Home::parties)
        .contains("trader-0", "trader-1")
        .hasSizeGreaterThan(24);
  }

  @Test
  void hubsLeaveOneCoreMachinesToKeepersIfTheLargerOnesAreEnough(@TempDir Path folder) {
    List<Machine> machines =
        IntStream.range(0, 23)
            .mapToObj(i -> Machine.parse("host-" + i, i < 12 ? 4 : 1, i < 12 ? 16 : 4))
            .toList();
    Market market =
        new Market(ScenarioFile.parse(SCENARIO.replace("hubs = 8", "hubs = 40"), "spread", 1));

    List<String> processes = new Spread(market, machines, 0.8).write(folder);

    assertThat(processes)
        .filteredOn(line -> line.startsWith("hubs-"))
        .hasSizeGreaterThanOrEqualTo(4)
        .allMatch(line -> line.matches(".* host-([3-9]|1[01]):.*"));
    assertThat(processes).filteredOn(line -> line.startsWith("traders-")).hasSize(4);
  }

  @Test
  void theHubThatEveryOpenCrossesHasTheFirstMachineToItself(@TempDir Path folder) {
    String scenario =
        """
        [network]
        hubs = 12
        traders = 40
        [book]
        contracts = 10
        [[phase]]
        seconds = 10
        opens_per_s = 50
        opens_through_hub = 5
        """;
    new Spread(new Market(ScenarioFile.parse(scenario, "spread", 1)), MACHINES, 0.8).write(folder);

    assertThat(new Site(folder.resolve("host-3")).homes())
        .singleElement()
        .satisfies(home -> assertThat(home.parties()).containsExactly("hub-5"));
  }

  @Test
  void everyHubHasANodeOfItsOwnWhenThereAreEnoughMachines(@TempDir Path folder) throws IOException {
    List<Machine> many =
        IntStream.range(0, 23).mapToObj(i -> Machine.parse("host-" + i, 1, 4)).toList();
    List<String> processes = new Spread(market(1), many, 0.5).write(folder);

    assertThat(processes).filteredOn(line -> line.matches("hub-\\d+ .*")).hasSize(8);
    assertThat(processes).noneMatch(line -> line.startsWith("hubs-"));
    assertThat(Files.readAllLines(folder.resolve("apart.txt")))
        .isNotEmpty()
        .isSubsetOf(many.stream().map(Machine::name).toList());
  }

  @Test
  void aStandbyTakesTheLastMachineAndIsOneNodeWithItsHub(@TempDir Path folder) {
    Market market =
        new Market(
            ScenarioFile.parse(
                SCENARIO.replace("hubs = 8", "hubs = 8\nstandby_hubs = [2]"), "spread", 1));
    new Spread(market, MACHINES, 0.5).write(folder);

    assertThat(new Site(folder.resolve("host-11")).homes())
        .filteredOn(Home::isNode)
        .singleElement()
        .satisfies(home -> assertThat(home.parties()).containsExactly("hub-2"))
        .satisfies(home -> assertThat(home.api().uri()).hasScheme("https").hasHost("host-11"));
    try (RemoteRig rig = new RemoteRig(folder)) {
      assertThat(rig.nodes())
          .hasSize(8)
          .filteredOn(copies -> copies.size() > 1)
          .flatMap(copies -> copies)
          .extracting(Home::name)
          .containsExactly("hub-2", "hub-2-standby");
    }
  }

  @Test
  void refusesToAttachToAnotherScenariosNetwork(@TempDir Path folder) {
    new Spread(market(1), MACHINES, 0.5).write(folder);

    assertThatThrownBy(() -> new RemoteNetwork(market(2), folder))
        .hasMessageContaining("another scenario");
  }
}
