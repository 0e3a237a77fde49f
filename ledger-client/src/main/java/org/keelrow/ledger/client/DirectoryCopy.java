package org.keelrow.ledger.client;

import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.wire.DirectoryPage;
import org.keelrow.ledger.wire.RecordFrames;
import org.keelrow.ledger.wire.Request;
import org.keelrow.net.Causes;
import org.keelrow.net.PlainFiles;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory as a follower's last snapshot had it, on disk. A page is used only where a replica
 * names its hash, so an old or damaged file costs nothing but a longer snapshot.
 */
final class DirectoryCopy {
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryCopy.class);

  /** Less news than this is not worth a write. */
  private static final int LEAST_NEW_BYTES = 32 << 10;

  private final Path file;
  private Blob names;
  private @Nullable Map<Hash, Blob> pages;
  private final List<Status> arrived = new ArrayList<>();
  private long sentBytes;

  DirectoryCopy(Path file) {
    this.file = file;
    Out out = new Out();
    read().keySet().stream().limit(Request.Follow.MAX_PAGES).forEach(page -> out.i64(page.w0()));
    this.names = new Blob(out.toBytes());
  }

  private Map<Hash, Blob> read() {
    Map<Hash, Blob> found = new HashMap<>();
    for (Blob page : RecordFrames.readWhole(() -> Files.newInputStream(file), 0, Long.MAX_VALUE)) {
      found.put(Hash.of(page.bytes()), page);
    }
    return found;
  }

  /** Begins a snapshot, and names the pages that it has. */
  Blob begin() {
    arrived.clear();
    sentBytes = 0;
    pages = null;
    return names;
  }

  byte[] page(Hash hash) {
    if (pages == null) {
      pages = read();
    }
    Blob page = pages.get(hash);
    if (page == null) {
      names = Blob.EMPTY;
      throw new Malformed("a page of the directory is not the one on disk");
    }
    return page.bytes();
  }

  void add(List<Status> part, int bytesSent) {
    sentBytes += bytesSent;
    part.stream().filter(Status::isPublic).forEach(arrived::add);
  }

  /** The snapshot is whole. */
  void save() {
    if (sentBytes < LEAST_NEW_BYTES) {
      return;
    }
    Out out = new Out();
    long newBytes = 0;
    for (DirectoryPage page : DirectoryPage.cut(arrived)) {
      out.raw(RecordFrames.frame(out.size(), page.statuses().bytes()));
      newBytes += pages != null && pages.containsKey(page.hash()) ? 0 : page.statuses().size();
    }
    try {
      if (newBytes >= LEAST_NEW_BYTES) {
        PlainFiles.write(file, out.toBytes());
      }
    } catch (UncheckedIOException e) {
      LOG.warn("Cannot keep a copy of the directory: {}", Causes.inWords(e));
    }
  }
}
