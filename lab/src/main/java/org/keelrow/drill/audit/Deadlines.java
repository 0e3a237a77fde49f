package org.keelrow.drill.audit;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.crypto.Hash;

/** Counts the leases that were neither renewed nor closed before a deadline. */
final class Deadlines {
  private final long height;
  private final Set<Hash> renewedLate;
  private final Consumer<Finding> found;
  private long inTime;
  private long missed;

  /**
   * @param height the leases' documents are no older than this
   */
  Deadlines(long height, Set<Hash> renewedLate, Consumer<Finding> found) {
    this.height = height;
    this.renewedLate = renewedLate;
    this.found = found;
  }

  void count(Hash lease, long deadline, @Nullable Ending ending) {
    if (renewedLate.contains(lease) || (ending == null ? height : ending.at()) > deadline) {
      missed++;
      found.accept(
          Finding.of(
              Finding.Kind.MISSED_DEADLINE,
              lease,
              "%s",
              renewedLate.contains(lease)
                  ? "renewed late"
                  : "due at " + deadline + ", and ended " + ending));
    } else if (ending != null && ending.isHandOff() && height >= deadline) {
      inTime++;
    }
  }

  void report(ObjectNode deadlines) {
    deadlines.put("due", inTime + missed).put("handed_off_in_time", inTime).put("missed", missed);
  }
}
