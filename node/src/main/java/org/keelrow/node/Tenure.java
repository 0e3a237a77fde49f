package org.keelrow.node;

import org.keelrow.keeper.client.FollowedLog;
import org.keelrow.keeper.quorum.Backoff;

/**
 * One turn of a process as a node: it stands by, serves, and is replaced. A node with a standby
 * then begins its next turn in the same process, whose code is compiled already.
 */
record Tenure(Backoff backoff, boolean isFirst) {
  static Tenure first() {
    return new Tenure(new Backoff(), true);
  }

  /**
   * @param planned whether this turn ended in a switchover
   */
  Tenure next(boolean planned) {
    if (!planned) {
      backoff.onTakeover(FollowedLog.steadyMillis());
    }
    return new Tenure(backoff, false);
  }
}
