package org.keelrow.ledger;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/** What can happen to the data folder of a replica that is down. */
public final class Disks {
  private Disks() {}

  public static void wipe(Path data) throws IOException {
    FileUtils.deleteFully(data);
  }

  public static void backUp(Path data) throws IOException {
    copy(data, backup(data));
  }

  public static void copy(Path data, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(data)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(data.relativize(file)));
      }
    }
  }

  public static void rollBack(Path data) throws IOException {
    wipe(data);
    Files.move(backup(data), data);
  }

  /** The files under a folder whose names match, in order of name. */
  public static List<Path> files(Path folder, String pattern) throws IOException {
    // A running replica deletes files, which a walk with their attributes would trip over.
    try (Stream<Path> inside = Files.list(folder)) {
      List<Path> found = new ArrayList<>();
      for (Path file : inside.sorted().toList()) {
        if (Files.isDirectory(file)) {
          found.addAll(files(file, pattern));
        } else if (file.getFileName().toString().matches(pattern)) {
          found.add(file);
        }
      }
      return found;
    }
  }

  /** Flips bits of one byte, in place. */
  public static void damage(Path file, long at, int bits) throws IOException {
    try (var opened = new RandomAccessFile(file.toFile(), "rw")) {
      opened.seek(at);
      int was = opened.read();
      opened.seek(at);
      opened.write(was ^ bits);
    }
  }

  private static Path backup(Path data) {
    return data.resolveSibling(data.getFileName() + ".old");
  }
}
