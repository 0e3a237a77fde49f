package org.keelrow.net;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The files of a folder whose names are a number of so many digits, and then a suffix. */
public record NumberedFiles(Path folder, int digits, String suffix) {
  public Path path(long number) {
    return folder.resolve(String.format(Locale.ROOT, "%0" + digits + "d%s", number, suffix));
  }

  /**
   * The numbers in use. Release 0.5 wrote them in the digits of its locale, so such a file is
   * renamed, unless a later run has already written one with its number.
   *
   * @throws IOException also if a file has the suffix and no number, since it may hold data
   */
  public NavigableSet<Long> list() throws IOException {
    List<Path> found;
    try (Stream<Path> files = Files.list(folder)) {
      found = files.filter(file -> file.toString().endsWith(suffix)).toList();
    }
    NavigableSet<Long> numbers = new TreeSet<>();
    for (Path file : found) {
      long number = numberOf(file);
      if (!Files.exists(path(number))) {
        Files.move(file, path(number));
        PlainFiles.syncFolder(folder);
      }
      numbers.add(number);
    }
    return numbers;
  }

  private long numberOf(Path file) throws IOException {
    String name = String.valueOf(file.getFileName());
    String number = name.substring(0, name.length() - suffix.length());
    if (!number.matches("\\p{Nd}{" + digits + "}")) {
      throw new IOException(
          file
              + " is not named as the files of this folder are. Start once under the locale that"
              + " wrote it, or move it away if it does not belong here");
    }
    return Long.parseLong(number);
  }
}
