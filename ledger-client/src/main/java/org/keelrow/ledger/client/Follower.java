package org.keelrow.ledger.client;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.store.Alarm;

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
   * Offers statuses of a large block before its end has arrived, since a snapshot grows with the
   * ledger's history. They are true at that height. If the replica is lost the block may never
   * come, and the stream goes on from the last that did.
   *
   * @return whether it takes them now, so that the block will be without them
   */
  default boolean takeEarly(long height, List<Status> statuses) {
    return false;
  }

  /**
   * A follower of windows gets these in place of statuses, at least once before each block's end.
   * If the replica is lost that end may never come.
   */
  default void onAlarms(long height, List<Alarm> alarms) {}

  /**
   * At {@code asOfNanos}, by {@link ViewClock#now}, no block existed beyond those delivered so far.
   * Comes several times in each third of a window while a quorum can be reached.
   */
  default void onCurrent(long asOfNanos) {}

  /** Comes just before each block that is no snapshot. */
  default void onSighting(Sighting seen) {}

  /** The last bookmark that it was given in an earlier run, if it keeps them. */
  default @Nullable Bookmark earlierBookmark() {
    return null;
  }

  /**
   * Comes before the statuses that it covers. While the latest is {@linkplain Bookmark#denied
   * denied}, the follower gets no block and is not told that it is current.
   */
  default void onBookmark(Bookmark bookmark) {}
}
