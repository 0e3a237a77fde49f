package org.keelrow.keeper.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Message.Copy;
import org.keelrow.keeper.quorum.Message.Entries;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.wire.Download;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.protocol.store.Write;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings a cache up to the first entry of the node's new epoch. */
final class Restore {
  private static final Logger LOG = LoggerFactory.getLogger(Restore.class);

  private final Cache cache;
  private final Position target;
  private @Nullable Position reached;

  Restore(Cache cache, Position target) {
    byte[] watermark = cache.watermark();
    this.cache = cache;
    this.target = target;
    this.reached = watermark == null ? null : Watermark.read(watermark);
  }

  /** Reads from a keeper that holds the target. After a failure another keeper can go on. */
  void from(Download keeper) throws IOException, InterruptedException {
    while (!target.equals(reached)) {
      switch (keeper.fetch(reached == null ? List.of() : List.of(reached))) {
        case Entries next when !next.entries().isEmpty() && next.head().equals(target) ->
            apply(next.entries());
        case Copy first -> copy(keeper, first);
        default -> throw new IOException("the keeper's log has changed");
      }
    }
  }

  private void apply(List<Entry> entries) {
    List<Write> writes = new ArrayList<>();
    entries.forEach(entry -> writes.addAll(Writes.decode(entry.writes())));
    reach(entries.getLast().position(), writes);
  }

  private void copy(Download keeper, Copy first) throws IOException, InterruptedException {
    LOG.info("The cache is empty or too old, so all records are copied from a keeper");
    reached = null;
    cache.clear();
    keeper.readCopy(first, writes -> cache.apply(Writes.decode(writes), null));
    reach(first.position(), List.of());
  }

  private void reach(Position position, List<Write> writes) {
    cache.apply(writes, Watermark.of(position));
    reached = position;
  }
}
