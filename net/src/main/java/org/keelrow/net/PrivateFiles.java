package org.keelrow.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** Text files that hold secrets. */
public final class PrivateFiles {
  /** It has the number of a group that may use such files too, as Kubernetes' fsGroup must. */
  private static final String GROUP_VARIABLE = "KEELROW_GROUP";

  private PrivateFiles() {}

  private static boolean isOfTrustedGroup(Path file) throws IOException {
    return System.getenv(GROUP_VARIABLE) instanceof String trusted
        && trusted.equals(String.valueOf(Files.getAttribute(file, "unix:gid")));
  }

  /** Replaces the file in one step with one that only its owner can read. */
  public static void write(Path file, String text) {
    write(file, text.getBytes(UTF_8));
  }

  public static void write(Path file, byte[] bytes) {
    PlainFiles.write(file, bytes, "rw-------");
  }

  /** Reads a file of secrets, and refuses one that other users could read too. */
  public static String read(Path file) {
    try {
      String mode = PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
      if (!mode.endsWith(isOfTrustedGroup(file) ? "---" : "------")) {
        throw new ConfigException(file, "holds secrets but other users have access: chmod 600 it");
      }
      return PlainFiles.read(file);
    } catch (NoSuchFileException e) {
      throw new ConfigException(file, "no such file");
    } catch (IOException e) {
      throw new ConfigException(file, "cannot be read: " + e);
    }
  }
}
