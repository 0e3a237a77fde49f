package org.keelrow.protocol.watch;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import org.keelrow.protocol.codec.Blob;

/** The subjects of disputes to look at now, by the end of their window. */
final class DueWindows {
  private final TreeMap<Long, SequencedSet<Blob>> byEnd = new TreeMap<>();

  void add(Watched dispute) {
    byEnd.computeIfAbsent(dispute.end(), _ -> new LinkedHashSet<>()).add(dispute.subject());
  }

  boolean isEmpty() {
    return byEnd.isEmpty();
  }

  int size() {
    return byEnd.values().stream().mapToInt(Set::size).sum();
  }

  boolean anyEndsBy(long height) {
    return !byEnd.isEmpty() && byEnd.firstKey() <= height;
  }

  Blob takeSoonest() {
    SequencedSet<Blob> soonest = byEnd.firstEntry().getValue();
    Blob subject = soonest.removeFirst();
    if (soonest.isEmpty()) {
      byEnd.pollFirstEntry();
    }
    return subject;
  }
}
