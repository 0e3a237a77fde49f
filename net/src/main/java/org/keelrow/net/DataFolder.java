package org.keelrow.net;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** A process's claim to its data folder. The system drops it when the process ends. */
public final class DataFolder implements AutoCloseable {
  private static final String FILE = "process.lock";

  private final FileChannel lock;

  private DataFolder(FileChannel lock) {
    this.lock = lock;
  }

  /** Makes the folder private, and refuses one that a running process uses. */
  public static DataFolder claim(Path folder) {
    try {
      PlainFiles.createFolder(folder);
      FileChannel lock = LockFiles.take(folder.resolve(FILE));
      if (lock == null) {
        throw new ConfigException(folder, "is in use by a process that is running already");
      }
      LockFiles.show(lock);
      Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
      return new DataFolder(lock);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot use " + folder + ": " + e, e);
    }
  }

  /** Whether a process runs on this folder, in any container. That process itself must not ask. */
  public static boolean isInUse(Path folder) {
    return LockFiles.isHeld(folder.resolve(FILE));
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
