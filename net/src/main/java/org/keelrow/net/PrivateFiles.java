package org.keelrow.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** Text files that hold secrets. */
public final class PrivateFiles {
  private PrivateFiles() {}

  /** Replaces the file in one step with one that only its owner can read. */
  public static void write(Path file, String text) {
    try {
      Path folder = file.toAbsolutePath().resolveSibling(".");
      Files.createDirectories(folder.normalize());
      Path draft =
          Files.createTempFile(
              folder,
              ".draft",
              null,
              PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      Files.writeString(draft, text, UTF_8, WRITE, SYNC);
      Files.move(draft, file, ATOMIC_MOVE);
      // Or a power cut could lose a new key, or bring back a revoked token.
      try (FileChannel names = FileChannel.open(folder)) {
        names.force(true);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + file, e);
    }
  }

  /** Reads a file of secrets, and refuses one that other users could read too. */
  public static String read(Path file) {
    try {
      if (!PosixFilePermissions.toString(Files.getPosixFilePermissions(file)).endsWith("------")) {
        throw new ConfigException(file, "holds secrets but other users have access: chmod 600 it");
      }
      return Files.readString(file);
    } catch (NoSuchFileException e) {
      throw new ConfigException(file, "no such file");
    } catch (IOException e) {
      throw new ConfigException(file, "cannot be read: " + e);
    }
  }
}
