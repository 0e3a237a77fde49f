package org.keelrow.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.keelrow.protocol.chain.Edition;
import org.slf4j.LoggerFactory;

/**
 * The file that says which edition's formats a data folder may hold. It has that many zeros, and
 * then the number. So no damage makes it another note, and 0.9.0 reads it as a plain number.
 */
final class EditionNote {
  private static final Warnings WARNINGS = new Warnings(LoggerFactory.getLogger(EditionNote.class));
  private static final long RETRY_MS = 1000;

  private final Path file;
  private int due;

  EditionNote(Path data) {
    this.file = data.resolve("edition");
  }

  boolean exists() {
    return Files.exists(file);
  }

  /**
   * Gives 0 if it is lost or damaged. It is then written again once the ledger is heard.
   *
   * @throws ConfigException if it names a later edition than this program has
   */
  int read() {
    int edition;
    try {
      String text = Files.readString(file).strip();
      edition = Integer.parseInt(text);
      if (edition < 0 || edition > text.length() || !text.equals(textOf(edition))) {
        return 0;
      }
    } catch (IOException | NumberFormatException unread) {
      return 0;
    }
    if (edition > Edition.LATEST) {
      throw new ConfigException(
          file,
          "says that its folder was written under edition %d, for which release %s is too old: upgrade it again"
              .formatted(edition, Version.CURRENT));
    }
    return edition;
  }

  /** If the write fails, another thread tries again until it is done. */
  synchronized void raiseTo(int edition) {
    due = Math.max(due, edition);
    try {
      PlainFiles.write(file, (textOf(due) + "\n").getBytes(US_ASCII));
    } catch (UncheckedIOException e) {
      WARNINGS.warn("Cannot note the ledger's edition on disk: {}", Causes.inWords(e));
      CompletableFuture.delayedExecutor(RETRY_MS, TimeUnit.MILLISECONDS)
          .execute(() -> raiseTo(edition));
    }
  }

  private static String textOf(int edition) {
    return "0".repeat(edition) + edition;
  }
}
