package org.keelrow.protocol.party.lease;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.party.Context;

/**
 * Keeps a handed-off lease in memory from its status until its proxies are removed, so that it is
 * read once and written with the removal.
 *
 * <p>The status needs no save of its own. It is put off only if nothing can overturn the hand-off
 * (rule 4), so the snapshot after a restart shows the same pot, and that is taken in before the
 * lease is used. Its event is noted in the batch that writes the lease, and so exactly once.
 */
public final class Repayments {
  /** A lease takes over a kilobyte of heap, and a neighbour may be slow to remove it. */
  private static final int MOST_IN_MEMORY = 32_768;

  private Repayments() {}

  /**
   * Orders a block's lease statuses by the neighbour on the left. This party proposes the removals
   * on that side, and one version can then carry all that the block brought for a channel.
   */
  public static List<Status.Lease> byChannel(List<Status> statuses, int account) {
    if (statuses.isEmpty()) {
      return List.of();
    }
    List<Status.Lease> leases = new ArrayList<>();
    for (Status status : statuses) {
      if (status instanceof Status.Lease lease) {
        leases.add(lease);
      }
    }
    leases.sort(
        Comparator.comparingInt(
            status -> status.accounts().get(Math.max(0, status.accounts().indexOf(account) - 1))));
    return leases;
  }

  public static void takeStatus(Context c, LeaseState lease, Status.Lease status) {
    boolean atRest = !lease.dirty && lease.pot() == null;
    long heldRank = lease.heldRank();
    if (lease.deferred) {
      c.leases.changed(lease);
      noteHandOff(c, lease);
    }
    LeaseClaims.onStatus(c, lease, status);
    if (atRest
        && lease.dirty
        && lease.heldRank() == heldRank
        && c.leases.inMemory().size() <= MOST_IN_MEMORY
        && awaitsRemoval(c, lease)) {
      lease.repaying = true;
      c.leases.defer(lease);
    } else {
      noteHandOff(c, lease);
    }
  }

  /** Once a wait has run out, the lease is saved as it is and may leave memory. */
  static void advance(Context c, LeaseState lease, boolean repeat) {
    lease.repaying &= !repeat;
    if (lease.deferred && repeat) {
      c.leases.changed(lease);
    } else if (lease.deferred && !lease.dirty) {
      lease.wakeBy(c.margins.retry(lease.since, c.height));
    }
  }

  /** Only for a lease that this batch writes. */
  public static void noteHandOff(Context c, LeaseState lease) {
    Status.Pot pot = lease.pot();
    if (lease.handOffNote != null && pot != null) {
      c.journal.note(Event.Kind.HANDED_OFF, lease.address, pot.hop(), lease.handOffNote);
      lease.handOffNote = null;
    }
  }

  private static boolean awaitsRemoval(Context c, LeaseState lease) {
    if (lease.verdict() != null || !(Grounds.toRemove(c, lease) instanceof Verdict.HandedOff)) {
      return false;
    }
    for (int hop : lease.hops()) {
      if (lease.proxy(hop) != null && c.channelOf(lease, hop).isUsable()) {
        return true;
      }
    }
    return false;
  }
}
