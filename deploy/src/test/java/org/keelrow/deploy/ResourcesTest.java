package org.keelrow.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ResourcesTest {
  private static final String PARALLEL = "-XX:+UseParallelGC";

  static List<Resources> everyCollector() {
    return List.of(
        Resources.node(1, 400),
        Resources.node(2, 769),
        Resources.node(8, 2048),
        Resources.of(4, 768),
        Resources.of(8, 1024).sparing());
  }

  @ParameterizedTest
  @MethodSource("everyCollector")
  void aJvmStartsWithThem(Resources resources) throws Exception {
    List<String> command = new ArrayList<>(resources.jvmFlags());
    command.addFirst(Jdk.java().toString());
    command.add("-version");
    Process jvm = new ProcessBuilder(command).redirectErrorStream(true).start();
    List<String> said = jvm.inputReader().lines().toList();

    assertThat(jvm.waitFor()).as("%s", said).isZero();
    assertThat(said).noneMatch(line -> line.contains("[gc"));
  }

  @Test
  void onlyANodeThatWouldGetThroughAFullCollectionQuicklyIsGivenAny() {
    assertThat(Resources.node(8, 4096).jvmFlags()).contains(PARALLEL, "-Xms4096m");
    assertThat(Resources.node(2, 4096).jvmFlags()).doesNotContain(PARALLEL);
  }
}
