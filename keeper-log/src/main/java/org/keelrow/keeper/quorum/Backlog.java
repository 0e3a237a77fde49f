package org.keelrow.keeper.quorum;

import java.util.ArrayList;
import java.util.List;

/** The latest entries of a writer's epoch, held until no keeper is likely to need them. */
final class Backlog {
  private record Held(Entry entry, long bytesBefore) {}

  private final List<Held> held = new ArrayList<>();
  private final long epoch;
  private Position head;
  private long totalBytes;

  Backlog(long epoch, Position adopted) {
    this.epoch = epoch;
    this.head = adopted;
  }

  Position head() {
    return head;
  }

  long oldest() {
    return head.seq() - held.size() + 1;
  }

  void add(byte[] writes) {
    Entry entry = new Entry(head, epoch, writes);
    held.add(new Held(entry, totalBytes));
    totalBytes += entry.heapBytes();
    head = entry.position();
  }

  Entry get(long seq) {
    return held.get((int) (seq - oldest())).entry();
  }

  /** The size of the entries still held after {@code seq}. */
  long bytesAfter(long seq) {
    int next = (int) Math.max(0, seq + 1 - oldest());
    return next < held.size() ? totalBytes - held.get(next).bytesBefore() : 0;
  }

  void dropUpTo(long seq) {
    if (seq >= oldest()) {
      held.subList(0, (int) (seq - oldest() + 1)).clear();
    }
  }
}
