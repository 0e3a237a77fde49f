package org.keelrow.ledger.client;

import org.keelrow.protocol.chain.Block;

/** Hears of the ledger, on one thread of its own. It may block; the stream then waits. */
@FunctionalInterface
public interface Follower {
  /**
   * A snapshot comes first, and again after an absence too long to replay or when accounts were
   * added. Its height is at least the last one's. Any other block is the very next, even if nothing
   * in it concerns this follower.
   */
  void onBlock(Block block);

  /**
   * At {@code asOfNanos}, by {@link System#nanoTime}, no block existed beyond those delivered so
   * far. Comes several times in each third of a window while a quorum can be reached.
   */
  default void onCurrent(long asOfNanos) {}
}
