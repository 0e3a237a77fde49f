package org.keelrow.protocol.party.core;

import org.keelrow.protocol.crypto.Hash;

/** A record of a party's state, and where it stands between memory and the keepers. */
public abstract class Stored {
  /** Changed since it was last written. */
  public boolean dirty;

  /** Changed only in ways that a restart would repeat. It stays in memory until it is written. */
  public boolean deferred;

  public boolean deleted;

  /** On its table's list for the next flush. */
  boolean listed;

  /** The batch that last wrote it. */
  long writtenIn;

  /** The batch that saves its newest complete version, which cannot count before that is saved. */
  public long completedIn;

  /** The earliest height for which it is on the agenda. */
  public long scheduled;

  /** While it is being advanced, the earliest height at which it has something to do. */
  public long wake = Long.MAX_VALUE;

  /** A wake height that is not on the agenda yet, and for which it stays in memory. */
  public long heldWake = Long.MAX_VALUE;

  public abstract byte[] key(int account);

  public abstract byte[] encode();

  /** Whether it holds something that is not written, so that it must stay in memory. */
  public boolean isPinned() {
    return false;
  }

  boolean holdsAWake() {
    return heldWake < Long.MAX_VALUE;
  }

  /** Adds it for that height, unless it is there for an earlier one. */
  public void putOn(Agenda agenda, Hash address, long at, long now) {
    heldWake = Long.MAX_VALUE;
    if (at < Long.MAX_VALUE && (scheduled <= now || at < scheduled)) {
      scheduled = at;
      agenda.add(at, address);
    }
  }

  /** The height at which to visit it after a restart. */
  public long firstVisit() {
    return holdsAWake() ? 0 : scheduled;
  }

  public void wakeBy(long height) {
    wake = Math.min(wake, height);
  }
}
