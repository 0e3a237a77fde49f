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
      channel.truncate(0).write(ByteBuffer.wrap(pidLine()));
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
    return supervisor.isEmpty() || !Files.exists(home.pidFile())
        ? Optional.empty()
        : named(home.pidFile()).filter(process -> process.parent().equals(supervisor));
  }

  private static Optional<ProcessHandle> named(Path file) {
    return TextFiles.lines(file).stream()
        .findFirst()
        .flatMap(pid -> ProcessHandle.of(Long.parseLong(pid)));
  }

  private static byte[] pidLine() {
    return (ProcessHandle.current().pid() + "\n").getBytes(UTF_8);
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
