package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DemoTest {
  @Test
  void tellsAForwardsWholeLifeAndLeavesNothingRunning() {
    String story = Outcome.of("demo").done();

    assertThat(story)
        .containsSubsequence(
            "index values are made up",
            "charterer > london > dubai > singapore > shipowner",
            "Renewal 1",
            "Renewal 2",
            "will decline",
            "Hand-off in block",
            "Every hub has its money back",
            "100 updates",
            "At maturity",
            "add up to $0.00")
        .contains("1,000 updates")
        .containsPattern("london +\\$10,000,000.00 +its (left|right)")
        .containsPattern("dubai +\\$10,000,000.00 +its (left|right)")
        .containsPattern("singapore +\\$10,000,000.00 +its (left|right)");
    assertThat(
            ProcessHandle.current().descendants().flatMap(child -> child.info().command().stream()))
        .noneMatch(command -> command.endsWith("java"));
  }
}
