package org.keelrow.keeper;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.keelrow.keeper.history.Segment;
import org.keelrow.keeper.history.SegmentName;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.keeper.wire.Writes;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.store.Records;

/**
 * The segments that a log's uncommitted entries list. A lost node's last entries stay uncommitted,
 * though they may be saved, so their segments are history too.
 */
final class TailSegments {
  private static final byte[] PREFIX = Records.prefix(Records.LOG_ACCOUNT, Records.Kind.SEGMENT);

  /** An honest node waits for each record to be saved before it lists the next. */
  private static final int MOST = 64;

  private record Listed(long seq, SegmentName name) {}

  private volatile List<Listed> listed = List.of();
  private Position readTo = new Position(0, 0);

  /** On the loop. It reads each entry once. */
  void follow(Replica replica) {
    if (!replica.holds(readTo)) {
      readTo = replica.committed();
    }
    List<Listed> next = new ArrayList<>(listed);
    next.removeIf(one -> one.seq <= replica.committed().seq() || one.seq > readTo.seq());
    if (!readTo.equals(replica.head())) {
      replica.tail().stream()
          .filter(entry -> entry.seq() > readTo.seq())
          .forEach(entry -> read(entry, next));
    }
    readTo = replica.head();
    listed = next;
  }

  /** From any thread. */
  List<SegmentName> names() {
    return listed.stream().map(Listed::name).toList();
  }

  private static void read(Entry entry, List<Listed> into) {
    try {
      for (Writes write = new Writes(entry.writes()); into.size() < MOST && write.next(); ) {
        if (Arrays.equals(PREFIX, Arrays.copyOf(write.key(), PREFIX.length))
            && Segment.in(write.value()) instanceof Segment segment
            && !segment.isRetired()) {
          into.add(new Listed(entry.seq(), segment.name()));
        }
      }
    } catch (Malformed _) {
      // A node can write anything, and must not stop a keeper that others need.
    }
  }
}
