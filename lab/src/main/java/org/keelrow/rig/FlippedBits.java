package org.keelrow.rig;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Damages a stopped process's data as a bad disk would. */
final class FlippedBits {
  /** Files that a process writes and never reads. */
  private static final String UNREAD = "LOG.*|OPTIONS.*|IDENTITY|monitor\\.url|.*\\.lock";

  private FlippedBits() {}

  /** Flips one bit of a byte that was written, since logs are laid out as zeros. Says where. */
  static String flipOne(Path data, Random random) {
    try {
      for (Path file : shuffled(data, random)) {
        byte[] bytes = Files.readAllBytes(file);
        int[] written = IntStream.range(0, bytes.length).filter(i -> bytes[i] != 0).toArray();
        if (written.length > 0) {
          int at = written[random.nextInt(written.length)];
          bytes[at] = (byte) (bytes[at] ^ (1 << random.nextInt(8)));
          Files.write(file, bytes);
          return "byte %d of %d in %s".formatted(at, bytes.length, data.relativize(file));
        }
      }
      return "nothing, as it has no data yet";
    } catch (IOException e) {
      throw new UncheckedIOException("cannot damage " + data, e);
    }
  }

  private static List<Path> shuffled(Path data, Random random) throws IOException {
    if (!Files.exists(data)) {
      return List.of();
    }
    try (Stream<Path> all = Files.walk(data)) {
      List<Path> files =
          new ArrayList<>(
              all.filter(Files::isRegularFile)
                  .filter(file -> !file.startsWith(data.resolve("damaged")))
                  .filter(file -> !file.getFileName().toString().matches(UNREAD))
                  .sorted()
                  .toList());
      Collections.shuffle(files, random);
      return files;
    }
  }
}
