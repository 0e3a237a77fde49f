package org.keelrow.ledger.archive;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.keelrow.ledger.wire.RecordFrames;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;

/** An offset in a file of its own, which is overwritten in place. */
record Mark(Path file) {
  private static final int FORMAT = 1;

  /** Gives the fallback if the file is missing or damaged. */
  long read(long fallback) {
    return RecordFrames.readWhole(() -> Files.newInputStream(file), 0, 1).stream()
        .map(saved -> new In(saved.bytes()).format(FORMAT).i64())
        .findFirst()
        .orElse(fallback);
  }

  void write(long offset, boolean synced) throws IOException {
    try (var opened = new RandomAccessFile(file.toFile(), synced ? "rwd" : "rw")) {
      opened.write(RecordFrames.frame(0, new Out().u8(FORMAT).i64(offset).toBytes()));
    }
  }
}
