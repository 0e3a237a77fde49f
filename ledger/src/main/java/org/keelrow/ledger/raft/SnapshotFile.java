package org.keelrow.ledger.raft;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.util.AtomicFileOutputStream;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/**
 * A machine's state on disk: a format byte, then chunks behind their lengths, then a length of -1.
 */
final class SnapshotFile {
  private static final int FORMAT = 1;
  private static final int END = -1;

  private SnapshotFile() {}

  /** Writes the file and its checksum. After a crash or an error it is whole or absent. */
  static FileInfo write(File file, Machine.Frozen state) {
    try {
      var atomic = new AtomicFileOutputStream(file);
      try {
        var out = new DataOutputStream(new BufferedOutputStream(atomic));
        out.writeByte(FORMAT);
        state.write(chunk -> writeChunk(out, chunk));
        out.writeInt(END);
        out.close();
      } catch (IOException | RuntimeException e) {
        atomic.abort();
        throw e;
      }
      var written = new FileInfo(file.toPath(), MD5FileUtil.computeAndSaveMd5ForFile(file));
      // The log is purged next, so the file's name must survive a power cut too.
      sync(file.getParentFile().toPath());
      return written;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void sync(Path fileOrFolder) throws IOException {
    try (FileChannel opened = FileChannel.open(fileOrFolder)) {
      opened.force(true);
    }
  }

  static void restore(FileInfo saved, Machine<?> machine) throws IOException {
    File file = saved.getPath().toFile();
    if (saved.getFileDigest() != null) {
      MD5FileUtil.verifySavedMD5(file, MD5FileUtil.computeMd5ForFile(file));
    }
    try (var in =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(saved.getPath())))) {
      int format = in.readUnsignedByte();
      if (format != FORMAT) {
        throw new IOException(file + " has format " + format + ", which needs a newer release");
      }
      machine.restore(Stream.generate(() -> readChunk(in)).takeWhile(Objects::nonNull).iterator());
    }
  }

  private static void writeChunk(DataOutputStream out, byte[] chunk) {
    try {
      out.writeInt(chunk.length);
      out.write(chunk);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte @Nullable [] readChunk(DataInputStream in) {
    try {
      int length = in.readInt();
      return length == END ? null : in.readNBytes(length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
