package org.keelrow.deploy;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.deploy.Blueprint.Node;
import org.keelrow.deploy.Blueprint.Server;

class PlacementTest {
  private static Placement place(int machines, int replicas, int hubs, int traders) {
    return new Placement(
        IntStream.range(0, machines).mapToObj(i -> Machine.parse("host-" + i, 1, 4)).toList(),
        replicas,
        IntStream.range(0, hubs).mapToObj(i -> "hubs-" + i).toList(),
        IntStream.range(0, traders).mapToObj(i -> "traders-" + i).toList());
  }

  @ParameterizedTest
  @CsvSource({"4,3,2,2", "5,5,4,5", "12,3,3,6", "100,3,29,68", "100,5,30,200", "1000,3,200,797"})
  void noMachineHoldsTwoCopiesOfAnything(int machines, int replicas, int hubs, int traders) {
    Placement placement = place(machines, replicas, hubs, traders);
    List<Node> nodes = placement.nodes(Map.of());

    assertThat(placement.replicas())
        .hasSize(replicas)
        .extracting(replica -> replica.address().host())
        .doesNotHaveDuplicates();
    for (Node node : nodes) {
      assertThat(
              Stream.concat(Stream.of(node.server().name()), node.keepers().stream())
                  .map(placement::machineOf))
          .hasSize(4)
          .doesNotHaveDuplicates();
    }
    long fairShare = 3L * Math.ceilDiv(hubs + traders, placement.keepers().size());
    assertThat(
            nodes.stream()
                .flatMap(node -> node.keepers().stream())
                .collect(groupingBy(identity(), counting()))
                .values())
        .allMatch(served -> served <= fairShare);

    List<Server> servers = new ArrayList<>(placement.replicas());
    servers.addAll(placement.keepers());
    nodes.forEach(node -> servers.add(node.server()));
    assertThat(servers).extracting(Server::address).doesNotHaveDuplicates();
    assertThat(servers.stream().collect(groupingBy(server -> server.address().host())).values())
        .allMatch(
            share -> share.stream().mapToInt(server -> server.resources().heapMb()).sum() < 2400);
  }

  @Test
  void keepersStayOffTheTradersMachinesUnlessTooFewOthersAreLeft() {
    Placement roomy = place(100, 3, 29, 68);

    assertThat(roomy.keepers().stream().map(keeper -> roomy.machineOf(keeper.name())))
        .containsExactlyElementsOf(
            IntStream.range(0, 29).mapToObj(i -> roomy.machineOf("hubs-" + i)).toList());
    assertThat(place(100, 3, 9, 88).keepers()).hasSize(97);
    assertThat(place(12, 3, 3, 6).keepers()).hasSize(9);
  }

  @Test
  void busyHubsHaveNoKeeperBesideThemWhileEnoughMachinesAreLeft() {
    Placement placement =
        new Placement(
            IntStream.range(0, 14).mapToObj(i -> Machine.parse("host-" + i, 1, 4)).toList(),
            3,
            IntStream.range(0, 6).mapToObj(i -> "hubs-" + i).toList(),
            IntStream.range(0, 5).mapToObj(i -> "traders-" + i).toList(),
            Set.of("hubs-0", "hubs-1", "hubs-2"));

    assertThat(placement.keepers().stream().map(keeper -> placement.machineOf(keeper.name())))
        .containsExactlyElementsOf(
            IntStream.range(2, 6).mapToObj(i -> placement.machineOf("hubs-" + i)).toList());
  }

  @Test
  void refusesTooFewOrTooSmallMachines() {
    assertThatThrownBy(() -> place(3, 3, 1, 2)).hasMessageContaining("4 machines");
    assertThatThrownBy(() -> place(4, 3, 100, 100).nodes(Map.of()))
        .hasMessageContaining("too little memory");
  }
}
