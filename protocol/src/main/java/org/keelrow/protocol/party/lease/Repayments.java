package org.keelrow.protocol.party.lease;

import java.util.function.IntFunction;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.party.Context;
import org.keelrow.protocol.party.channel.ChannelState;
import org.keelrow.protocol.party.channel.UnwrittenRemovals;
import org.keelrow.protocol.party.channel.UnwrittenRemovals.Removal;

/**
 * Keeps a handed-off lease in memory from its status until its proxies are removed, so that it is
 * read once. After a fast hand-off it is not written at all, since its channel's record notes the
 * removal and the pot ({@link UnwrittenRemovals}). After a complete one it is written once.
 *
 * <p>The status needs no save of its own. It is put off only if nothing can overturn the hand-off
 * (rule 4), so the snapshot after a restart shows the same pot, and that is taken in before the
 * lease is used. Its event is noted in the batch that saves the status, and so exactly once.
 */
public final class Repayments {
  /** A lease takes over a kilobyte of heap, and a neighbour may be slow to remove it. */
  private static final int MOST_IN_MEMORY = 32_768;

  private Repayments() {}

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

  /** Saves that the channel's held version has removed the lease's proxy from a slot. */
  public static void saveRemoval(Context c, LeaseState lease, ChannelState channel, int slot) {
    Status.Pot pot = lease.pot();
    Status.Unjudged unjudged = lease.unjudged();
    if (!lease.dirty && lease.closed == null && pot != null && unjudged != null) {
      boolean sentByLeft = unjudged.sender() == lease.partyAt(pot.hop());
      long version = channel.versions.held().number();
      Removal removal = new Removal(version, pot.hop(), sentByLeft, pot.height(), lease.since);
      if (lease.since >= pot.height()
          && statusAfter(lease, removal).equals(lease.status)
          && channel.unwritten.add(slot, removal)) {
        lease.setUnwrittenSlot(lease.hopIn(channel.id()), slot);
        lease.deferred = false;
        c.tally.update(lease, c.params);
        c.stirredLeases.add(lease.address);
        return;
      }
    }
    c.changed(lease);
  }

  /**
   * Adds to a lease that has just been read what its channels' records say of it.
   *
   * @param removals of the channel with an id
   */
  public static void onLoad(
      LeaseState lease, IntFunction<UnwrittenRemovals> removals, Params params) {
    for (int hop : lease.hops()) {
      LeaseState.Placed placed = lease.placed(hop);
      if (placed == null) {
        continue;
      }
      Removal removal =
          removals.apply(lease.terms.channels().get(hop)).of(placed.slot(), placed.addedIn());
      if (removal == null) {
        continue;
      }
      if (lease.pot() == null) {
        lease.status = statusAfter(lease, removal);
        lease.since = removal.since();
        LeaseClaims.notePot(lease, removal.potHop());
      }
      lease.place(hop, null);
      lease.setUnwrittenSlot(hop, placed.slot());
      lease.tallied = lease.entry(params);
    }
  }

  /** This batch writes the lease, after its channels. */
  public static void onWrite(Context c, LeaseState lease) {
    noteHandOff(c, lease);
    for (int hop : lease.hops()) {
      int slot = lease.unwrittenSlot(hop);
      if (slot != LeaseState.NO_SLOT) {
        lease.setUnwrittenSlot(hop, LeaseState.NO_SLOT);
        ChannelState channel = c.channelOf(lease, hop);
        channel.unwritten.drop(slot);
        if (channel.unwritten.isEmpty()) {
          c.changed(channel);
        }
      }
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

  /** Only for a lease whose status this batch saves. */
  public static void noteHandOff(Context c, LeaseState lease) {
    Status.Pot pot = lease.pot();
    if (lease.handOffNote != null && pot != null) {
      c.journal.note(Event.Kind.HANDED_OFF, lease.address, pot.hop(), lease.handOffNote);
      lease.handOffNote = null;
    }
  }

  /** The status of a lease that the ledger knows only by its fast hand-off. */
  private static Status.Lease statusAfter(LeaseState lease, Removal removal) {
    int hop = removal.potHop();
    int sender = lease.partyAt(removal.sentByLeft() ? hop : hop + 1);
    return new Status.Lease(
        lease.address,
        lease.terms.parties(),
        null,
        null,
        new Status.Pot(hop, removal.potHeight()),
        null,
        null,
        0,
        new Status.Unjudged(sender, lease.terms.channels().get(hop), lease.terms.total()),
        false);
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
