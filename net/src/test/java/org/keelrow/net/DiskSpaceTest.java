package org.keelrow.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskSpaceTest {
  @Test
  void aNodesOwnFolderCountsAsWellAsItsData(@TempDir Path data) {
    assertThat(DiskSpace.isFull(node(data, data))).isFalse();
    assertThat(DiskSpace.isFull(node(data, Path.of("/proc")))).as("with no room").isTrue();
  }

  private static ProcessConfig node(Path data, Path folder) {
    Address any = Address.loopback(1);
    List<Endpoint> others =
        Stream.generate(() -> new Endpoint(any, Identity.generate().fingerprint()))
            .limit(4)
            .toList();
    var settings =
        new ProcessConfig.NodeSettings(any, folder.resolve("tokens"), folder, Map.of(), null);
    return new ProcessConfig(
        ProcessConfig.Role.NODE,
        "desk",
        any,
        folder,
        folder,
        data,
        null,
        1,
        others,
        others,
        List.of(),
        settings,
        null);
  }

  @Test
  void aWarningComesWellBeforeTheFault() {
    assertThat(DiskSpace.problem(5_000_000_000L)).isNull();
    assertThat(DiskSpace.problem(1_000_000_000L))
        .isEqualTo(Problem.warning("disk_low", "has only 1000 MB free on its disk"));
    assertThat(DiskSpace.problem(0))
        .isEqualTo(Problem.fault("disk_full", "has only 0 MB free on its disk"));
  }
}
