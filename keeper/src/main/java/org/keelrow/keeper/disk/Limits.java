package org.keelrow.keeper.disk;

import java.util.function.ToIntFunction;
import org.keelrow.net.Fingerprint;

/**
 * How much a keeper retains and gathers. A node or keeper that is behind by more than the retained
 * log needs a full copy.
 *
 * @param segmentBytes the size of a file of the log
 * @param segments how many files are retained
 * @param stageBytes how much is gathered on the heap for one write to the database. Two such are
 *     held. The more it is, the fewer old values and files the database gets
 * @param mostAccounts how many accounts each log may have
 */
public record Limits(
    int segmentBytes, int segments, long stageBytes, ToIntFunction<Fingerprint> mostAccounts) {
  public static final Limits DEFAULT =
      new Limits(16 << 20, 64, Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 6));

  public Limits(int segmentBytes, int segments, long stageBytes) {
    this(segmentBytes, segments, stageBytes, _ -> Accounts.MOST_PER_NODE);
  }

  public Limits withMostAccounts(ToIntFunction<Fingerprint> most) {
    return new Limits(segmentBytes, segments, stageBytes, most);
  }

  /** The heap for all nodes' entries that are not known to be saved. The largest always fits. */
  long unsavedBytes() {
    return Math.max(72 << 20, stageBytes * 3 / 2);
  }

  /** The heap for writes that wait for room in a stage. */
  long intakeBytes() {
    return stageBytes / 4;
  }

  /** The heap for each of three full copies. */
  long copyBytes() {
    return stageBytes / 8;
  }
}
