package org.keelrow.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The real replicas, keepers, nodes and standbys, each under one seed. */
@EnabledOnOs(OS.LINUX)
class WorldTest {
  private static final String QUICK_COMPILER = "-XX:TieredStopAtLevel=1";

  /** A drill with a standby. */
  private static final long SEED = 6;

  @TempDir Path folder;

  /** The second run collects its garbage far more often, and so differs in all real timing. */
  @Test
  void aDrillWithCheatsPassesAndOneSeedGivesOneHistory() throws Exception {
    Simulation first = Simulation.run(SEED, 0, folder.resolve("first"), List.of(QUICK_COMPILER));
    assertThat(first.failure()).as(first.output()).isNull();
    assertThat(first.output()).contains("loses power", "act stale_channels tried");

    Simulation again =
        Simulation.run(SEED, 0, folder.resolve("again"), List.of(QUICK_COMPILER, "-Xmn16m"));
    assertThat(again.history()).isEqualTo(first.history()).contains("history");
  }
}
