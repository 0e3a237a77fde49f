package org.keelrow.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;

/** The release before this one, which {@code system/last-release} builds. */
public final class LastRelease {
  private static final int NO_HISTORY = 3;

  private LastRelease() {}

  /** Its unpacked archive. */
  public static Path folder() throws IOException, InterruptedException {
    Process build = new ProcessBuilder("./last-release").redirectError(Redirect.INHERIT).start();
    String folder = new String(build.getInputStream().readAllBytes(), UTF_8).strip();
    assumeFalse(build.waitFor() == NO_HISTORY, "this checkout lacks the last release's commit");
    assertThat(build.exitValue()).as("the exit code of last-release").isZero();
    return Path.of(folder);
  }
}
