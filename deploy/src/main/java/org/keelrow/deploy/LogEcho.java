package org.keelrow.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.util.function.Consumer;

/** Repeats the lines that a process adds to its log from now on, each behind its name. */
final class LogEcho {
  /** So that one process's flood does not keep its supervisor from the others. */
  private static final int MOST_AT_ONCE = 1 << 20;

  private final Home home;
  private final Consumer<String> lines;
  private long echoed;

  LogEcho(Home home, Consumer<String> lines) {
    this.home = home;
    this.lines = lines;
    this.echoed = home.log().toFile().length();
  }

  void catchUp() {
    try (var log = new RandomAccessFile(home.log().toFile(), "r")) {
      // A log that has shrunk was rotated.
      echoed = log.length() < echoed ? 0 : echoed;
      byte[] added = new byte[Math.clamp(log.length() - echoed, 0, MOST_AT_ONCE)];
      log.seek(echoed);
      log.readFully(added);
      int end = added.length;
      while (end > 0 && added[end - 1] != '\n') {
        end--;
      }
      end = end == 0 && added.length == MOST_AT_ONCE ? MOST_AT_ONCE : end;
      new String(added, 0, end, UTF_8)
          .lines()
          .forEach(line -> lines.accept(home.name() + " " + line));
      echoed += end;
    } catch (FileNotFoundException notYet) {
      echoed = 0;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + home.log(), e);
    }
  }
}
