package org.keelrow.node;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.AuditEntry;

/** Where a serving node saves its audit trail. Calls may block, and throw {@link Refused}. */
public interface AuditTrail {
  /** Batches with lower numbers come from the files of release 0.6 or earlier. */
  long FIRST = 900_000_000_000_000_000L;

  /** Entries that were saved together. */
  record Batch(long number, List<AuditEntry> entries) {
    public long latestMs() {
      return entries.stream().mapToLong(AuditEntry::getTimeMs).max().orElse(0);
    }
  }

  /** Syncs them to the node's disk, and sends them to the keepers as soon as its log is open. */
  void append(List<AuditEntry> entries);

  /** Waits a moment, and says whether all that was appended is saved. */
  boolean awaitSaved();

  /** Visits the batches from one number and below another. It may leave out any before the time. */
  void scan(long from, long below, long sinceMs, Predicate<Batch> visitor);

  /**
   * The last batch that was saved before this run of the node, if there is one since release 0.7.
   */
  @Nullable Batch lastOfEarlierRuns();

  /** Has this run at a stop in good order, after the last command and while saves still work. */
  void beforeStop(Runnable last);
}
