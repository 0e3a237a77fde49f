package org.keelrow.check.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.deploy.Folders;
import org.keelrow.deploy.Machine;
import org.keelrow.deploy.Site;

class RemoteNetworkTest {
  private static final List<Machine> MACHINES =
      IntStream.range(0, 12).mapToObj(i -> Machine.parse("host-" + i, 1, 4)).toList();

  @Test
  void twelveMachinesGetAProcessEachAndTheCheckWatchesThemAll(@TempDir Path folder) {
    RemoteNetwork.layOut(MACHINES, 4, folder);

    assertThat(MACHINES)
        .allSatisfy(
            machine -> assertThat(new Site(folder.resolve(machine.name())).homes()).hasSize(1));
    try (RemoteNetwork network = new RemoteNetwork(folder)) {
      assertThat(network.names()).hasSize(12).containsAll(Cast.NODES);
    }
  }

  @Test
  void refusesAFolderThatLacksANode(@TempDir Path folder) {
    RemoteNetwork.layOut(MACHINES, 4, folder);
    Folders.delete(folder.resolve("host-3"));

    assertThatThrownBy(() -> new RemoteNetwork(folder)).hasMessageContaining("is not all of what");
  }
}
