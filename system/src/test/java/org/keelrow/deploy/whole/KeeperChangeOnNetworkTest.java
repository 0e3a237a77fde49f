package org.keelrow.deploy.whole;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.deploy.whole.OneJvmNetwork.await;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.deploy.Home;
import org.keelrow.keeper.history.Segment;
import org.keelrow.keeper.history.SegmentName;
import org.keelrow.net.Endpoint;
import org.keelrow.net.TomlFiles;
import org.keelrow.node.Node;

/** A node's history holds back a change of its keepers. */
class KeeperChangeOnNetworkTest {
  @TempDir Path folder;

  @Test
  void noKeeperLeavesWhileTheOthersLackASegment() throws Exception {
    var segment = new Segment(SegmentName.of(1, new byte[] {1}), 1, Segment.Kind.EVENTS, 0);
    try (OneJvmNetwork network = new OneJvmNetwork(folder)) {
      network.startWith("alice");
      network.node("alice").save(segment.write()).get();
      network.stop("alice");
      Home home = network.home("alice");
      List<Endpoint> all = home.config().keepers();
      TomlFiles.change(
          home.configFile(), Map.of("keepers", all), Map.of("keepers", all.subList(0, 3)));

      network.start("alice");
      await("all keepers to be in step", () -> !has(network.node("alice"), "keeper_away"));
      for (int save = 0; save < 5; save++) {
        network.node("alice").save(segment.write()).get();
      }
      assertThat(has(network.node("alice"), "keeper_change")).isTrue();

      network.node("alice").save(segment.retired().write()).get();
      network.stop("alice");
      network.start("alice");
      await("the change", () -> !has(network.node("alice"), "keeper_change"));
    }
  }

  private static boolean has(Node node, String cause) {
    return node.problems().now().stream().anyMatch(problem -> problem.cause().equals(cause));
  }
}
