package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The release archive, unpacked away from the checkout. */
class ReleaseIT {
  @TempDir Path folder;

  @Test
  void itsDemoTellsAForwardsWholeLifeAndLeavesNothingBehind() throws Exception {
    Path unpacked = Files.createDirectory(folder.resolve("unpacked"));
    Path elsewhere = Files.createDirectory(folder.resolve("elsewhere"));
    run(unpacked, "tar", "xzf", System.getProperty("archive"), "--strip-components=1");
    assertThat(unpacked.resolve("LICENSE")).content().contains("Apache License");
    String readme = Files.readString(unpacked.resolve("README.md"));
    assertThat(readme).contains("./keelrow demo").doesNotContain("mvn", "Maven", "journal");
    assertThat(Pattern.compile("\\]\\(([^)#]+)").matcher(readme).results())
        .isNotEmpty()
        .allSatisfy(link -> assertThat(unpacked.resolve(link.group(1))).exists());
    assertThat(unpacked.resolve("lib"))
        .isDirectoryContaining("glob:**/*keelrow-node*")
        .isDirectoryNotContaining("glob:**/*keelrow-{rig,drill,check,cli}*");
    for (String tool : List.of("drill", "check", "train")) {
      assertThat(run(elsewhere, unpacked.resolve("keelrow").toString(), tool, "--help"))
          .contains("keelrow " + tool);
    }

    String story = run(elsewhere, unpacked.resolve("keelrow").toString(), "demo");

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
    assertThat(elsewhere).isEmptyDirectory();
    assertThat(ProcessHandle.allProcesses().flatMap(other -> other.info().commandLine().stream()))
        .noneMatch(line -> line.contains(unpacked.toString()));
  }

  private static String run(Path directory, String... command) throws Exception {
    var builder = new ProcessBuilder(command).directory(directory.toFile());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
