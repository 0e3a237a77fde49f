package org.keelrow.ledger;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** Finds a file that the replica's user may not use, before that is taken for damage. */
final class FileAccess {
  private FileAccess() {}

  /**
   * Throws unless this process may read and write a path and all that is under it.
   *
   * @param unlisted a folder whose files are too many to look at
   */
  static void require(Path path, Path unlisted) throws IOException {
    if (Files.exists(path) && !(Files.isReadable(path) && Files.isWritable(path))) {
      throw new IOException(
          "the user %s may not read and write %s, which belongs to %s and has the mode %s"
              .formatted(
                  System.getProperty("user.name"),
                  path,
                  Files.getOwner(path).getName(),
                  PosixFilePermissions.toString(Files.getPosixFilePermissions(path))));
    }
    if (Files.isDirectory(path) && !path.equals(unlisted)) {
      try (var files = Files.newDirectoryStream(path, file -> !file.endsWith("lost+found"))) {
        for (Path file : files) {
          require(file, unlisted);
        }
      }
    }
  }
}
