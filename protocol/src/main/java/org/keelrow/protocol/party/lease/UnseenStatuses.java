package org.keelrow.protocol.party.lease;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;

/**
 * The statuses that leases have not taken in yet, by the neighbour on the left. This party proposes
 * the removals on that side, so one version carries all that waits for a channel. A party that is
 * several blocks behind therefore needs fewer versions, which helps it to catch up.
 */
final class UnseenStatuses {
  private final int account;
  private Map<Hash, Status.Lease> byAddress = new HashMap<>();

  /**
   * Neighbours in the order in which they came to wait. Some of their leases may have been seen.
   */
  private final SequencedMap<Integer, Queue<Hash>> byNeighbour = new LinkedHashMap<>();

  /** What is left of the neighbour whose turn it is. Nothing joins it, so every turn ends. */
  private Queue<Hash> inTurn = new ArrayDeque<>(0);

  UnseenStatuses(int account) {
    this.account = account;
  }

  /** It replaces any earlier status of its lease. */
  void add(Status.Lease status) {
    if (byAddress.put(status.address(), status) == null) {
      int position = status.accounts().indexOf(account);
      int neighbour = status.accounts().get(position > 0 ? position - 1 : 1);
      byNeighbour.computeIfAbsent(neighbour, _ -> new ArrayDeque<>(2)).add(status.address());
    }
  }

  int size() {
    return byAddress.size();
  }

  boolean has(Hash lease) {
    return !byAddress.isEmpty() && byAddress.containsKey(lease);
  }

  boolean isEmpty() {
    return byAddress.isEmpty();
  }

  /** Whether some of a neighbour's leases have been taken, and not yet all. */
  boolean isMidTurn() {
    return !inTurn.isEmpty();
  }

  /** The lease whose status is to be taken next, unless it has been already. There must be one. */
  Hash next() {
    if (inTurn.isEmpty()) {
      inTurn = byNeighbour.pollFirstEntry().getValue();
    }
    return inTurn.remove();
  }

  Status.@Nullable Lease take(Hash lease) {
    Status.Lease status = byAddress.isEmpty() ? null : byAddress.remove(lease);
    if (status != null && byAddress.isEmpty()) {
      byAddress = new HashMap<>();
      byNeighbour.clear();
      inTurn = new ArrayDeque<>(0);
    }
    return status;
  }
}
