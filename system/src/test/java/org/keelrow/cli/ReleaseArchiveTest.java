package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.File;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.keelrow.net.Version;

/** The release archive, unpacked away from the checkout. */
@Execution(CONCURRENT)
class ReleaseArchiveTest {
  @TempDir Path folder;

  @Test
  void itsDemoTellsAForwardsWholeLifeAndLeavesNothingBehind() throws Exception {
    Path unpacked = Files.createDirectory(folder.resolve("unpacked"));
    Path elsewhere = Files.createDirectory(folder.resolve("elsewhere"));
    run(unpacked, "tar", "xzf", System.getProperty("archive"), "--strip-components=1");
    assertThat(unpacked.resolve("LICENSE")).content().contains("Apache License");
    String readme = Files.readString(unpacked.resolve("README.md"));
    assertThat(readme).contains("./keelrow demo").doesNotContain("mvn", "Maven", "journal");
    assertThat(Links.deadInTheManual(unpacked)).isEmpty();
    assertThat(unpacked.resolve("lib"))
        .isDirectoryContaining("glob:**/*keelrow-node*")
        .isDirectoryNotContaining("glob:**/*keelrow-{lab,cli}*");
    for (String tool : List.of("drill", "check", "train")) {
      assertThat(run(elsewhere, unpacked.resolve("keelrow").toString(), tool, "--help"))
          .contains("keelrow " + tool);
    }

    String story = run(elsewhere, unpacked.resolve("keelrow").toString(), "demo");
    assertThat(story).doesNotContain("Cannot dial");

    assertThat(story)
        .contains("The standby took over by itself")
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
            "add up to $0.00",
            "net 30 days need margin: $90,000.00",
            "has been paid $48,000.00, and each stake is now $148,500.00",
            "has its $148,500.00 back")
        .contains("1,000 updates")
        .containsPattern("london +\\$10,000,000.00 +its (left|right)")
        .containsPattern("dubai +\\$10,000,000.00 +its (left|right)")
        .containsPattern("singapore +\\$10,000,000.00 +its (left|right)");
    assertThat(elsewhere).isEmptyDirectory();
    assertThat(ProcessHandle.allProcesses().flatMap(other -> other.info().commandLine().stream()))
        .noneMatch(line -> line.contains(unpacked.toString()));
  }

  @Test
  void itsProcessesShowItsVersionAndItsCommandsNeedNeitherALocaleNorACache() throws Exception {
    run(folder, "tar", "xzf", System.getProperty("archive"), "--strip-components=1");
    assertThat(System.getProperty("archive")).contains("keelrow-" + Version.CURRENT + "-");
    assertThat(run(folder, "./keelrow", "--version")).contains("keelrow " + Version.CURRENT);
    try {
      assertThat(run(folder, "./keelrow", "up", "--fast").lines())
          .filteredOn(line -> line.contains(" " + Version.CURRENT))
          .hasSize(10);
      // No file may pass 1 MB, and there is no locale, as under cron.
      String pay =
          "ulimit -f 1000; unset LANG LC_ALL LC_CTYPE; ./keelrow channel deposit london 5 --as miller"
              + " --request-id $'hire-S\\xc3\\x%sby'";
      for (String letter : List.of("b8", "a6", "b8")) {
        run(folder, "bash", "-c", pay.formatted(letter));
      }
      assertThat(run(folder, "./keelrow", "channel", "list", "--as", "miller"))
          .contains("$20,000,010.00");
      assertThat(run(folder, "env", "LC_ALL=C", "./keelrow", "token", "audit", "--as", "miller"))
          .contains("hire-S\u00f8by", "hire-S\u00e6by");
      String unapproved =
          "ln -s keelrow 'my keelrow'; './my keelrow' contract open buy --with shipowner --index C5"
              + " --month 2035-03 --publisher publisher --lots 1 --unit tonne --price 24"
              + " --collateral 1000 --as miller --wait 1s || true";
      assertThat(run(folder, "bash", "-c", unapproved)).contains("'./my keelrow' contract open");
    } finally {
      run(folder, "./keelrow", "down");
    }
    assertThat(folder.resolve("lib")).isDirectoryNotContaining("glob:**/start-*");

    // Nor is a damaged one read that 0.5.0 left behind.
    String leftOver =
        "echo damaged > lib/start-$(cksum < \"$JAVA_HOME/release\" | tr ' ' -).aot;"
            + " KEELROW_JAVA_OPTS=-XX:+PrintCommandLineFlags ./keelrow --version";
    assertThat(run(folder, "bash", "-c", leftOver))
        .contains("-XX:+PrintCommandLineFlags")
        .doesNotContain("AOTCache", "SharedArchiveFile");
  }

  /** It takes minutes on two cores. */
  @Test
  @EnabledIfSystemProperty(named = "train", matches = "true")
  void aCopyStartsFromItsCacheAndADamagedCacheIsIgnored() throws Exception {
    Path unpacked = Files.createDirectory(folder.resolve("unpacked"));
    run(unpacked, "tar", "xzf", System.getProperty("archive"), "--strip-components=1");
    String said = run(folder, "unpacked/keelrow", "train").strip();
    Path cache =
        folder.resolve("copy/lib").resolve(said.substring(said.lastIndexOf(File.separator) + 1));
    run(folder, "cp", "-R", "unpacked", "copy");

    assertThat(startAndStop("first")).contains("-XX:AOTCache=" + cache).doesNotContain("[aot");

    Files.delete(cache);
    byte[] bytes = Files.readAllBytes(unpacked.resolve("lib").resolve(cache.getFileName()));
    bytes[bytes.length / 2] ^= 1;
    Files.write(cache, bytes);
    assertThat(startAndStop("second")).contains("[aot");
  }

  /** Returns the command line and the log of a keeper, from a network that has served. */
  private String startAndStop(String network) throws Exception {
    try {
      run(folder, "copy/keelrow", "up", "--fast", "--dir", network);
      Path keeper = folder.resolve(network).resolve("keeper-0");
      return run(folder, "ps", "-ww", "-p", Files.readString(keeper.resolve("pid")).strip(), "-f")
          + Files.readString(keeper.resolve("output.log"));
    } finally {
      run(folder, "copy/keelrow", "down", "--dir", network);
    }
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
