package org.keelrow.keeper.disk;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.keelrow.keeper.wire.Writes;
import org.rocksdb.SstFileWriter;

/** Writes records that come in order as one file for RocksDB to take over. */
final class SortedFile implements Stage.Visitor, AutoCloseable {
  private static final int STEP_BYTES = 1 << 20;

  private final SstFileWriter writer;
  private final Path path;
  private final LongConsumer afterStep;
  private final LongConsumer accounts;
  private final ByteBuffer key = ByteBuffer.allocateDirect(Integer.BYTES + Writes.MAX_KEY);
  private final ByteBuffer value = ByteBuffer.allocateDirect(16 << 10);
  private long lastAccount;
  private long bytes;

  /**
   * @param accounts gets each space and account that has a record, as one number
   * @param afterStep gets the bytes written so far, after each megabyte
   */
  SortedFile(Tuning tuning, Path path, LongConsumer accounts, LongConsumer afterStep) {
    this.writer = new SstFileWriter(tuning.newFileIo, tuning.newFile);
    this.path = path;
    this.accounts = accounts;
    this.afterStep = afterStep;
  }

  @Override
  public void visit(byte[] from, int at, int keyLength, int valueLength) {
    if (bytes == 0) {
      Rocks.run(() -> writer.open(path.toString()));
    }
    key.clear().put(from, at, keyLength).flip();
    if (key.getLong(0) != lastAccount) {
      lastAccount = key.getLong(0);
      accounts.accept(lastAccount);
    }
    int valueAt = at + keyLength;
    if (valueLength < 0) {
      Rocks.run(() -> writer.delete(Arrays.copyOfRange(from, at, valueAt)));
    } else if (valueLength > value.capacity()) {
      byte[] large = Arrays.copyOfRange(from, valueAt, valueAt + valueLength);
      Rocks.run(() -> writer.put(Arrays.copyOfRange(from, at, valueAt), large));
    } else {
      Rocks.run(() -> writer.put(key, value.clear().put(from, valueAt, valueLength).flip()));
    }
    long before = bytes;
    bytes += keyLength + Math.max(valueLength, 0);
    if (bytes / STEP_BYTES > before / STEP_BYTES) {
      afterStep.accept(bytes);
    }
  }

  long bytes() {
    return bytes;
  }

  /** Puts the file on disk. With no records there is none, and it returns false. */
  boolean finish() {
    if (bytes > 0) {
      Rocks.run(writer::finish);
      readIntoCache();
    }
    return bytes > 0;
  }

  @Override
  public void close() {
    writer.close();
  }

  /**
   * The writer drops its file from the system's cache. A merge would then read ahead in dozens of
   * files at once, and every save would wait behind those reads.
   */
  private void readIntoCache() {
    try (InputStream in = Files.newInputStream(path)) {
      in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + path, e);
    }
  }
}
