package org.keelrow.keeper.damage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.DirectReads;
import org.keelrow.net.PlainFiles;
import org.keelrow.net.Problem;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What is known of damage in a data folder. A process that finds any leaves a note and stops. Its
 * next start sets the files aside, and goes on as one with an empty disk.
 *
 * <p>A failed read leaves the note too, but proves nothing: shared storage can fail reads at every
 * keeper at once. Such files stay in use if all of them can be read at the next start.
 */
public record Damage(Path data) {
  private static final Logger LOG = LoggerFactory.getLogger(Damage.class);
  private static final String NOTE = "damage.txt";
  private static final int READS = 6;
  private static final long FIRST_PAUSE_MS = 50;
  private static final Pattern FAILED_READ = Pattern.compile("Input/output error|cannot be read");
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

  /** Tries for about three seconds, and then throws {@link Found}. */
  public static <T> @Nullable T read(Path file, Read<T> read) throws IOException {
    return read(file, READS, read);
  }

  private static <T> @Nullable T read(Path file, int most, Read<T> read) throws IOException {
    for (int tries = 1; ; tries++) {
      try {
        return read.get();
      } catch (ClosedChannelException | Found lasting) {
        throw lasting;
      } catch (IOException e) {
        if (tries == most) {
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
        if (String.valueOf(cause.getMessage()).contains(aside().folder().toString())) {
          return noteInSet(cause);
        }
        if (!isNoted() || isOfFailedRead(data)) {
          LOG.error("A file in {} is damaged or unreadable: {}", data, cause.getMessage());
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

  /** For when the files that it spoke of are no longer in use. */
  public void dropNote() throws IOException {
    Files.deleteIfExists(data.resolve(NOTE));
  }

  /**
   * If the note holds true, moves these parts of the folder away. After a crash it goes on.
   *
   * @param needed earlier sets that are kept whatever their size
   */
  public void setAside(List<Path> needed, String... parts) {
    if (!isNoted()) {
      return;
    }
    try {
      Instant found = Files.getLastModifiedTime(data.resolve(NOTE)).toInstant();
      if (isOfFailedRead(data)
          && Files.notExists(aside().setOf(found))
          && Stream.of(parts).map(data::resolve).allMatch(part -> isReadable(part, READS))) {
        LOG.warn("A read in {} had failed, but all its files can be read now", data);
        dropNote();
        return;
      }
      Path aside =
          aside().take(found, Stream.concat(Stream.of(parts), Stream.of(NOTE)).toList(), needed);
      LOG.warn("Moved damaged files to {}. Their contents will be copied from keepers", aside);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot set aside the damaged files in " + data, e);
    }
  }

  /** Whether a set of files was set aside for a failed read, and can all be read now. */
  public static boolean isReadableAgain(Path set) {
    return isReadable(set, 1) && isOfFailedRead(set);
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

  public Aside aside() {
    return new Aside(data, Aside.DAMAGED);
  }

  /** Damage in files that are already aside says nothing against those in use. */
  private boolean noteInSet(Throwable found) {
    try {
      return aside().sets().stream()
          .filter(set -> String.valueOf(found.getMessage()).contains(set.toString()))
          .anyMatch(set -> new Damage(set).note(found));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + aside().folder(), e);
    }
  }

  private static boolean isOfFailedRead(Path folder) {
    Path note = folder.resolve(NOTE);
    return !Files.notExists(note) && FAILED_READ.matcher(PlainFiles.read(note)).find();
  }

  private static boolean isReadable(Path tree, int tries) {
    if (Files.notExists(tree)) {
      return true;
    }
    try (Stream<Path> files = Files.walk(tree)) {
      for (Path file : files.filter(each -> !Files.isDirectory(each)).toList()) {
        if (!Files.isReadable(file)) {
          return false;
        }
        read(file, tries, () -> DirectReads.readThrough(file));
      }
      return true;
    } catch (IOException | UncheckedIOException e) {
      return false;
    }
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
