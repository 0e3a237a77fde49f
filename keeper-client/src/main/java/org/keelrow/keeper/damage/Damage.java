package org.keelrow.keeper.damage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.PlainFiles;
import org.keelrow.net.Problem;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What is known of damage in a data folder. A process that finds any leaves a note and stops. Its
 * next start sets the files aside, and goes on as one with an empty disk.
 */
public record Damage(Path data) {
  private static final Logger LOG = LoggerFactory.getLogger(Damage.class);
  private static final String NOTE = "damage.txt";
  private static final int READS = 6;
  private static final long FIRST_PAUSE_MS = 50;
  private static final Pattern UNREADABLE =
      Pattern.compile("No such file or directory|Input/output error");
  private static final Pattern WRITING =
      Pattern.compile(
          "[Ww]hile (appending|pwrite|f?(data)?sync|ftruncate|fallocate|closing|renaming|link"
              + "|open a file for appending)");

  /** A file does not hold what was written to it. */
  public static final class Found extends IOException {
    private static final long serialVersionUID = 1;

    public Found(String message) {
      super(message);
    }
  }

  /** A read from a file. */
  public interface Read<T> {
    @Nullable T get() throws IOException;
  }

  /**
   * Shared storage can fail a read at every keeper at once, so only one that goes on failing is
   * damage.
   */
  public static <T> @Nullable T read(Path file, Read<T> read) throws IOException {
    for (int tries = 1; ; tries++) {
      try {
        return read.get();
      } catch (ClosedChannelException stopping) {
        throw stopping;
      } catch (IOException e) {
        if (tries == READS) {
          throw new Found(file + " cannot be read: " + e.getMessage());
        }
        LOG.warn("Cannot read {}, and will try again: {}", file, e.getMessage());
        LockSupport.parkNanos(Duration.ofMillis(FIRST_PAUSE_MS << tries).toNanos());
      }
    }
  }

  /** Leaves the note if a failure comes from damage, and says whether it does. */
  public boolean note(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof Found || (cause instanceof RocksDBException rocks && isDamage(rocks))) {
        if (!isNoted()) {
          LOG.error("A file in {} is damaged: {}", data, cause.getMessage());
          PlainFiles.write(data.resolve(NOTE), (cause.getMessage() + "\n").getBytes(UTF_8));
        }
        return true;
      }
    }
    return false;
  }

  public boolean isNoted() {
    return Files.exists(data.resolve(NOTE));
  }

  /** If there is a note, moves these parts of the folder away. After a crash it goes on. */
  public void setAside(String... parts) {
    if (!isNoted()) {
      return;
    }
    try {
      Instant found = Files.getLastModifiedTime(data.resolve(NOTE)).toInstant();
      Path aside = aside().take(found, Stream.concat(Stream.of(parts), Stream.of(NOTE)).toList());
      LOG.warn("Moved damaged files to {}. Their contents will be copied from keepers", aside);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot set aside the damaged files in " + data, e);
    }
  }

  /** Null unless there is damage, or files that were set aside are still there. */
  public @Nullable Problem problem() {
    if (isNoted()) {
      return Problem.fault("disk_damaged", "has a damaged file, and stops in order to mend it");
    }
    return Files.exists(aside().folder())
        ? Problem.warning(
            "disk_damaged", "set damaged files aside: once it is ready, delete data/damaged")
        : null;
  }

  private Aside aside() {
    return new Aside(data, "damaged");
  }

  /**
   * A full disk, a lock, a permission or a lack of descriptors says nothing against the files. Nor
   * does a failed write, which one fault of shared storage could give every keeper at once.
   */
  private static boolean isDamage(RocksDBException e) {
    Status status = e.getStatus();
    String message = String.valueOf(e.getMessage());
    return status != null
        && (status.getCode() == Status.Code.Corruption
            || (status.getCode() == Status.Code.IOError
                && UNREADABLE.matcher(message).find()
                && !WRITING.matcher(message).find()));
  }
}
