package org.keelrow.net;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Files that one process holds for as long as it lives. Unlike a process id, a lock means the same
 * in every container that shares the file.
 */
public final class LockFiles {
  /** Rivals lock this byte to keep each other out. */
  private static final long CLAIM = 1000;

  /** Onlookers try this byte, so that they never make a claim fail. */
  private static final long SIGN = 1001;

  private LockFiles() {}

  /** Null if another process has it. Onlookers see it only after {@link #show}. */
  public static @Nullable FileChannel take(Path file) throws IOException {
    FileChannel channel = FileChannel.open(file, CREATE, WRITE);
    if (channel.tryLock(CLAIM, 1, false) == null) {
      channel.close();
      return null;
    }
    return channel;
  }

  public static void show(FileChannel taken) throws IOException {
    taken.lock(SIGN, 1, false);
  }

  /** The holder itself must not ask, since closing the file again would drop its lock. */
  public static boolean isHeld(Path file) {
    try (FileChannel channel = FileChannel.open(file, READ)) {
      return channel.tryLock(SIGN, 1, true) == null;
    } catch (NoSuchFileException never) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + file, e);
    }
  }
}
