package org.keelrow.protocol.party.lease;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.seam.Removals.Removal;

/**
 * The leases that wait for their proxies' removal after a fast hand-off. Between its steps each is
 * kept as its stored bytes and the few numbers that those lack. A decoded lease is dozens of
 * objects, and copying a block's worth of them paused a node for hundreds of milliseconds.
 */
final class ShelvedLeases {
  private static final long NEVER = Long.MAX_VALUE;

  /** A party that has repaid nothing for this many blocks is no longer working through an exit. */
  private static final int QUIET_BLOCKS = 2;

  private static final class Entry {
    final byte[] stored;
    final Removal pot;
    final Exposure counted;
    final boolean deferred;
    final boolean contractKnowsOfPot;
    final @Nullable String handOffNote;
    long wake;

    Entry(byte[] stored, Removal pot, LeaseState lease) {
      this.stored = stored;
      this.pot = pot;
      counted = lease.inFlight.counted;
      deferred = lease.isDeferred();
      handOffNote = lease.inFlight.handOffNote;
      contractKnowsOfPot = lease.inFlight.contractKnowsOfPot;
      wake = lease.heldWake();
    }
  }

  private Map<Hash, Entry> entries = new HashMap<>();
  private long lastRemovalAt = Long.MIN_VALUE;

  int size() {
    return entries.size();
  }

  boolean has(Hash address) {
    return entries.containsKey(address);
  }

  /** Takes a lease that has nothing to write, if these few numbers can bring it back as it is. */
  boolean shelve(LeaseState lease) {
    byte[] stored = lease.inFlight.stored;
    Removal pot = lease.inFlight.repaying ? Repayments.noteOf(lease, 0, true) : null;
    if (stored == null || pot == null) {
      return false;
    }
    entries.put(lease.address, new Entry(stored, pot, lease));
    return true;
  }

  /** Gives a lease back, if it is here. */
  @Nullable LeaseState take(LeaseContext c, Hash address) {
    Entry entry = entries.isEmpty() ? null : entries.remove(address);
    if (entry == null) {
      return null;
    }
    if (entries.isEmpty()) {
      entries = new HashMap<>();
    }
    LeaseState lease = c.decode(address, entry.stored);
    if (entry.deferred) {
      lease.potSavedByChannel(Repayments.statusAfter(lease, entry.pot), entry.pot.since());
      c.leases.defer(lease);
    }
    lease.inFlight.counted = entry.counted;
    lease.inFlight.handOffNote = entry.handOffNote;
    lease.inFlight.contractKnowsOfPot = entry.contractKnowsOfPot;
    lease.inFlight.repaying = true;
    lease.holdWake(entry.wake);
    return lease;
  }

  void onRemoval(long height) {
    lastRemovalAt = height;
  }

  /**
   * How long a lease waits for its removal at least, before it is written and proposed from both
   * sides. In the thick of an exit its neighbour is most likely only behind, and that work would
   * put both further behind, so the wait then lasts a third of a window.
   */
  long leastWait(LeaseContext c) {
    boolean busy = c.isRush() || lastRemovalAt >= c.height() - QUIET_BLOCKS;
    return busy ? c.margins.window() / 3 : 0;
  }

  /** Puts those whose wait has run out on the agenda. */
  void atBlock(LeaseContext c) {
    long wait = leastWait(c);
    entries.forEach(
        (address, entry) -> {
          if (c.height() >= Math.max(entry.wake, entry.pot.since() + wait)) {
            entry.wake = NEVER;
            c.agenda.add(c.height(), address);
          }
        });
  }
}
