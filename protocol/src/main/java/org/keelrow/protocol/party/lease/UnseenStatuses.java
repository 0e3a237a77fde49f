package org.keelrow.protocol.party.lease;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.seam.LeaseToChannel.ProxyWanted;

/**
 * The statuses that leases have not taken in yet, by the neighbour to which this party proposes the
 * removal, so that one version carries all that waits for a channel. A party that is several blocks
 * behind therefore needs fewer versions, which helps it to catch up.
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

  /**
   * By neighbour, the removals of leases that were seen out of their turn. Each would otherwise get
   * a version to itself.
   */
  private final Map<Integer, List<ProxyWanted>> held = new HashMap<>();

  private final Consumer<ProxyWanted> inItsTurn;

  UnseenStatuses(int account, Consumer<ProxyWanted> inItsTurn) {
    this.account = account;
    this.inItsTurn = inItsTurn;
  }

  /** It replaces any earlier status of its lease. */
  void add(Status.Lease status) {
    if (byAddress.put(status.address(), status) == null) {
      byNeighbour
          .computeIfAbsent(neighbourOf(status), _ -> new ArrayDeque<>(2))
          .add(status.address());
    }
  }

  /** The party's own account stands for none. */
  private int neighbourOf(Status.Lease status) {
    List<Integer> path = status.accounts();
    int position = path.indexOf(account);
    Status.Pot pot = status.pot();
    if (pot == null || status.unjudged() == null) {
      return path.get(position > 0 ? position - 1 : 1);
    }
    for (int hop = Math.max(0, position - 1); hop <= Math.min(position, path.size() - 2); hop++) {
      if (hop != pot.hop() && Repayments.proposerOn(path, hop) == position) {
        return path.get(hop == position ? hop + 1 : hop);
      }
    }
    return account;
  }

  /** Keeps a removal for its neighbour's turn, and says whether that has one to come. */
  boolean holdsForItsTurn(int neighbour, ProxyWanted removal) {
    return byNeighbour.containsKey(neighbour)
        && held.computeIfAbsent(neighbour, _ -> new ArrayList<>(2)).add(removal);
  }

  int size() {
    return byAddress.size() + held.size();
  }

  boolean has(Hash lease) {
    return !byAddress.isEmpty() && byAddress.containsKey(lease);
  }

  boolean isEmpty() {
    return byAddress.isEmpty() && held.isEmpty();
  }

  /** Whether some of a neighbour's leases have been taken, and not yet all. */
  boolean isMidTurn() {
    return !inTurn.isEmpty();
  }

  /** The lease whose status is to be taken next, unless it has been already. There must be one. */
  Hash next() {
    if (inTurn.isEmpty()) {
      Map.Entry<Integer, Queue<Hash>> next = byNeighbour.pollFirstEntry();
      inTurn = next.getValue();
      List<ProxyWanted> removals = held.remove(next.getKey());
      if (removals != null) {
        removals.forEach(inItsTurn);
      }
    }
    return inTurn.remove();
  }

  Status.@Nullable Lease take(Hash lease) {
    Status.Lease status = byAddress.isEmpty() ? null : byAddress.remove(lease);
    if (isEmpty() && (status != null || isMidTurn() || !byNeighbour.isEmpty())) {
      byAddress = new HashMap<>();
      byNeighbour.clear();
      inTurn = new ArrayDeque<>(0);
    }
    return status;
  }
}
