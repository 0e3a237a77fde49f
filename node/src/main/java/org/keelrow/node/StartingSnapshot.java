package org.keelrow.node;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;

/**
 * Gathers the snapshot with which a node starts, without the finished disputes that its parties
 * have no record of. Anybody can add those to the ledger, and they are there at every start.
 */
final class StartingSnapshot {
  private final Store store;
  private final Directory directory;
  private final IntPredicate followed;
  private List<Status> kept = new ArrayList<>();
  private long height;

  /**
   * @param store must have all of the parties' records, so none of them may have acted yet
   */
  StartingSnapshot(Store store, Directory directory, IntPredicate followed) {
    this.store = store;
    this.directory = directory;
    this.followed = followed;
  }

  /** Takes a part. Parts of another height were of a block that never came whole. */
  void add(long at, List<Status> statuses) {
    if (at != height) {
      height = at;
      kept.clear();
    }
    for (Status status : statuses) {
      if (status instanceof Status.Contract contract) {
        directory.noteClaim(contract);
      }
      if (!isOver(status) || status.accounts().stream().anyMatch(id -> hasRecord(id, status))) {
        kept.add(status);
      }
    }
  }

  /** Whether it holds statuses of a block whose last part has not come. */
  boolean isMidBlock() {
    return !kept.isEmpty();
  }

  /** The whole block, given its last part. */
  Block endingWith(Block last) {
    add(last.height(), last.statuses());
    Block whole = new Block(last.height(), last.snapshot(), last.byLane(), kept);
    kept = new ArrayList<>();
    return whole;
  }

  private static boolean isOver(Status status) {
    return (status instanceof Status.Lease lease
            && lease.window() == null
            && lease.unjudged() == null)
        || (status instanceof Status.Contract contract && contract.window() == null);
  }

  private boolean hasRecord(int account, Status status) {
    byte[] key = Records.keyOf(account, status);
    return key != null && followed.test(account) && store.get(key) != null;
  }
}
