package org.keelrow.net;

import java.nio.file.Files;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Whether a process has room to write. */
public final class DiskSpace {
  private static final long MB = 1_000_000;

  /** A process writes files of up to 64 MB, and may have two under way. */
  private static final long FULL_BYTES = 128 * MB;

  private static final long LOW_BYTES = 2000 * MB;

  private DiskSpace() {}

  /** Null if its data has room, and so has the folder in which a node keeps its other files. */
  public static @Nullable Problem problem(ProcessConfig process) {
    return problem(freeBytes(process));
  }

  public static boolean isFull(ProcessConfig process) {
    return freeBytes(process) < FULL_BYTES;
  }

  private static long freeBytes(ProcessConfig process) {
    return Stream.concat(
            Stream.of(process.data()),
            Stream.ofNullable(process.node()).map(node -> node.tokens().resolveSibling(".")))
        .filter(Files::exists)
        .mapToLong(folder -> folder.toFile().getUsableSpace())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  static @Nullable Problem problem(long freeBytes) {
    String detail = "has only " + freeBytes / MB + " MB free on its disk";
    if (freeBytes < FULL_BYTES) {
      return Problem.fault("disk_full", detail);
    }
    return freeBytes < LOW_BYTES ? Problem.warning("disk_low", detail) : null;
  }
}
