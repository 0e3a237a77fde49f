package org.keelrow.ledger.wire;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Out;

/** Each record has its length, a CRC-32C of its offset and content, and then its content. */
public final class RecordFrames {
  /** One of these fits a frame between replicas, even after a megabyte of others. */
  public static final int MAX_BYTES = 6 << 20;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private RecordFrames() {}

  /** The bytes of a record at that offset. */
  public static byte[] frame(long offset, byte[] content) {
    return ByteBuffer.allocate(size(content))
        .putInt(content.length)
        .putInt(checksum(offset, content))
        .put(content)
        .array();
  }

  public static int size(byte[] content) {
    return HEADER_BYTES + content.length;
  }

  public static long size(List<Blob> contents) {
    return contents.stream().mapToLong(content -> size(content.bytes())).sum();
  }

  /** Reads the record that a stream has at that offset, or throws if it is not whole. */
  public static byte[] read(InputStream in, long offset) throws IOException {
    ByteBuffer header = ByteBuffer.wrap(exactly(in, HEADER_BYTES));
    int length = header.getInt();
    if (length > 0 && length <= MAX_BYTES) {
      byte[] content = exactly(in, length);
      if (checksum(offset, content) == header.getInt()) {
        return content;
      }
    }
    throw new IOException("the record at byte " + offset + " does not match its checksum");
  }

  /** Opens a stream at some offset. */
  public interface Source {
    InputStream open() throws IOException;
  }

  /**
   * The records that start from one offset and before another, up to the first that is not whole.
   */
  public static List<Blob> readWhole(Source source, long from, long before) {
    try {
      return readOrDoubt(source, from, before);
    } catch (FileSystemException unopened) {
      return List.of();
    }
  }

  /**
   * The same, for a caller that takes none for proof that the first is missing or damaged.
   *
   * @throws FileSystemException if its file may be there but cannot be opened, as when the process
   *     has too many open
   */
  public static List<Blob> readOrDoubt(Source source, long from, long before)
      throws FileSystemException {
    List<Blob> found = new ArrayList<>();
    try (var in = new BufferedInputStream(source.open(), Math.clamp(before - from, 512, 1 << 16))) {
      for (long at = from; at < before; at += size(found.getLast().bytes())) {
        found.add(new Blob(read(in, at)));
      }
    } catch (IOException e) {
      if (found.isEmpty()
          && e instanceof FileSystemException unopened
          && !(e instanceof NoSuchFileException)) {
        throw unopened;
      }
    }
    return found;
  }

  private static byte[] exactly(InputStream in, int length) throws IOException {
    byte[] bytes = new byte[length];
    if (in.readNBytes(bytes, 0, length) < length) {
      throw new EOFException("it is cut short");
    }
    return bytes;
  }

  private static int checksum(long offset, byte[] content) {
    var checksum = new CRC32C();
    checksum.update(new Out(Long.BYTES).i64(offset).toBytes());
    checksum.update(content);
    return (int) checksum.getValue();
  }
}
