package org.keelrow.deploy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.keelrow.net.PlainFiles;

/** Whole folders. */
public final class Folders {
  private Folders() {}

  /** Copies a folder to a place where there is none. */
  public static void copy(Path from, Path to) {
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Files.copy(path, to.resolve(from.relativize(path)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot copy " + from, e);
    }
  }

  /** Deletes a folder and all in it, if it exists. */
  public static void delete(Path folder) {
    if (Files.exists(folder)) {
      PlainFiles.deleteTree(folder);
    }
  }
}
