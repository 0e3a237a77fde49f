package org.keelrow.deploy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.keelrow.net.Problem;

/** What keeps a supervisor from starting any process. Only it can tell, so it leaves a note. */
record StartObstacle(Site site) {
  /** For the supervisor. */
  void update() {
    Optional<String> why = find();
    try {
      if (why.isEmpty()) {
        Files.deleteIfExists(file());
      } else if (!TextFiles.lastLines(file()).contains(why.get())) {
        // Not by way of a temporary file, whose random name needs a file of the JDK that has gone.
        Files.writeString(file(), why.get() + "\n");
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + file(), e);
    }
  }

  private static Optional<String> find() {
    try {
      Jdk.java();
    } catch (DeployException gone) {
      return Optional.ofNullable(gone.getMessage());
    }
    return Installation.current()
        .filter(own -> !Files.isDirectory(own.lib()))
        .map(own -> "the release at " + own.lib() + " has gone");
  }

  /** For any other process. */
  Optional<Problem> problem() {
    return TextFiles.lastLines(file()).stream()
        .findFirst()
        .filter(_ -> RunLock.isHeld(site))
        .map(why -> Problem.fault(Problem.CANNOT_START, "could not be started, since " + why));
  }

  private Path file() {
    return site.folder().resolve("run.obstacle");
  }
}
