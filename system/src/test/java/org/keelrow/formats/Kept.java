package org.keelrow.formats;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** Folders that earlier releases wrote, which are kept as zip files among the tests' resources. */
public final class Kept {
  private Kept() {}

  /** Every file comes out private, as keys and tokens must be. */
  public static void unpack(String resource, Path into) throws IOException {
    var archive = requireNonNull(Kept.class.getResourceAsStream(resource), resource);
    try (ZipInputStream zip = new ZipInputStream(archive)) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        if (!entry.isDirectory()) {
          Path file = into.resolve(entry.getName());
          Files.createDirectories(requireNonNull(file.getParent()));
          Files.copy(zip, file);
          Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
        }
      }
    }
  }
}
