package org.keelrow.node;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.Bookmark;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;

/**
 * The node's last bookmark, on its own disk. The file is overwritten with no sync. With an older or
 * broken one, the node goes by the bookmark that {@link Bookmarks} has saved at the keepers.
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

  void forget() {
    latest = null;
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot delete " + file, e);
    }
  }
}
