package org.keelrow.keeper.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.keelrow.keeper.damage.Aside;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.wire.Packet;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.PlainFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Entries that a node started without, while this keeper was away. As a rule they were never saved.
 * But if several other keepers have failed, this may be the only copy of what they signed.
 */
final class DroppedEntries {
  private static final Logger LOG = LoggerFactory.getLogger(DroppedEntries.class);

  private DroppedEntries() {}

  static void keep(Path data, Fingerprint node, List<Entry> entries) {
    Aside aside = new Aside(data.resolve(Aside.DROPPED), node.brief());
    try {
      Path file = aside.take(Instant.now(), List.of()).resolve("entries");
      Message all = new Message.Entries(entries.getLast().position(), 0, entries);
      PlainFiles.write(file, new Packet(node, all).encode());
      LOG.warn(
          "Log {} has gone on without {} entries that this keeper held. They were never confirmed,"
              + " unless several other keepers lost or hid them. They are kept in {}",
          node.brief(),
          entries.size(),
          file);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write in " + aside.folder(), e);
    }
  }
}
