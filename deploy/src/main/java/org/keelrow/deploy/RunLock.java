package org.keelrow.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Says which process supervises a site. The system drops the lock when that process ends, so an old
 * process id is never mistaken for a live one.
 */
public final class RunLock implements AutoCloseable {
  /** Supervisors lock this byte to keep each other out. */
  private static final long CLAIM = 1000;

  /** Onlookers try this byte, so that they never make a supervisor's claim fail. */
  private static final long SIGN = 1001;

  /** A time of change that no write gives to a file. */
  private static final long HURRY_MILLIS = 2000;

  private final FileChannel channel;

  private RunLock(FileChannel channel) {
    this.channel = channel;
  }

  static RunLock take(Site site) {
    try {
      FileChannel channel = FileChannel.open(file(site), CREATE, WRITE);
      if (channel.tryLock(CLAIM, 1, false) == null) {
        channel.close();
        throw new DeployException(site.folder() + " is already running.");
      }
      overwrite(channel, ProcessHandle.current().pid());
      channel.lock(SIGN, 1, false);
      return new RunLock(channel);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot lock " + file(site), e);
    }
  }

  /** The site's supervisor, if it has one. That process itself must not ask. */
  public static Optional<ProcessHandle> holder(Site site) {
    if (!Files.exists(file(site))) {
      return Optional.empty();
    }
    try (FileChannel channel = FileChannel.open(file(site), READ)) {
      return channel.tryLock(SIGN, 1, true) == null ? named(file(site)) : Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + file(site), e);
    }
  }

  /** The process that the site's supervisor runs for this home, if there is one now. */
  public static Optional<ProcessHandle> process(Site site, Home home) {
    Optional<ProcessHandle> supervisor = holder(site);
    return supervisor.isEmpty()
        ? Optional.empty()
        : named(home.pidFile()).filter(process -> process.parent().equals(supervisor));
  }

  /** The id of the last process that was started for a home, or no line before the first. */
  public static List<String> lastStarted(Home home) {
    return TextFiles.lastLines(home.pidFile());
  }

  /** Asks the supervisor not to pause before a home's next start. This needs no room on disk. */
  public static void hurry(Home home) {
    var _ = home.pidFile().toFile().setLastModified(HURRY_MILLIS);
  }

  static boolean isHurried(Home home) {
    return home.pidFile().toFile().lastModified() == HURRY_MILLIS;
  }

  /** Notes which process the supervisor runs for a home. */
  static void record(Home home, long pid) {
    try (FileChannel channel = FileChannel.open(home.pidFile(), CREATE, WRITE)) {
      overwrite(channel, pid);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + home.pidFile(), e);
    }
  }

  /** In place, since a full disk has no room for a second file. */
  private static void overwrite(FileChannel file, long pid) throws IOException {
    file.truncate(file.write(ByteBuffer.wrap((pid + "\n").getBytes(UTF_8))));
  }

  private static Optional<ProcessHandle> named(Path file) {
    return TextFiles.lastLines(file).stream()
        .findFirst()
        .filter(pid -> pid.matches("[0-9]{1,18}"))
        .flatMap(pid -> ProcessHandle.of(Long.parseLong(pid)));
  }

  private static Path file(Site site) {
    return site.folder().resolve("run.lock");
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
