package org.keelrow.deploy;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** The JDK on which processes start. A package manager may replace it while a supervisor runs. */
final class Jdk {
  /**
   * A JVM starts others through a program in the JDK's folder, which after an update refuses it
   * (JDK-8325621). Forking needs no such program, and is cheap in a small JVM.
   */
  static final String FORKING = "-Djdk.lang.Process.launchMechanism=FORK";

  private static volatile Path home = Path.of(System.getProperty("java.home"));

  private Jdk() {}

  /** This JVM's {@code java}, or the one that the launcher finds if that has gone. */
  static Path java() {
    if (!Files.isExecutable(javaIn(home))) {
      String gone = "the JDK at " + home + " has gone, and no other JDK 25 is found";
      home = askTheLauncher().orElseThrow(() -> new DeployException(gone));
    }
    return javaIn(home);
  }

  private static Optional<Path> askTheLauncher() {
    String launcher = System.getenv("KEELROW_LAUNCHER");
    if (launcher == null) {
      return Optional.empty();
    }
    var question = new ProcessBuilder(launcher, "--print-jdk").redirectError(Redirect.DISCARD);
    try (var answer = question.start().inputReader()) {
      return Optional.ofNullable(answer.readLine())
          .map(Path::of)
          .filter(found -> Files.isExecutable(javaIn(found)));
    } catch (IOException launcherHasGone) {
      return Optional.empty();
    }
  }

  private static Path javaIn(Path jdk) {
    return jdk.resolve("bin", "java");
  }
}
