package org.keelrow.protocol.watch;

import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.keelrow.protocol.chain.Given;
import org.keelrow.protocol.codec.Blob;

/**
 * What one log has answered, and has yet to. A keeper checks no signatures, so all that a record
 * can influence is here, where a forged one harms only its own log.
 */
final class LogWatch {
  /** Repeats, and first answers that it had no room for. */
  final DueWindows due = new DueWindows();

  /** The answered disputes that may need a further answer, in the order in which they came to. */
  final SequencedSet<Blob> further = new LinkedHashSet<>();

  /** By subject, how many answers the ledger has yet to reply to. */
  final Map<Blob, Integer> onTheirWay = new ConcurrentHashMap<>();

  final AtomicLong bytesOnTheirWay = new AtomicLong();

  private final Map<Blob, Watched> open;

  /** By height, the disputes to look at again, each with what was answered. */
  private final TreeMap<Long, Map<Blob, Given>> calendar = new TreeMap<>();

  /** By the window's end and the subject, the rank of its first answer. */
  private final TreeMap<Long, Map<Blob, Long>> firstAnswers = new TreeMap<>();

  /** Goes through all open disputes, of which a list for each log would fill the heap. */
  private Iterator<Blob> sweep = Collections.emptyIterator();

  private boolean sweepWanted;

  LogWatch(Map<Blob, Watched> open) {
    this.open = open;
  }

  /** The dispute with this log's first answer. */
  Watched own(Watched dispute) {
    Long first = firstAnswers.getOrDefault(dispute.end(), Map.of()).get(dispute.subject());
    return first == null ? dispute : dispute.firstAnsweredWith(first);
  }

  void onAnswered(Watched dispute, Given answered, long repeatAt) {
    if (own(dispute).isFirst(answered.rank())) {
      firstAnswers
          .computeIfAbsent(dispute.end(), _ -> new HashMap<>())
          .put(dispute.subject(), answered.rank());
    }
    repeatAt(repeatAt, dispute.subject(), answered);
  }

  void onBlock(long height) {
    firstAnswers.headMap(height).clear();
    while (!calendar.isEmpty() && calendar.firstKey() <= height) {
      calendar
          .pollFirstEntry()
          .getValue()
          .forEach((subject, answered) -> repeatUnlessShown(height, subject, answered));
    }
  }

  void onRecordsReplaced() {
    sweepWanted = true;
  }

  boolean isSweeping() {
    if (sweepWanted && !sweep.hasNext()) {
      sweepWanted = false;
      sweep = open.keySet().iterator();
    }
    return sweep.hasNext();
  }

  boolean isReviewDue() {
    return !due.isEmpty() || isSweeping();
  }

  Blob takeDue() {
    return due.isEmpty() ? sweep.next() : due.takeSoonest();
  }

  private void repeatUnlessShown(long height, Blob subject, Given answered) {
    Watched dispute = open.get(subject);
    if (dispute == null || !answered.addsTo(dispute.shown())) {
      return;
    }
    if (onTheirWay.containsKey(subject)) {
      repeatAt(height + 1, subject, answered);
    } else if (own(dispute).showsFirstAnswer()) {
      further.add(subject);
    } else {
      due.add(dispute);
    }
  }

  private void repeatAt(long block, Blob subject, Given answered) {
    calendar
        .computeIfAbsent(block, _ -> new LinkedHashMap<>())
        .merge(subject, answered, Given::and);
  }
}
