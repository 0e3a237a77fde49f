package org.keelrow.node.api.access;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.keelrow.api.v1.AuditEntry;
import org.keelrow.node.AuditTrail;
import org.keelrow.node.api.common.Inputs;

/** The audit trail's entries on their way to the keepers. Adding never waits for a save. */
final class AuditLog {
  private static final int MOST_UNSAVED_BYTES = 8 << 20;
  private static final int WAITS = 5;

  /** An entry, and the place from which a scan would give it again. */
  record Found(AuditEntry entry, String place) {}

  private final AuditTrail trail;
  private final Object saving = new Object();
  private final List<AuditEntry> unsent = new ArrayList<>();
  private long unsavedBytes;
  private long sentBytes;
  private long dropped;

  AuditLog(AuditTrail trail) {
    this.trail = trail;
  }

  /** If saves are far behind, the entry is lost and counted, since the operator must go on. */
  synchronized void add(AuditEntry entry) {
    if (unsavedBytes > MOST_UNSAVED_BYTES) {
      dropped++;
    } else {
      unsent.add(entry);
      unsavedBytes += entry.getSerializedSize();
    }
  }

  synchronized boolean isBehind() {
    return unsavedBytes > MOST_UNSAVED_BYTES / 4;
  }

  /** Whether even reserved entries must leave the rest to the operator. */
  synchronized boolean isFarBehind() {
    return unsavedBytes > MOST_UNSAVED_BYTES / 2;
  }

  /** Returns how many entries were lost since it was last asked. */
  synchronized long takeDropped() {
    long lost = dropped;
    dropped = 0;
    return lost;
  }

  /** Waits a moment until what was added is saved, and says whether it is. */
  boolean save() {
    synchronized (saving) {
      for (int wait = 0; wait < WAITS; wait++) {
        // What comes meanwhile must reach the node's disk, however long the keepers take.
        List<AuditEntry> entries = peek();
        if (!entries.isEmpty()) {
          trail.append(entries);
          onSent(entries);
        }
        if (sentBytes == 0 || trail.awaitSaved()) {
          onSaved();
          return true;
        }
      }
      return false;
    }
  }

  /** Visits in order, from a place. It may leave out entries before the given time. */
  void scan(String place, long sinceMs, Predicate<Found> visitor) {
    Inputs.require(place.matches("(\\d{1,18}:\\d{1,9})?"), "page_token is not this list's");
    String[] start = (place.isEmpty() ? "0:0" : place).split(":", 2);
    long first = Long.parseLong(start[0]);
    trail.scan(
        first,
        Long.MAX_VALUE,
        sinceMs,
        batch ->
            IntStream.range(
                    batch.number() == first ? Integer.parseInt(start[1]) : 0,
                    batch.entries().size())
                .allMatch(
                    i ->
                        visitor.test(new Found(batch.entries().get(i), batch.number() + ":" + i))));
  }

  private synchronized List<AuditEntry> peek() {
    return List.copyOf(unsent);
  }

  private synchronized void onSent(List<AuditEntry> entries) {
    unsent.subList(0, entries.size()).clear();
    sentBytes += entries.stream().mapToLong(AuditEntry::getSerializedSize).sum();
  }

  private synchronized void onSaved() {
    unsavedBytes -= sentBytes;
    sentBytes = 0;
  }
}
