package org.keelrow.node.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.damage.Damage;
import org.keelrow.net.PlainFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A few bytes that are rewritten in place within one sector, which takes the cheapest sync that a
 * disk has. The file is a CRC-32C and then the bytes, which always have the same length.
 */
public final class LastSaveFile implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LastSaveFile.class);

  private final Path path;
  private @Nullable FileChannel file;

  LastSaveFile(Path path) {
    this.path = path;
  }

  /** That of a node's data folder. It needs closing only after a {@link #write}. */
  public static LastSaveFile in(Path data) {
    return new LastSaveFile(data.resolve("last-save"));
  }

  /** Null if there is none. A damaged one is as if this part of the disk were empty. */
  public byte @Nullable [] read() {
    if (Files.notExists(path)) {
      return null;
    }
    try {
      byte[] stored = Damage.read(path, () -> Files.readAllBytes(path));
      if (stored == null || stored.length <= Integer.BYTES) {
        return null;
      }
      byte[] mark = Arrays.copyOfRange(stored, Integer.BYTES, stored.length);
      if (ByteBuffer.wrap(stored).getInt() != checksum(mark)) {
        throw new Damage.Found(path + " does not match its checksum");
      }
      return mark;
    } catch (IOException e) {
      LOG.error("Only the keepers can say how far this node had saved: {}", e.getMessage());
      return null;
    }
  }

  /** Writes a new file in one step, for a node that is not running. */
  public void replace(byte[] mark) {
    PlainFiles.write(path, checksummed(mark).array());
  }

  synchronized void write(byte[] mark) {
    ByteBuffer bytes = checksummed(mark);
    try {
      if (file == null) {
        file = FileChannel.open(path, CREATE, WRITE).truncate(bytes.limit());
        PlainFiles.syncFolder(path.toAbsolutePath().resolveSibling("."));
      }
      while (bytes.hasRemaining()) {
        file.write(bytes, bytes.position());
      }
      file.force(false);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + path, e);
    }
  }

  @Override
  public synchronized void close() {
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot close " + path, e);
    }
  }

  private static ByteBuffer checksummed(byte[] mark) {
    return ByteBuffer.allocate(Integer.BYTES + mark.length).putInt(checksum(mark)).put(mark).flip();
  }

  private static int checksum(byte[] mark) {
    CRC32C crc = new CRC32C();
    crc.update(mark);
    return (int) crc.getValue();
  }
}
