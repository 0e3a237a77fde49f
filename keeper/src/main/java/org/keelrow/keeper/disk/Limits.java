package org.keelrow.keeper.disk;

/**
 * How much log a keeper retains. A node or keeper that is further behind needs a full copy.
 *
 * @param segmentBytes the size at which a file of the log is closed
 * @param segments how many files are retained
 */
public record Limits(int segmentBytes, int segments) {
  public static final Limits DEFAULT = new Limits(16 << 20, 64);
}
