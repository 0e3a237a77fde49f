package org.keelrow.ledger.raft;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.keelrow.net.DirectReads;

/** Where a file's bytes are read from. */
public enum Reads {
  CACHED,
  /** For a scrubber, which must see a file that has gone bad below the page cache. */
  FROM_DISK;

  public InputStream open(Path file) throws IOException {
    return this == CACHED ? Files.newInputStream(file) : DirectReads.open(file);
  }

  byte[] all(Path file) throws IOException {
    try (InputStream in = open(file)) {
      return in.readAllBytes();
    }
  }
}
