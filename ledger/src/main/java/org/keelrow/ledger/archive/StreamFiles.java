package org.keelrow.ledger.archive;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.keelrow.ledger.raft.Reads;
import org.keelrow.ledger.wire.RecordFrames;
import org.keelrow.net.NumberedFiles;
import org.keelrow.net.PlainFiles;
import org.keelrow.protocol.codec.Blob;

/**
 * The stream's bytes, cut into numbered segments of one size, with a file for each. Any file may be
 * missing, short or have holes. Any thread may call.
 */
final class StreamFiles {
  private final NumberedFiles files;
  private final int segmentBytes;
  private final Set<Long> unsynced = ConcurrentHashMap.newKeySet();

  StreamFiles(Path folder, int segmentBytes) {
    this.files = new NumberedFiles(folder, 10, ".blocks");
    this.segmentBytes = segmentBytes;
  }

  long segmentOf(long offset) {
    return offset / segmentBytes;
  }

  /** The whole records from one offset that start before another. */
  List<Blob> read(long from, long before) throws FileSystemException {
    return RecordFrames.readOrDoubt(() -> open(from, Reads.CACHED), from, before);
  }

  /** Whether a record can be read there now. */
  boolean hasRecordAt(long offset) {
    return !RecordFrames.readWhole(() -> open(offset, Reads.CACHED), offset, offset + 1).isEmpty();
  }

  /** It runs on through the files, so after a short one it gives bytes that match no checksum. */
  InputStream open(long offset, Reads reads) throws IOException {
    var stream =
        new FilterInputStream(reads.open(files.path(segmentOf(offset)))) {
          private long segment = segmentOf(offset);

          @Override
          public int read(byte[] into, int at, int most) throws IOException {
            int read = in.read(into, at, most);
            while (read < 0) {
              in.close();
              in = reads.open(files.path(++segment));
              read = in.read(into, at, most);
            }
            return read;
          }
        };
    return skip(stream, offset % segmentBytes);
  }

  /** Closes the stream if it is shorter than that. */
  static InputStream skip(InputStream in, long bytes) throws IOException {
    try {
      in.skipNBytes(bytes);
      return in;
    } catch (IOException e) {
      in.close();
      throw e;
    }
  }

  void write(long offset, byte[] bytes) throws IOException {
    for (int done = 0; done < bytes.length; ) {
      long segment = segmentOf(offset + done);
      long within = (offset + done) % segmentBytes;
      int part = (int) Math.min(bytes.length - done, segmentBytes - within);
      try (var file = new RandomAccessFile(files.path(segment).toFile(), "rw")) {
        file.seek(within);
        file.write(bytes, done, part);
      }
      unsynced.add(segment);
      done += part;
    }
  }

  synchronized void sync() throws IOException {
    List<Long> written = List.copyOf(unsynced);
    for (Long segment : written) {
      unsynced.remove(segment);
      try (var file = new RandomAccessFile(files.path(segment).toFile(), "rw")) {
        file.getFD().sync();
      }
    }
    if (!written.isEmpty()) {
      PlainFiles.syncFolder(files.folder());
    }
  }

  /** Removes the bytes that run on from this offset. */
  synchronized void truncate(long offset) throws IOException {
    long first = segmentOf(offset);
    long last = first;
    while (Files.exists(files.path(last + 1))) {
      last++;
    }
    for (; last > first; last--) {
      delete(last);
    }
    if (files.path(first).toFile().length() > offset % segmentBytes) {
      try (var file = new RandomAccessFile(files.path(first).toFile(), "rw")) {
        file.setLength(offset % segmentBytes);
      }
      unsynced.add(first);
    }
    sync();
  }

  synchronized void delete(long segment) throws IOException {
    unsynced.remove(segment);
    Files.deleteIfExists(files.path(segment));
  }
}
