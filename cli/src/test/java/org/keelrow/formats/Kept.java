package org.keelrow.formats;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.keelrow.net.PrivateFiles;

/** Folders that earlier releases wrote, which are kept as zip files among the tests' resources. */
public final class Kept {
  private Kept() {}

  /** Every file comes out private, as keys and tokens must be. */
  public static void unpack(String resource, Path into) throws IOException {
    var archive = requireNonNull(Kept.class.getResourceAsStream(resource), resource);
    try (ZipInputStream zip = new ZipInputStream(archive)) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        if (!entry.isDirectory()) {
          PrivateFiles.write(into.resolve(entry.getName()), zip.readAllBytes());
        }
      }
    }
  }
}
