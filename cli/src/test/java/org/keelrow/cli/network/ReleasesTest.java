package org.keelrow.cli.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.ledger.client.Census;
import org.keelrow.ledger.client.Census.Some;
import org.keelrow.net.ProcessConfig.Role;

class ReleasesTest {
  private final Census.Group replicas =
      new Census.Group(Role.LEDGER, "0.10.0", 6, Some.of(List.of("replica 0", "replica 1")));

  @Test
  void aReplicaThatDoesNotAnswerIsNotCountedAsUpgraded() {
    var releases = new Releases(new Census(5, List.of(replicas), Some.of(List.of()), true));

    assertThat(releases.outlook(6, 2)).contains("would leave nobody behind");
    assertThat(releases.outlook(6, 3)).contains("Only 2 of 3").doesNotContain("nobody behind");
  }

  @Test
  void aMemberThatMayOnlyBeWaitingIsNotCalledOff() {
    var releases = new Releases(new Census(3, List.of(replicas), Some.of(List.of("ann")), true));

    assertThat(releases.outlook(6, 2)).contains("are off or do not serve yet (ann)");
  }
}
