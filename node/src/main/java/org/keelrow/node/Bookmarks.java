package org.keelrow.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.Bookmark;
import org.keelrow.net.Problem;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;

/**
 * Remembers which history of the ledger the node has been shown. Every bookmark goes to its disk.
 * That of a block which can change its records also goes into its log, ahead of those changes, so a
 * node with an old or empty disk gets it back with them.
 */
final class Bookmarks {
  private final BookmarkFile file;
  private final Path waiver;
  private final Consumer<List<Write>> log;

  /** The node has one such record, under the account that it first had. */
  private byte @Nullable [] key;

  private @Nullable Bookmark logged;

  Bookmarks(Path data, Consumer<List<Write>> log) {
    this.file = new BookmarkFile(data);
    this.waiver = data.resolve("accept-ledger-loss");
    this.log = log;
  }

  /** Takes the later of the two bookmarks, once the store has caught up from the keepers. */
  void restore(Store store) {
    for (int account : Records.accounts(store)) {
      byte[] value = store.get(keyOf(account));
      if (value != null) {
        key = keyOf(account);
        logged = In.decode(value, Bookmarks::read);
      }
    }
    Bookmark own = file.latest();
    if (takeWaiver()) {
      file.forget();
    } else if (logged != null && (own == null || own.entry() < logged.entry())) {
      file.keep(logged);
    }
  }

  @Nullable Bookmark latest() {
    return file.latest();
  }

  void keep(Bookmark next) {
    file.keep(next);
  }

  /** Comes before a party, such as this one, gets a block that can change its records. */
  void save(int account) {
    Bookmark now = file.latest();
    if (now != null && !now.equals(logged)) {
      logged = now;
      key = key == null ? keyOf(account) : key;
      log.accept(List.of(new Write(key, Records.begin(null).put(now).toBytes())));
    }
  }

  @Nullable Problem problem() {
    Bookmark now = file.latest();
    return now == null || !now.denied()
        ? null
        : Problem.fault(
            "ledger_differs",
            "has seen blocks that the ledger no longer has, and does not follow it. Restore the"
                + " replicas' disks. To accept the loss, create the file "
                + waiver
                + " and restart this node");
  }

  private boolean takeWaiver() {
    try {
      return Files.deleteIfExists(waiver);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot delete " + waiver, e);
    }
  }

  private static Bookmark read(In in) {
    Records.answer(in);
    return Bookmark.read(in);
  }

  private static byte[] keyOf(int account) {
    return Records.prefix(account, Records.Kind.BOOKMARK);
  }
}
