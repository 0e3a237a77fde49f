package org.keelrow.deploy.whole;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The examples that the docs point to. */
class ExamplesOnNetworkTest extends ApiOnNetworkTestBase {
  @Test
  void theExamplesRun() throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    // Only what a project that depends on the API's artifact would have.
    String classes =
        "../api/target/classes"
            + File.pathSeparator
            + Files.readString(Path.of("../api/target/classpath.txt"));
    for (List<String> example :
        List.of(
            List.of("sh", "../examples/open-and-mark.sh"),
            List.of(
                java, "-XX:TieredStopAtLevel=1", "-cp", classes, "../examples/OpenAndMark.java"))) {
      List<String> command = new ArrayList<>(example);
      command.addAll(List.of(address("alice").toString(), "alice", "bob", "far"));
      ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
      builder.environment().put("KEELROW_TOKEN", network.home("alice").operatorToken());
      Process process = builder.start();
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      assertThat(process.waitFor()).as(output).isZero();
      assertThat(output).containsPattern("[0-9a-f]{64} is marked at 205000");
    }
  }
}
