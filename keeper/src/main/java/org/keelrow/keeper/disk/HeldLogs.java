package org.keelrow.keeper.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.PlainFiles;

/**
 * The logs that a set of a keeper's files has caught up with. It is blank for every other, so lost
 * files need no note. Each is the name of an empty file, which shows even while reads fail.
 */
public record HeldLogs(Path data) {
  private static final String PREFIX = "holds-";

  public List<Fingerprint> all() throws IOException {
    if (!Files.isDirectory(folder())) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(folder())) {
      return files
          .map(file -> file.toFile().getName())
          .filter(name -> name.matches(PREFIX + "[0-9a-f]{64}"))
          .map(name -> Fingerprint.parse(name.substring(PREFIX.length())))
          .toList();
    }
  }

  public boolean contains(Fingerprint log) {
    return Files.exists(note(log));
  }

  /** Returns once that is on disk. */
  void set(Fingerprint log, boolean held) {
    try {
      if (held) {
        PlainFiles.write(note(log), new byte[0]);
      } else if (Files.deleteIfExists(note(log))) {
        PlainFiles.syncFolder(folder());
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write in " + folder(), e);
    }
  }

  private Path note(Fingerprint log) {
    return folder().resolve(PREFIX + log);
  }

  private Path folder() {
    return data.resolve("records");
  }
}
