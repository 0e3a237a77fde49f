package org.keelrow.cli.network;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** A standard stream that never waits for its reader. It drops what a stalled one leaves over. */
final class DroppingOutput extends OutputStream {
  private static final int MOST_BYTES_WAITING = 8 << 20;
  private static final int BYTES_FOR_A_TASK = 100;
  private static final int PATIENCE_S = 2;

  private final OutputStream reader;
  private final Executor writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("output").daemon().factory());
  private final Semaphore room = new Semaphore(MOST_BYTES_WAITING);
  private final AtomicLong dropped = new AtomicLong();

  DroppingOutput(FileDescriptor stream) {
    reader = new FileOutputStream(stream);
  }

  PrintStream printing() {
    return new PrintStream(this, false, UTF_8);
  }

  @Override
  public void write(int b) {
    write(new byte[] {(byte) b}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int from, int length) {
    if (room.tryAcquire(length + BYTES_FOR_A_TASK)) {
      byte[] copy = Arrays.copyOfRange(bytes, from, from + length);
      long missing = dropped.getAndSet(0);
      writer.execute(() -> pass(missing, copy));
    } else {
      dropped.addAndGet(length);
    }
  }

  /** Gives the reader a moment to take the rest, before the process ends. */
  void drain() {
    CompletableFuture.runAsync(() -> {}, writer)
        .completeOnTimeout(null, PATIENCE_S, TimeUnit.SECONDS)
        .join();
  }

  private void pass(long missing, byte[] bytes) {
    try {
      if (missing > 0) {
        reader.write(("\n[" + missing + " bytes were dropped unread]\n").getBytes(UTF_8));
      }
      reader.write(bytes);
    } catch (IOException readerHasGone) {
      dropped.addAndGet(bytes.length);
    } finally {
      room.release(bytes.length + BYTES_FOR_A_TASK);
    }
  }
}
