package org.keelrow.net;

import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Whether a process has room to write. */
public final class DiskSpace {
  private static final long MB = 1_000_000;

  /** A process writes files of up to 64 MB, and may have two under way. */
  private static final long FULL_BYTES = 128 * MB;

  private static final long LOW_BYTES = 2000 * MB;

  private DiskSpace() {}

  /** Null if the disk of this folder has room, or there is no such folder yet. */
  public static @Nullable Problem problem(Path folder) {
    return Files.exists(folder) ? problem(folder.toFile().getUsableSpace()) : null;
  }

  static @Nullable Problem problem(long freeBytes) {
    String detail = "has only " + freeBytes / MB + " MB free on its disk";
    if (freeBytes < FULL_BYTES) {
      return Problem.fault("disk_full", detail);
    }
    return freeBytes < LOW_BYTES ? Problem.warning("disk_low", detail) : null;
  }
}
