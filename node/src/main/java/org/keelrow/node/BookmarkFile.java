package org.keelrow.node;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.Bookmark;
import org.keelrow.net.Problem;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;

/**
 * Remembers across starts which history of the ledger the node has been shown. The file is
 * overwritten with no sync. An older or broken one only makes the check weaker.
 */
final class BookmarkFile {
  private static final int FORMAT = 1;

  private final Path file;
  private volatile @Nullable Bookmark latest;

  BookmarkFile(Path data) {
    this.file = data.resolve("ledger-seen");
    try {
      In in = new In(Files.readAllBytes(file));
      Bookmark stored = Bookmark.read(in.format(FORMAT));
      latest = Hash.read(in).equals(Hash.of(stored.encode())) ? stored : null;
    } catch (IOException | Malformed missingOrBroken) {
      latest = null;
    }
  }

  @Nullable Bookmark latest() {
    return latest;
  }

  void keep(Bookmark next) {
    latest = next;
    try (var opened = new RandomAccessFile(file.toFile(), "rw")) {
      opened.write(new Out().u8(FORMAT).put(next).put(Hash.of(next.encode())).toBytes());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + file, e);
    }
  }

  @Nullable Problem problem() {
    Bookmark now = latest;
    return now == null || !now.denied()
        ? null
        : Problem.fault(
            "ledger_differs",
            "has seen blocks that the ledger no longer has, and does not follow it. Restore the"
                + " replicas' disks. To accept the loss, stop this node, delete "
                + file
                + " and start it");
  }
}
