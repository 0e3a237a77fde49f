package org.keelrow.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.keelrow.net.DataFolder;
import org.keelrow.net.LockFiles;

/**
 * Says whether a site is supervised, and carries requests to its supervisor. Only the lock says
 * that it runs. Its id may be that of another container, so it counts only if it leads to the
 * holder.
 */
public final class RunLock implements AutoCloseable {
  // A request is a time of change that no write gives to a file, so it needs no room on disk.
  private static final long HURRY_MILLIS = 2000;
  private static final long STOP_MILLIS = 4000;

  private static final Path PROCESSES = Path.of("/proc");

  /** Their files must not be opened again here, since closing one drops its lock. */
  private static final Set<Site> HELD_HERE = ConcurrentHashMap.newKeySet();

  private final Site site;
  private final FileChannel channel;

  private RunLock(Site site, FileChannel channel) {
    this.site = site;
    this.channel = channel;
  }

  static RunLock take(Site site) {
    try {
      FileChannel channel = LockFiles.take(file(site));
      if (channel == null) {
        throw new DeployException(site.folder() + " is already running.");
      }
      overwrite(channel, ProcessHandle.current().pid());
      LockFiles.show(channel);
      HELD_HERE.add(site);
      return new RunLock(site, channel);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot lock " + file(site), e);
    }
  }

  /** Whether the site has a supervisor, in any container. */
  public static boolean isHeld(Site site) {
    return HELD_HERE.contains(site) || LockFiles.isHeld(file(site));
  }

  /** The site's supervisor, if it has one that this process can see. */
  public static Optional<ProcessHandle> holder(Site site) {
    if (HELD_HERE.contains(site)) {
      return Optional.of(ProcessHandle.current());
    }
    return isHeld(site)
        ? named(file(site)).filter(process -> hasOpen(process, file(site)))
        : Optional.empty();
  }

  /** Whether the site has a supervisor that this process cannot see, as in another container. */
  public static boolean isHidden(Site site) {
    return isHeld(site) && holder(site).isEmpty();
  }

  /** Whether such a supervisor has a process on this data folder. */
  static boolean runsHidden(Site site, Path data) {
    return isHidden(site) && DataFolder.isInUse(data);
  }

  /** The process that the site's supervisor runs for this home, if this one can see any now. */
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

  /** Asks the supervisor not to pause before a home's next start. */
  public static void hurry(Home home) {
    var _ = home.pidFile().toFile().setLastModified(HURRY_MILLIS);
  }

  static boolean isHurried(Home home) {
    return home.pidFile().toFile().lastModified() == HURRY_MILLIS;
  }

  /** Asks a supervisor that cannot be signalled to stop. */
  public static void askToStop(Site site) {
    askToStop(file(site));
  }

  /** Asks it to stop one process, which it then starts again. */
  public static void askToStop(Home home) {
    askToStop(home.pidFile());
  }

  private static void askToStop(Path file) {
    try {
      Files.setLastModifiedTime(file, FileTime.fromMillis(STOP_MILLIS));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot ask the supervisor through " + file, e);
    }
  }

  static boolean isAskedToStop(Site site) {
    return file(site).toFile().lastModified() == STOP_MILLIS;
  }

  static boolean isAskedToStop(Home home) {
    return home.pidFile().toFile().lastModified() == STOP_MILLIS;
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

  private static boolean hasOpen(ProcessHandle process, Path file) {
    if (!Files.exists(PROCESSES)) {
      return true; // Such a system has one set of process ids.
    }
    try (Stream<Path> open = Files.list(PROCESSES.resolve(process.pid() + "/fd"))) {
      // A container may show the list of its host, whose ids are not those that a signal uses.
      Path self = Files.readSymbolicLink(PROCESSES.resolve("self"));
      return self.toString().equals(Long.toString(ProcessHandle.current().pid()))
          && open.anyMatch(descriptor -> leadsTo(descriptor, file));
    } catch (IOException | UncheckedIOException goneOrForbidden) {
      return false;
    }
  }

  private static boolean leadsTo(Path descriptor, Path file) {
    try {
      return Files.isSameFile(descriptor, file);
    } catch (IOException closedSince) {
      return false;
    }
  }

  private static Path file(Site site) {
    return site.folder().resolve("run.lock");
  }

  @Override
  public void close() {
    try {
      channel.close();
      HELD_HERE.remove(site);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
