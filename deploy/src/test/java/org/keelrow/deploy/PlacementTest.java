package org.keelrow.deploy;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.deploy.Blueprint.Node;
import org.keelrow.deploy.Blueprint.Server;

class PlacementTest {
  private static Placement place(int machines, int replicas, int nodes) {
    return new Placement(
        IntStream.range(0, machines).mapToObj(i -> Machine.parse("host-" + i, 1, 4)).toList(),
        replicas,
        IntStream.range(0, nodes).mapToObj(i -> "node-" + i).toList());
  }

  @ParameterizedTest
  @CsvSource({"4,3,4", "5,5,9", "12,3,9", "100,5,230", "1000,3,997"})
  void noMachineHoldsTwoCopiesOfAnything(int machines, int replicas, int count) {
    Placement placement = place(machines, replicas, count);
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
    long fairShare = 3L * Math.ceilDiv(count, placement.keepers().size());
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
  void refusesTooFewOrTooSmallMachines() {
    assertThatThrownBy(() -> place(3, 3, 3)).hasMessageContaining("4 machines");
    assertThatThrownBy(() -> place(4, 3, 200).nodes(Map.of()))
        .hasMessageContaining("too little memory");
  }
}
