package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class SimulateTest {
  @ParameterizedTest
  @ValueSource(strings = {"", "LOSS"})
  void aSeedThatRunsOutOfHeapFailsTheRun(String only) {
    Simulate simulate =
        new Simulate(
            _ -> {
              throw new OutOfMemoryError("Java heap space");
            });
    assertThat(new CommandLine(simulate).execute("--count=1", "--only=" + only)).isEqualTo(1);
  }
}
