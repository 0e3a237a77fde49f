package org.keelrow.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.keelrow.net.PlainFiles;

/** Text files that hold no secret. */
public final class TextFiles {
  private static final int TAIL_LINES = 15;
  private static final int TAIL_BYTES = 64 << 10;

  private TextFiles() {}

  public static List<String> lines(Path file) {
    try {
      return Files.readAllLines(file);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + file, e);
    }
  }

  /** The last lines of a log. */
  public static String tail(Path file) {
    List<String> all = lastLines(file);
    return String.join("\n", all.subList(Math.max(0, all.size() - TAIL_LINES), all.size()));
  }

  /** The lines in the last part of a log, which may be large or missing. */
  static List<String> lastLines(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      in.skipNBytes(Math.max(0, Files.size(file) - TAIL_BYTES));
      return new String(in.readAllBytes(), UTF_8).lines().toList();
    } catch (IOException e) {
      return List.of();
    }
  }

  public static void write(Path file, String text) {
    PlainFiles.write(file, (text + "\n").getBytes(UTF_8));
  }
}
