package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DrainHelpTest {
  @Test
  void stoppingADrainIsNotSaidToKeepLeases() {
    assertThat(Outcome.of("hub drain --help").done()).doesNotContain("Keep the leases");
  }
}
