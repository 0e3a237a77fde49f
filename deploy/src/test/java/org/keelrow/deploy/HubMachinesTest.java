package org.keelrow.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HubMachinesTest {
  /** The small ones come first. */
  private static List<Machine> machines(int small, int large, int gib) {
    return IntStream.range(0, small + large)
        .mapToObj(i -> Machine.parse("host-" + i, i < small ? 1 : 4, i < small ? 4 : gib))
        .toList();
  }

  @ParameterizedTest
  @CsvSource({
    "26, 6, 16, 200, false, 26",
    "72, 6, 16, 200, false, 72",
    "26, 9, 16, 200, true, 31",
    // Too few cores, too little memory, too few machines, no hubs that share, and no small machine.
    "73, 6, 16, 200, false, 0",
    "26, 6, 4, 200, false, 0",
    "26, 7, 16, 200, true, 0",
    "26, 6, 16, 32, false, 0",
    "0, 9, 16, 200, true, 0"
  })
  void hubsLeaveTheSmallMachinesOnlyIfTheLargerAreEnough(
      int small, int large, int gib, int hubs, boolean withStandbys, int left) {
    assertThat(HubMachines.toLeave(machines(small, large, gib), hubs, withStandbys)).hasSize(left);
  }

  @Test
  void hubsStaySpreadOverSites() {
    List<Machine> machines =
        Stream.concat(machines(10, 8, 16).stream(), Stream.of(Machine.parse("far site=east", 1, 4)))
            .toList();

    assertThat(HubMachines.toLeave(machines, 200, false)).isEmpty();
  }

  @Test
  void gatheredHubsAndTheirStandbysGetTheLargerMachinesWhereverTheyAreListed() {
    List<Machine> all = machines(35, 8, 16);
    Market even = new Market(200, 1000, 20, 20, 0, 0, 0, 0);
    Placement first = new Placement(all, 3, 4, even.nodesOfHubs(), even.nodesOfTraders());
    Set<Machine> left =
        HubMachines.toLeave(even.nodesOfHubs().stream().map(first::machineOf).toList(), 200, true);
    List<String> hubs = even.withHubNodes(20 - left.size()).nodesOfHubs();

    Placement placement = new Placement(all, 3, 4, hubs, even.nodesOfTraders(), _ -> 1, 0, left);
    placement.addStandbys(hubs);

    assertThat(hubs.stream().flatMap(hub -> Stream.of(hub, Standbys.nameFor(hub))))
        .extracting(placement::machineOf)
        .containsExactlyInAnyOrderElementsOf(all.subList(35, 43));
    assertThat(even.nodesOfTraders()).extracting(placement::machineOf).doesNotHaveDuplicates();
  }
}
