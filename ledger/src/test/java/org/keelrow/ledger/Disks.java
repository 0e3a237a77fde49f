package org.keelrow.ledger;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/** What can happen to the data folder of a replica that is down. */
public final class Disks {
  private Disks() {}

  public static void wipe(Path data) throws IOException {
    FileUtils.deleteFully(data);
  }

  public static void backUp(Path data) throws IOException {
    try (Stream<Path> files = Files.walk(data)) {
      for (Path file : files.toList()) {
        Files.copy(file, backup(data).resolve(data.relativize(file)));
      }
    }
  }

  public static void rollBack(Path data) throws IOException {
    wipe(data);
    Files.move(backup(data), data);
  }

  private static Path backup(Path data) {
    return data.resolveSibling(data.getFileName() + ".old");
  }
}
