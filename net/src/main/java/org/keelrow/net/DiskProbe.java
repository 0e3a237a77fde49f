package org.keelrow.net;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a folder takes a new file by making and syncing one, since free bytes do not
 * prove that. The disk may hang, so another thread does it.
 */
final class DiskProbe {
  static final String FILE = ".probe";
  private static final Duration BETWEEN_TRIES = Duration.ofSeconds(2);
  private static final Duration STALL = Duration.ofSeconds(15);
  private static final Executor THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("disk-probe").daemon().factory());

  private final Path folder;
  private final LongSupplier nanos;
  private CompletableFuture<?> attempt = CompletableFuture.completedFuture(true);
  private long begun;
  private volatile @Nullable Problem found;

  DiskProbe(Path folder, LongSupplier nanos) {
    this.folder = folder;
    this.nanos = nanos;
    this.begun = nanos.getAsLong() - BETWEEN_TRIES.toNanos();
  }

  /** What the last try found. If that is old, it begins another and waits this long for it. */
  @Nullable Problem problem(Duration patience) {
    tryIfDue().completeOnTimeout(false, patience.toNanos(), TimeUnit.NANOSECONDS).join();
    return isStalled()
        ? Problem.fault("disk_stalled", "has waited too long for its disk to take a write")
        : found;
  }

  private synchronized CompletableFuture<Boolean> tryIfDue() {
    if (!attempt.isDone() || nanos.getAsLong() - begun < BETWEEN_TRIES.toNanos()) {
      return CompletableFuture.completedFuture(false);
    }
    begun = nanos.getAsLong();
    attempt = CompletableFuture.runAsync(() -> found = write(), THREADS);
    return attempt.thenApply(_ -> true);
  }

  private synchronized boolean isStalled() {
    return !attempt.isDone() && nanos.getAsLong() - begun > STALL.toNanos();
  }

  private @Nullable Problem write() {
    try (var file = FileChannel.open(folder.resolve(FILE), CREATE, WRITE, DELETE_ON_CLOSE)) {
      file.write(ByteBuffer.allocate(1));
      file.force(false);
      return null;
    } catch (NoSuchFileException | AccessDeniedException notTheDisk) {
      // The folder is not made yet, or another user asks after the process.
      return null;
    } catch (IOException e) {
      String why = e instanceof FileSystemException named ? named.getReason() : e.getMessage();
      return Problem.fault(
          "disk_full",
          "cannot make a file on its disk, which may be out of inodes or over a quota (%s)"
              .formatted(requireNonNullElse(why, "no reason given")));
    }
  }
}
