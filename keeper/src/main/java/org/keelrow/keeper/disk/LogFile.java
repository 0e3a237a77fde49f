package org.keelrow.keeper.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The file of the {@link AppendLog} that is being written. It is written in whole pages, so that
 * the system never has to read one first.
 */
final class LogFile implements AutoCloseable {
  private static final int PAGE_BYTES = 4096;

  /** The system caches a file in the pieces that it was written in, and syncs whole pieces. */
  private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(PAGE_BYTES);

  private final ByteBuffer buffer = ByteBuffer.allocateDirect(256 * PAGE_BYTES);
  private @Nullable FileChannel file;

  /** Where the buffer starts in the file. */
  private long position;

  /**
   * Opens a file and writes zeros up to this size, so that later writes change nothing that the
   * file system would have to put in its journal.
   */
  static FileChannel prepare(Path path, long size) throws IOException {
    FileChannel opened = FileChannel.open(path, CREATE, WRITE);
    for (long at = opened.size(); at < size; ) {
      at += opened.write(ZEROS.slice(0, (int) Math.min(ZEROS.capacity(), size - at)), at);
      if (at % (2 << 20) == 0) {
        opened.force(false); // A long queue of writes would hold up a save.
      }
    }
    opened.force(false);
    return opened;
  }

  /** Goes on at the start of a prepared file. All that was put must be synced. */
  void moveTo(FileChannel prepared) throws IOException {
    close();
    file = prepared;
    position = 0;
    buffer.clear();
  }

  boolean isOpen() {
    return file != null;
  }

  void put(byte[] bytes) throws IOException {
    for (int at = 0; at < bytes.length; ) {
      if (!buffer.hasRemaining()) {
        write();
      }
      int length = Math.min(buffer.remaining(), bytes.length - at);
      buffer.put(bytes, at, length);
      at += length;
    }
  }

  void sync() throws IOException {
    write();
    Objects.requireNonNull(file).force(false);
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }

  private void write() throws IOException {
    int filled = buffer.position();
    int padded = Math.ceilDiv(filled, PAGE_BYTES) * PAGE_BYTES;
    buffer.put(filled, ZEROS, 0, padded - filled);
    for (buffer.position(0).limit(padded); buffer.hasRemaining(); ) {
      Objects.requireNonNull(file).write(buffer, position + buffer.position());
    }
    // The last page stays, to be written again with what follows.
    int whole = filled - filled % PAGE_BYTES;
    buffer.limit(filled).position(whole).compact();
    position += whole;
  }
}
