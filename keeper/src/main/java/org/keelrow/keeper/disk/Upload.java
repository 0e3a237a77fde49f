package org.keelrow.keeper.disk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.keeper.seal.Seal;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.store.Write;

/**
 * The reply to a {@link Message.Fetch}. It is planned on the vault's thread, and read on another
 * once the vault has synced.
 */
public interface Upload extends AutoCloseable {
  /** A reply stops growing at this size, so that it never holds a network thread for long. */
  int PART_BYTES = 512 << 10;

  /** Reads the reply, or for a full copy its next part. */
  Message read() throws IOException;

  @Override
  default void close() {}

  /** Plans the entries after the first position that can be continued, or else a full copy. */
  static Upload plan(Shelf shelf, List<Position> after, AppendLog log, Database database) {
    Replica replica = shelf.replica;
    Position head = replica.head();
    long committed = replica.committed().seq();
    for (Position position : after) {
      if (replica.holds(position)) {
        List<Entry> tail = firstPart(replica.tail(), position.seq());
        return () -> new Message.Entries(head, committed, tail);
      }
      if (position.seq() < committed
          && shelf.index.holds(position)
          && shelf.index.holds(replica.committed())) {
        long last = Math.min(committed, position.seq() + PART_BYTES / 64);
        long[] addresses = shelf.index.between(position.seq(), last);
        return () -> new Message.Entries(head, committed, read(log, addresses));
      }
    }
    return new FullCopy(database, shelf.node);
  }

  private static List<Entry> firstPart(List<Entry> tail, long after) {
    List<Entry> part = new ArrayList<>();
    int bytes = 0;
    for (Entry entry : tail) {
      if (entry.seq() > after && bytes < PART_BYTES) {
        part.add(entry);
        bytes += entry.writes().length;
      }
    }
    return part;
  }

  private static List<Entry> read(AppendLog log, long[] addresses) throws IOException {
    return log.read(addresses, PART_BYTES).stream()
        .map(record -> ((Change.Appended) Change.decode(record)).entry())
        .toList();
  }

  /** All of a node's records, which the entries after its last checkpoint bring up to date. */
  final class FullCopy implements Upload {
    private final Database database;
    private final Fingerprint node;
    private Database.@Nullable Contents contents;
    private int part;

    private FullCopy(Database database, Fingerprint node) {
      this.database = database;
      this.node = node;
    }

    @Override
    public Message read() {
      if (part == 0) {
        contents = database.read(node);
      }
      if (contents == null) {
        return new Message.Copy(Position.START, part++, true, new byte[0]);
      }
      List<Write> records = new ArrayList<>();
      if (part == 0 && contents.seal() != null) {
        records.add(new Write(Seal.key(), contents.seal())); // It tells the reader what to expect.
      }
      long bytes = 0;
      for (Write next; bytes < PART_BYTES && (next = contents.records().next()) != null; ) {
        if (!Seal.isKey(next.key())) {
          records.add(next);
          bytes += Writes.size(List.of(next));
        }
      }
      return new Message.Copy(
          contents.checkpoint().committed(), part++, bytes < PART_BYTES, Writes.encode(records));
    }

    @Override
    public void close() {
      if (contents != null) {
        contents.records().close();
      }
    }
  }
}
