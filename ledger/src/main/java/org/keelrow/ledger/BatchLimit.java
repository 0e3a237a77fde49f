package org.keelrow.ledger;

import java.time.Duration;

/**
 * How many bytes of submissions go into one entry of the log. A replica appends one at a time, and
 * each may wait for a whole block to be made, so small entries leave the blocks of a large exit
 * half empty. But on a slow link or disk, large ones would hold up heartbeats and answers.
 */
final class BatchLimit {
  static final int LEAST_BYTES = 512 << 10;
  static final int MOST_BYTES = 2 << 20;

  /** This is under the shortest wait for an election. */
  private static final long TARGET_NANOS = Duration.ofMillis(400).toNanos();

  private volatile int bytes = LEAST_BYTES;

  int bytes() {
    return bytes;
  }

  /**
   * Takes the time of an append. A small one says little about the link.
   *
   * @param nanos without the time that this replica spent applying entries
   */
  void replicated(int size, long nanos) {
    if (size >= LEAST_BYTES / 2) {
      bytes = Math.clamp(size * TARGET_NANOS / Math.max(1, nanos), LEAST_BYTES, MOST_BYTES);
    }
  }

  void failed() {
    bytes = LEAST_BYTES;
  }
}
