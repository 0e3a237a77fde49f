package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class DrainHelpTest {
  @Test
  @ExpectedToFail("A drain declines every lease at once, but the help says that they are kept")
  void stoppingADrainIsNotSaidToKeepLeases() {
    assertThat(Outcome.of("hub drain --help").done()).doesNotContain("Keep the leases");
  }
}
