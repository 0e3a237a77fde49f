package org.keelrow.deploy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The jars that the launcher runs. Those of the command line, the drill and the check are in a
 * folder below, which no server reads.
 */
public record Installation(Path lib) {
  static final String PROPERTY = "keelrow.lib";

  /** Empty unless the launcher started this program. */
  public static Optional<Installation> current() {
    return Optional.ofNullable(System.getProperty(PROPERTY)).map(Path::of).map(Installation::new);
  }

  /** A cache fits only one order of the jars, and a wildcard's order differs from disk to disk. */
  List<Path> jars() {
    try (Stream<Path> files = Files.list(lib)) {
      return files.filter(file -> file.toString().endsWith(".jar")).sorted().toList();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot list " + lib, e);
    }
  }

  /**
   * Has a JVM load native libraries from here, as the launcher does. Else each is unpacked into a
   * temporary folder, which may be full, read-only or noexec.
   */
  List<String> nativeFlags() {
    return List.of(
        "-Djava.library.path=" + lib.resolve("native"),
        "-Dcom.amazon.corretto.crypto.provider.useExternalLib=true");
  }

  /** This installation's cache for the running JDK, whether or not it has been made. */
  public AotCache cache() {
    return new AotCache(this, Path.of(System.getProperty("user.home"), ".cache", "keelrow"));
  }
}
