package org.keelrow.ledger.archive;

import java.io.IOException;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Writes the end of the stream on a thread of its own, so that blocks do not wait for the disk.
 *
 * <p>Bytes are written before a majority is known to have made the same. So a start cuts the stream
 * back to what was agreed, and replaying the log writes the rest again.
 */
final class StreamWriter implements AutoCloseable {
  /** A replica whose disk is this far behind waits for it. */
  private static final int MAX_QUEUED_BYTES =
      (int) Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 16);

  private static final int BYTES_PER_TASK = 256;

  private final StreamFiles files;
  private final Mark mark;
  private final Semaphore room = new Semaphore(MAX_QUEUED_BYTES);
  private final DiskThread thread = new DiskThread("archive");

  /** It never goes back, since a start from an old log makes the same bytes. Used by the thread. */
  private long agreed;

  StreamWriter(StreamFiles files, Mark mark) throws IOException {
    this.files = files;
    this.mark = mark;
    this.agreed = mark.read(-1);
    cutBack();
    mark.write(agreed, false); // So that a start finds a file that it may not write.
  }

  void append(long offset, byte[] bytes) {
    int weight = Math.min(bytes.length + BYTES_PER_TASK, MAX_QUEUED_BYTES);
    room.acquireUninterruptibly(weight);
    thread.later(() -> files.write(offset, bytes)).whenComplete((_, _) -> room.release(weight));
  }

  /** A majority has the same bytes up to this offset. */
  void agreed(long offset) {
    thread.later(() -> note(offset, false));
  }

  /** The stream goes on from this agreed offset, over bytes that this replica will never make. */
  void skipTo(long offset) {
    thread.later(
        () -> {
          cutBack();
          note(offset, true);
        });
  }

  /** Returns once all that was appended can be read. */
  void flush() throws IOException {
    thread.await(() -> {});
  }

  /** Returns once all that was agreed will outlive a power cut. */
  void sync() throws IOException {
    thread.await(
        () -> {
          files.sync();
          mark.write(agreed, true);
        });
  }

  @Nullable IOException failure() {
    return thread.failure();
  }

  /** If the mark was lost, all is kept. */
  private void cutBack() throws IOException {
    if (agreed >= 0) {
      files.truncate(agreed);
    }
  }

  private void note(long offset, boolean synced) throws IOException {
    agreed = Math.max(agreed, offset);
    mark.write(agreed, synced);
  }

  @Override
  public void close() {
    thread.close();
  }
}
