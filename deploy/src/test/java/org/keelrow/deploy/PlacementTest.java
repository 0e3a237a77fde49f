package org.keelrow.deploy;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.deploy.Blueprint.Node;
import org.keelrow.deploy.Blueprint.Server;

class PlacementTest {
  private static Placement place(int machines, int replicas, int hubs, int traders) {
    return place(machines, replicas, 4, hubs, traders);
  }

  private static Placement place(int machines, int replicas, int keepers, int hubs, int traders) {
    return new Placement(
        IntStream.range(0, machines).mapToObj(i -> Machine.parse("host-" + i, 1, 4)).toList(),
        replicas,
        keepers,
        IntStream.range(0, hubs).mapToObj(i -> "hubs-" + i).toList(),
        IntStream.range(0, traders).mapToObj(i -> "traders-" + i).toList());
  }

  @Test
  void aStandbysMachineIsNotTakenForAnIdleOne() {
    Placement placement = place(24, 3, 4, 10, 10);

    placement.addStandbys(List.of("hubs-0"));

    Machine standby = placement.machineOf(Standbys.nameFor("hubs-0"));
    assertThat(placement.nodes(Map.of()))
        .extracting(node -> node.server().name())
        .filteredOn(node -> placement.keeping(node).contains(standby))
        .hasSizeLessThanOrEqualTo(4)
        .doesNotContain("hubs-0");
  }

  @ParameterizedTest
  @CsvSource({"12,4,5", "24,10,10", "60,20,36", "115,34,77"})
  void losingAHubAndItsStandbyTakesOneKeeperAtMostFromAnyNode(int machines, int hubs, int traders) {
    Placement placement = place(machines, 3, 4, hubs, traders);

    placement.addStandbys(List.of("hubs-0"));

    List<Machine> pair =
        List.of(placement.machineOf("hubs-0"), placement.machineOf(Standbys.nameFor("hubs-0")));
    assertThat(placement.nodes(Map.of()))
        .noneMatch(node -> placement.keeping(node.server().name()).containsAll(pair));
  }

  @ParameterizedTest
  @CsvSource({"4,1,0", "12,3,3", "12,6,3", "100,40,40"})
  void hubsGetStandbysWhileThereAreMachinesWithNoHubOrReplica(
      int machines, int hubs, int standbys) {
    Placement placement = place(machines, 3, 4, hubs, 3);
    List<String> names = IntStream.range(0, hubs).mapToObj(i -> "hubs-" + i).toList();

    placement.addStandbys(names);

    assertThat(
            placement.nodes(Map.of()).stream()
                .flatMap(node -> Stream.ofNullable(node.standby()))
                .map(standby -> placement.machineOf(standby.server().name())))
        .hasSize(standbys)
        .doesNotHaveDuplicates()
        .doesNotContainAnyElementsOf(names.stream().map(placement::machineOf).toList())
        .doesNotContainAnyElementsOf(
            placement.replicas().stream()
                .map(replica -> placement.machineOf(replica.name()))
                .toList());
  }

  @ParameterizedTest
  @CsvSource({
    "4,3,4,2,2",
    "5,5,4,4,5",
    "6,3,6,3,3",
    "12,3,4,3,6",
    "12,3,6,3,6",
    "100,3,4,29,68",
    "100,5,4,30,200",
    "1000,3,4,200,797"
  })
  void aMachineHoldsTwoCopiesOnlyOfItsOwnNodeAndIfItMust(
      int machines, int replicas, int keepers, int hubs, int traders) {
    Placement placement = place(machines, replicas, keepers, hubs, traders);
    List<Node> nodes = placement.nodes(Map.of());

    assertThat(placement.replicas())
        .hasSize(replicas)
        .extracting(replica -> replica.address().host())
        .doesNotHaveDuplicates();
    for (Node node : nodes) {
      assertThat(
              Stream.concat(Stream.of(node.server().name()), node.keepers().stream())
                  .map(placement::machineOf)
                  .distinct())
          .hasSize(Math.min(machines, keepers + 1));
      assertThat(node.keepers().stream().map(placement::machineOf))
          .hasSize(keepers)
          .doesNotHaveDuplicates();
    }
    // In hundredths of a node. Keepers even the work out, to within the keeping of two nodes.
    Map<Machine, Integer> work = new HashMap<>();
    for (Node node : nodes) {
      work.merge(placement.machineOf(node.server().name()), 100, Integer::sum);
      node.keepers().forEach(keeper -> work.merge(placement.machineOf(keeper), 15, Integer::sum));
    }
    int even = Math.ceilDiv((100 + 15 * keepers) * nodes.size(), work.size());
    assertThat(placement.keepers())
        .allMatch(keeper -> work.getOrDefault(placement.machineOf(keeper.name()), 0) < even + 30);

    List<Server> servers = new ArrayList<>(placement.replicas());
    servers.addAll(placement.keepers());
    nodes.forEach(node -> servers.add(node.server()));
    assertThat(servers).extracting(Server::address).doesNotHaveDuplicates();
    assertThat(servers.stream().collect(groupingBy(server -> server.address().host())).values())
        .allMatch(
            share ->
                share.stream().mapToInt(server -> server.resources().heapMb()).sum()
                    <= (placement.replicas().containsAll(share) ? 3072 : 2399));
  }

  @ParameterizedTest
  @CsvSource({"7,2,2", "11,4,4", "12,3,6", "100,29,68", "1000,200,797"})
  void hostsOfTheUsualSizeGetTheHeapsThatAMassExitNeeds(int machines, int hubs, int traders) {
    Placement placement = place(machines, 3, hubs, traders);
    assertThat(placement.replicas()).allMatch(replica -> replica.resources().heapMb() >= 1024);
    assertThat(placement.keepers()).allMatch(keeper -> keeper.resources().heapMb() >= 768);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6})
  void theFewestHostsOfTheUsualSizeGetThoseHeapsToo(int machines) {
    hostsOfTheUsualSizeGetTheHeapsThatAMassExitNeeds(machines, 2, machines - 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 1, 2, 4})
  void refusesOtherNumbersOfReplicas(int replicas) {
    assertThatThrownBy(() -> place(4, replicas, 1, 2))
        .isInstanceOf(DeployException.class)
        .hasMessageContaining("3 or 5 replicas");
  }

  @ParameterizedTest
  @CsvSource({"100,29,68", "1000,200,797"})
  void theLossOfAKeeperFallsOnManyOthers(int machines, int hubs, int traders) {
    Placement placement = place(machines, 3, hubs, traders);
    Map<String, Set<String>> partners = new HashMap<>();
    for (Node node : placement.nodes(Map.of())) {
      node.keepers()
          .forEach(
              each -> partners.computeIfAbsent(each, _ -> new HashSet<>()).addAll(node.keepers()));
    }

    assertThat(partners).hasSize(machines - 3);
    assertThat(partners.values()).allMatch(withItself -> withItself.size() >= 5);
  }

  @ParameterizedTest
  @CsvSource({"1000, hubs-0", "20000, traders-0"})
  void theLargestMachineGoesToTheBusiestNodeWhereverItIsListed(int updates, String node) {
    List<Machine> machines =
        IntStream.range(0, 13)
            .mapToObj(i -> Machine.parse("host-" + i, i == 5 ? 4 : 1, 4))
            .toList();
    Market market = new Market(5, 50, 5, 5, 0, 0, 0, 0);
    Placement placement =
        new Placement(
            machines,
            3,
            4,
            market.nodesOfHubs(),
            market.nodesOfTraders(),
            name -> market.coresWantedBy(name, updates),
            updates,
            Set.of());

    assertThat(placement.machineOf(node)).isEqualTo(machines.get(5));
  }

  @Test
  void aBusyHubHasAKeeperBesideItOnlyIfItsMachineHasRoom() {
    List<Machine> machines =
        IntStream.range(0, 23)
            .mapToObj(i -> Machine.parse("host-" + i, i == 3 ? 8 : 1, 4))
            .toList();
    List<String> nodes = IntStream.range(0, 20).mapToObj(i -> "node-" + i).toList();
    Placement placement =
        new Placement(
            machines,
            3,
            4,
            nodes,
            List.of(),
            node -> nodes.indexOf(node) < 2 ? 500 : 100,
            0,
            Set.of());

    assertThat(placement.keepers().stream().map(keeper -> placement.machineOf(keeper.name())))
        .contains(placement.machineOf("node-0"))
        .doesNotContain(placement.machineOf("node-1"))
        .hasSize(19);
  }

  @ParameterizedTest
  @CsvSource({
    "29, 68, 1, 20000, 29",
    "29, 68, 1, 5000, 97",
    "29, 68, 2, 20000, 97",
    "200, 797, 1, 20000, 997",
    "4, 200, 1, 100000, 4",
    "3, 6, 1, 20000, 9"
  })
  void tradersThatUpdatesKeepBusyHaveNoKeeperBesideThemIfFourOtherMachinesRemain(
      int hubs, int traders, int cores, int updates, int keepers) {
    List<Machine> machines =
        IntStream.range(0, 3 + hubs + traders)
            .mapToObj(i -> Machine.parse("host-" + i, cores, 4))
            .toList();
    Placement placement =
        new Placement(
            machines,
            3,
            4,
            IntStream.range(0, hubs).mapToObj(i -> "hubs-" + i).toList(),
            IntStream.range(0, traders).mapToObj(i -> "traders-" + i).toList(),
            _ -> 1,
            updates,
            Set.of());

    assertThat(placement.keepers())
        .extracting(keeper -> placement.machineOf(keeper.name()))
        .isEqualTo(machines.subList(3, 3 + keepers));
    for (Node node : placement.nodes(Map.of())) {
      assertThat(node.keepers().stream().map(placement::machineOf))
          .hasSize(4)
          .doesNotHaveDuplicates()
          .noneMatch(
              machine -> keepers > 4 && machine.equals(placement.machineOf(node.server().name())));
    }
  }

  @Test
  void namesMachinesOfWhichNoTwoKeepOneNode() {
    Placement placement = place(300, 3, 60, 237);
    List<Machine> apart = placement.machinesApart();

    assertThat(apart).hasSizeGreaterThanOrEqualTo(38).doesNotHaveDuplicates();
    assertThat(placement.nodes(Map.of()))
        .allMatch(
            node ->
                node.keepers().stream().map(placement::machineOf).filter(apart::contains).count()
                    <= 1);
  }

  @Test
  void refusesTooFewOrTooSmallMachines() {
    assertThatThrownBy(() -> place(3, 3, 1, 2)).hasMessageContaining("4 machines");
    assertThatThrownBy(() -> place(4, 3, 100, 100).nodes(Map.of()))
        .hasMessageContaining("too little memory");
  }
}
