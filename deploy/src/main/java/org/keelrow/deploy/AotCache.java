package org.keelrow.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The JDK's ahead-of-time cache for replicas, keepers and nodes: their classes, loaded and linked,
 * and the profiles of their methods. Its name follows from the JDK and the jars, so a process never
 * meets one that was made for others.
 */
public final class AotCache {
  private static final Logger LOG = LoggerFactory.getLogger(AotCache.class);
  private static final String PREFIX = "servers-";

  private final Installation installation;
  private final List<Path> jars;
  private final Path spare;
  private final String name;

  /**
   * @param spare where it is kept if the jars' folder cannot be written
   */
  AotCache(Installation installation, Path spare) {
    this.installation = installation;
    this.jars = installation.jars();
    this.spare = spare;
    this.name = PREFIX + fingerprint(jars);
  }

  /** Whether the environment leaves it on. Turning it off saves training after each build. */
  public static boolean isWanted() {
    return !"off".equals(System.getenv("KEELROW_CACHE"));
  }

  /** Some flags make a JVM refuse to start with a cache, so the next try goes without. */
  static boolean hasJustStopped(Home home) {
    return TextFiles.tail(home.log()).contains("Unable to use AOT cache");
  }

  public Optional<Path> file() {
    return Stream.of(installation.lib(), spare)
        .map(folder -> folder.resolve(name + ".aot"))
        .filter(Files::exists)
        .findFirst();
  }

  /** The folder in which a new one is made. */
  public Path folder() {
    return Files.isWritable(installation.lib()) ? installation.lib() : spare;
  }

  /** Readies it for a process, and returns that one's flags. A JVM ignores a damaged cache. */
  List<String> use() {
    Optional<Path> file = file();
    file.ifPresent(this::restoreTimes);
    return file.map(cache -> List.of("-XX:AOTCache=" + cache, "-XX:+VerifySharedSpaces"))
        .orElse(List.of());
  }

  /** Makes it from what a {@link Trainee} recorded. */
  public void makeFrom(Trainee trainee) {
    keep(trainee.assemble());
  }

  void keep(Path made) {
    Path file = folder().resolve(name + ".aot");
    try (FileChannel channel = FileChannel.open(made, WRITE)) {
      channel.force(true);
      List<String> times = new ArrayList<>();
      for (Path jar : jars) {
        times.add(Long.toString(Files.getLastModifiedTime(jar).to(SECONDS)));
      }
      TextFiles.write(timesOf(file), String.join("\n", times));
      Files.move(made, file, ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + file, e);
    }
  }

  /** A JVM refuses the cache if a jar's time has changed, which most ways of copying do. */
  private void restoreTimes(Path file) {
    try {
      List<String> times = Files.readAllLines(timesOf(file));
      for (int i = 0; i < Math.min(jars.size(), times.size()); i++) {
        long then = Long.parseLong(times.get(i));
        if (Files.getLastModifiedTime(jars.get(i)).to(SECONDS) != then) {
          Files.setLastModifiedTime(jars.get(i), FileTime.from(then, SECONDS));
        }
      }
    } catch (IOException | NumberFormatException e) {
      LOG.warn("Processes may start slowly, since the jars' times cannot be set: {}", e.toString());
    }
  }

  private Path timesOf(Path file) {
    return file.resolveSibling(name + ".times");
  }

  /** Libraries are large and change only with their version, so their size stands for them. */
  private static String fingerprint(List<Path> jars) {
    CRC32 sum = new CRC32();
    for (String property : List.of("java.vm.vendor", "java.vm.version", "os.arch")) {
      sum.update(System.getProperty(property).getBytes(UTF_8));
    }
    for (Path jar : jars) {
      try {
        String file = jar.getFileName().toString();
        sum.update((file + Files.size(jar)).getBytes(UTF_8));
        if (file.contains("keelrow")) {
          sum.update(Files.readAllBytes(jar));
        }
      } catch (IOException e) {
        throw new UncheckedIOException("cannot read " + jar, e);
      }
    }
    return Long.toHexString(sum.getValue());
  }
}
