package org.keelrow.net;

import static com.sun.nio.file.ExtendedOpenOption.DIRECT;
import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Reads a file from the disk itself. An ordinary read is answered from the page cache, so it would
 * not show a file that has gone bad until the next boot. Only the thread that opens it may use it.
 */
public final class DirectReads extends InputStream {
  /** A direct read must be of whole blocks, into memory that is aligned to one. */
  private static final int BUFFER_BYTES = 1 << 20;

  private final SeekableByteChannel file;
  private final Arena arena = Arena.ofConfined();
  private final ByteBuffer buffer = arena.allocate(BUFFER_BYTES, BUFFER_BYTES).asByteBuffer();

  DirectReads(SeekableByteChannel file) {
    this.file = file;
    buffer.position(BUFFER_BYTES);
  }

  /** Makes ordinary reads if the file's system {@link #areOffered offers} no others. */
  public static InputStream open(Path file) throws IOException {
    return new DirectReads(
        areOffered(file) ? FileChannel.open(file, READ, DIRECT) : FileChannel.open(file));
  }

  /** Throws unless the disk gives all of a file. Returns its size. */
  public static long readThrough(Path file) throws IOException {
    try (InputStream in = open(file)) {
      return in.transferTo(OutputStream.nullOutputStream());
    }
  }

  public static boolean areOffered(Path file) {
    try (var _ = FileChannel.open(file, READ, DIRECT)) {
      return BUFFER_BYTES % Files.getFileStore(file).getBlockSize() == 0;
    } catch (IOException | UnsupportedOperationException refused) {
      return false;
    }
  }

  @Override
  public int read() throws IOException {
    return fill() ? Byte.toUnsignedInt(buffer.get()) : -1;
  }

  @Override
  public int read(byte[] into, int at, int most) throws IOException {
    if (most > 0 && !fill()) {
      return -1;
    }
    int length = Math.min(most, buffer.remaining());
    buffer.get(into, at, length);
    return length;
  }

  @Override
  public void close() throws IOException {
    if (arena.scope().isAlive()) {
      arena.close();
    }
    file.close();
  }

  /** Only the file's size marks its end, since a read may be short anywhere. */
  private boolean fill() throws IOException {
    if (buffer.position() == BUFFER_BYTES) {
      long wanted = Math.min(BUFFER_BYTES, file.size() - file.position());
      buffer.clear();
      for (int read = 0; read >= 0 && buffer.position() < wanted; ) {
        read = file.read(buffer);
      }
      buffer.flip();
    }
    return buffer.hasRemaining();
  }
}
