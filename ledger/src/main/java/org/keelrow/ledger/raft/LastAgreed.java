package org.keelrow.ledger.raft;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;

/**
 * The last entry whose outcome clients may have seen, and the running digest there. After a start
 * the log must reach that entry and give that digest again, whatever the other replicas now say.
 *
 * <p>Its file is overwritten with no sync. An older or broken one only makes the check weaker.
 */
record LastAgreed(long index, Hash running) {
  private static final LastAgreed NONE = new LastAgreed(-1, Hash.ZERO);
  private static final int FORMAT = 1;
  private static final int BYTES = 1 + Long.BYTES + 32 + 32;

  static LastAgreed read(Path storage) {
    byte[] bytes;
    try {
      bytes = Files.readAllBytes(in(storage));
    } catch (IOException missingOrUnreadable) {
      return NONE;
    }
    if (bytes.length != BYTES) {
      return NONE;
    }
    In in = new In(Arrays.copyOfRange(bytes, 1, BYTES));
    var saved = new LastAgreed(in.i64(), Hash.read(in));
    return Arrays.equals(bytes, saved.sealed()) ? saved : NONE;
  }

  void write(Path storage) throws IOException {
    try (var file = new RandomAccessFile(in(storage).toFile(), "rw")) {
      file.write(sealed());
    }
  }

  private byte[] sealed() {
    byte[] content = new Out().u8(FORMAT).i64(index).put(running).toBytes();
    return new Out().raw(content).put(Hash.of(content)).toBytes();
  }

  private static Path in(Path storage) {
    return storage.resolve("agreed");
  }
}
