package org.keelrow.drill.local;

import java.io.File;
import java.util.stream.Stream;

/** Processes' data folders. */
final class Disks {
  private Disks() {}

  /** {@link File} counts a file that has just been deleted as empty, as is wanted here. */
  static long bytes(File file) {
    File[] children = file.listFiles();
    return children == null ? file.length() : Stream.of(children).mapToLong(Disks::bytes).sum();
  }
}
