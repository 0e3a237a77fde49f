package org.keelrow.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DiskSpaceTest {
  @Test
  void aWarningComesWellBeforeTheFault() {
    assertThat(DiskSpace.problem(5_000_000_000L)).isNull();
    assertThat(DiskSpace.problem(1_000_000_000L))
        .isEqualTo(Problem.warning("disk_low", "has only 1000 MB free on its disk"));
    assertThat(DiskSpace.problem(0))
        .isEqualTo(Problem.fault("disk_full", "has only 0 MB free on its disk"));
  }
}
