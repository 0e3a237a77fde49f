package org.keelrow.keeper.disk;

/**
 * How much a keeper retains and gathers. A node or keeper that is behind by more than the retained
 * log needs a full copy.
 *
 * @param segmentBytes the size of a file of the log
 * @param segments how many files are retained
 * @param stageBytes how much is gathered on the heap for one write to the database. Three such can
 *     be held, and half as much for the {@link Intake} and for each of three full copies
 */
public record Limits(int segmentBytes, int segments, long stageBytes) {
  public static final Limits DEFAULT =
      new Limits(16 << 20, 64, Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 12));

  /** The heap for all nodes' entries that are not known to be saved. The largest always fits. */
  long unsavedBytes() {
    return Math.max(72 << 20, 3 * stageBytes);
  }
}
