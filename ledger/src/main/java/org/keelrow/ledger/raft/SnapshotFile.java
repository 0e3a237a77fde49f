package org.keelrow.ledger.raft;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;

/**
 * A machine's state on disk: a format byte, then chunks behind their lengths, then a length of -1.
 * From format 2 on, the digests at that entry follow. The chunks after {@link #NOTES} are notes,
 * which release 0.5.0 steps over.
 */
final class SnapshotFile {
  private static final int FORMAT = 2;
  private static final int END = -1;
  private static final byte[] NOTES = "keelrow notes 1".getBytes(US_ASCII);

  /** The digests with which a replica goes on from a snapshot. */
  record Seal(Hash running, StateDigest state) {}

  record Written(FileInfo file, StateDigest state) {}

  private SnapshotFile() {}

  /** Writes and syncs the file, hashing the state on the way. */
  static Written write(Path file, long index, Hash running, Machine.Frozen state)
      throws IOException {
    MessageDigest md5 = MD5FileUtil.newMD5();
    Hash[] hash = {Hash.ZERO};
    StateDigest digest;
    try (var out =
        new DataOutputStream(
            new BufferedOutputStream(new DigestOutputStream(Files.newOutputStream(file), md5)))) {
      out.writeByte(FORMAT);
      state.write(
          chunk -> {
            writeChunk(out, chunk);
            hash[0] = hash[0].extend(chunk);
          });
      writeChunk(out, NOTES);
      state.writeNotes(note -> writeChunk(out, note));
      out.writeInt(END);
      digest = new StateDigest(index, state.layout(), hash[0]);
      out.write(new Out().put(running).put(digest).toBytes());
    }
    sync(file);
    return new Written(new FileInfo(file, MD5Hash.newInstance(md5.digest())), digest);
  }

  static void sync(Path fileOrFolder) throws IOException {
    try (FileChannel opened = FileChannel.open(fileOrFolder)) {
      opened.force(true);
    }
  }

  /**
   * Throws unless the file has the checksum that is saved beside it. Ratis would compute that from
   * a mapping, in which a failed read is an error of the JVM.
   */
  static void verify(Path file, Reads reads) throws IOException {
    MessageDigest md5 = MD5FileUtil.newMD5();
    try (InputStream in = reads.open(file)) {
      in.transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), md5));
    } catch (IOException e) {
      throw new IOException(file + " cannot be read (" + e.getMessage() + ")", e);
    }
    try {
      MD5FileUtil.verifySavedMD5(file.toFile(), MD5Hash.newInstance(md5.digest()));
    } catch (IOException e) {
      throw new IOException(file + " does not match its checksum", e);
    }
  }

  /** Returns nothing for a file of format 1. */
  static @Nullable Seal restore(Path file, Machine<?> machine) throws IOException {
    verify(file, Reads.CACHED);
    try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      int format = in.readUnsignedByte();
      if (format > FORMAT) {
        throw new IOException(file + " has format " + format + ", which needs a newer release");
      }
      Iterator<byte[]> chunks =
          Stream.generate(() -> readChunk(in)).takeWhile(Objects::nonNull).iterator();
      Iterator<byte[]> state =
          Stream.generate(() -> chunks.hasNext() ? chunks.next() : NOTES)
              .takeWhile(chunk -> !Arrays.equals(chunk, NOTES))
              .iterator();
      machine.restore(state);
      state.forEachRemaining(_ -> {});
      machine.restoreNotes(chunks);
      chunks.forEachRemaining(_ -> {});
      return format == 1
          ? null
          : In.decode(in.readAllBytes(), end -> new Seal(Hash.read(end), StateDigest.read(end)));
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
