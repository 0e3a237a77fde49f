package org.keelrow.ledger.archive;

import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.raft.Reads;
import org.keelrow.ledger.wire.Cursor;
import org.keelrow.ledger.wire.RecordFrames;
import org.keelrow.net.NumberedFiles;
import org.keelrow.net.PlainFiles;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;

/** The copies of the ledger's state. A segment of the stream has one at most. */
final class StateFiles {
  private final NumberedFiles files;

  /** Gives a state's records, in order. */
  interface Body {
    void writeTo(Consumer<byte[]> records) throws IOException;
  }

  StateFiles(Path folder) {
    this.files = new NumberedFiles(folder, 10, ".state");
  }

  @Nullable SavedState in(long segment) {
    List<Blob> first = read(segment, 0, 1);
    SavedState state =
        first.isEmpty() ? null : In.decode(first.getFirst().bytes(), SavedState::read);
    return state != null && state.segment() == segment ? state : null;
  }

  /** The last in this segment or an earlier one. */
  @Nullable SavedState lastUpTo(long segment) {
    SavedState found = null;
    for (long each = segment; found == null && each >= 0; each--) {
      found = in(each);
    }
    return found;
  }

  List<Blob> read(long segment, long from, long before) {
    return RecordFrames.readWhole(
        () -> StreamFiles.skip(open(segment, Reads.CACHED), from), from, before);
  }

  InputStream open(long segment, Reads reads) throws IOException {
    return reads.open(files.path(segment));
  }

  /**
   * Puts a whole file in place, with the length and hash that its body turns out to have.
   *
   * @param draft the name that it has meanwhile, which no other thread may use
   */
  void write(String draft, long segment, Cursor at, long epochMs, Body body) throws IOException {
    Path path = files.folder().resolve(draft);
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.setLength(0);
      file.seek(SavedState.BODY);
      Hash[] hash = {Hash.ZERO};
      body.writeTo(
          record -> {
            append(file, record);
            hash[0] = hash[0].extend(record);
          });
      var state =
          new SavedState(segment, at.height(), at.offset(), epochMs, file.length(), hash[0]);
      file.seek(0);
      append(file, state.encode());
      file.getFD().sync();
    } catch (UncheckedIOException e) {
      throw new IOException(e.getMessage(), e);
    }
    Files.move(path, files.path(segment), StandardCopyOption.ATOMIC_MOVE);
    PlainFiles.syncFolder(files.folder());
  }

  private static void append(RandomAccessFile file, byte[] record) {
    try {
      file.write(RecordFrames.frame(file.getFilePointer(), record));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void delete(long segment) throws IOException {
    Files.deleteIfExists(files.path(segment));
  }
}
