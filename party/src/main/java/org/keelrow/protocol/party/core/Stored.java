package org.keelrow.protocol.party.core;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.store.Write;

/**
 * A record of a party's state, and where it stands between memory and the keepers. Its fields are
 * private, and each method that sets one calls {@link #save} or {@link #changed}, so no caller can
 * forget to. Only {@code transient} fields are exempt. A test holds every record to this.
 */
public abstract class Stored {
  /** A group of a record's fields, with the methods that change them. */
  public abstract static class Part {
    private @Nullable Stored whole;

    protected final void save() {
      if (whole != null) {
        whole.save();
      }
    }

    protected final void changed() {
      if (whole != null) {
        whole.changed();
      }
    }

    protected final void saveWithTheNextChange() {}
  }

  /** Null while it is only being read, or has not been admitted. */
  @Nullable Table<?, ?> table;

  /** Changed since it was last written. */
  boolean dirty;

  /** Changed only in ways that a restart would repeat. It stays in memory until it is written. */
  boolean deferred;

  boolean deleted;

  /** On its table's list for the next flush. */
  boolean listed;

  /** On its table's list of those to advance. */
  boolean ready;

  /** The batch that last wrote it. */
  long writtenIn;

  /** The batch that saves its newest complete version, which cannot count before that is saved. */
  long completedIn;

  /** Whether some rule has found a version of it unsaved, and so may wait for that save. */
  boolean isAwaited;

  /** The earliest height for which it is on the agenda. */
  long scheduled;

  /** While it is being advanced, the earliest height at which it has something to do. */
  private long wake = Long.MAX_VALUE;

  /** A wake height that is not on the agenda yet, and for which it stays in memory. */
  long heldWake = Long.MAX_VALUE;

  private @Nullable String broken;

  public abstract byte[] key(int account);

  public abstract byte[] encode();

  /** Whether it holds something that is not written, so that it must stay in memory. */
  public boolean isPinned() {
    return false;
  }

  /**
   * Throws if it must not be saved, which ends the node. So it checks only what holds whatever
   * others send.
   */
  protected void checkInvariants() {}

  /** Calls {@link #expect} for each of its other invariants. */
  protected void checkExpectations() {}

  /** The first expectation that it fails, if any. */
  final @Nullable String brokenInvariant() {
    broken = null;
    checkExpectations();
    return broken;
  }

  /** What saves it, or deletes it. */
  protected List<Write> takeWrites(int account) {
    return List.of(new Write(key(account), deleted ? null : encode(), isPassing()));
  }

  // Only a record that is Defended has use for the next five.

  /** Whether it is in the middle of a round, whose next step will write it again. */
  boolean isPassing() {
    return false;
  }

  /** Whether it needs another write before its newest complete version can count. */
  boolean awaitsShowing() {
    return false;
  }

  /** Its last chance to change, if this batch has used it. */
  void beforeFlush(long batch) {}

  /** The highest version that may count once it is saved as it is now. */
  long rankOnceSaved() {
    return 0;
  }

  /** A write for which that was the rank is saved. */
  void onSaved(long rank) {}

  /** Whether it has changed since it was last written. */
  public final boolean isDirty() {
    return dirty;
  }

  /** Whether a write of it is on its way to the keepers. */
  public final boolean isBeingSaved() {
    return writtenIn > 0;
  }

  public final boolean isDeferred() {
    return deferred;
  }

  public final boolean holdsAWakeBy(long height) {
    return heldWake <= height;
  }

  /** The height that it keeps to itself, or the greatest number if there is none. */
  public final long heldWake() {
    return heldWake;
  }

  /** For a record that has been out of its table while it held this height. */
  public final void holdWake(long height) {
    heldWake = height;
  }

  public final boolean isDeleted() {
    return deleted;
  }

  public final void wakeBy(long height) {
    wake = Math.min(wake, height);
  }

  /** Has it advanced before this flush ends. */
  public final void markReady() {
    if (table != null) {
      table.markOwnReady(this);
    }
  }

  /** The height at which to visit it after a restart. */
  public final long firstVisit() {
    return holdsAWake() ? 0 : scheduled;
  }

  /**
   * Puts it on the agenda for its wake height. Most rounds end within their block, and a needless
   * visit costs a read. So a record that has just moved keeps a near height to itself, in memory,
   * until it comes to rest or the next block comes.
   */
  public final void schedule(MachineContext c, Agenda agenda, Hash address, boolean justMoved) {
    long at = Math.max(wake, c.height() + 1);
    wake = Long.MAX_VALUE;
    if (justMoved && at <= c.height() + c.params.window() + 1) {
      heldWake = Math.min(heldWake, at);
    } else {
      putOn(agenda, address, justMoved ? at : Math.min(at, heldWake), c.height());
    }
  }

  /** Puts it on the agenda for the height that it had kept to itself. */
  public final void scheduleHeld(Agenda agenda, Hash address, long now) {
    putOn(agenda, address, heldWake, now);
  }

  /** Adds its write to a batch, if it has changed. */
  public final void flush(int account, List<Write> writes) {
    if (dirty) {
      checkInvariants();
      writes.addAll(takeWrites(account));
      dirty = false;
      deferred = false;
    }
  }

  /** For a record that has just been read. */
  public final void restoreFirstVisit(long height) {
    scheduled = height;
  }

  /** Adds it for that height, unless it is there for an earlier one. */
  private void putOn(Agenda agenda, Hash address, long at, long now) {
    heldWake = Long.MAX_VALUE;
    if (at < Long.MAX_VALUE && (scheduled <= now || at < scheduled)) {
      scheduled = at;
      agenda.add(at, address);
    }
  }

  protected final <P extends Part> P own(P part) {
    ((Part) part).whole = this;
    return part;
  }

  /** Has it written in this batch. */
  protected final void save() {
    if (table == null) {
      dirty = true;
    } else {
      table.saveOwn(this);
    }
  }

  /** Has it written in this batch, and first advanced, since there may be something new to do. */
  protected final void changed() {
    save();
    markReady();
  }

  /** For a change that a restart would make again, which can wait for the record's next write. */
  protected final void saveWithTheNextChange() {}

  /** It holds a new complete version, which this batch saves. */
  protected final void completed() {
    completedIn = requireNonNull(table).batches.current();
    changed();
  }

  protected final void require(boolean holds, String invariant) {
    if (!holds) {
      throw new IllegalStateException(this + " breaks an invariant: " + invariant);
    }
  }

  /** A record that fails this is still saved, but becomes one of the {@link Breaches}. */
  protected final void expect(boolean holds, String invariant) {
    if (!holds && broken == null) {
      broken = invariant;
    }
  }

  final boolean holdsAWake() {
    return heldWake < Long.MAX_VALUE;
  }
}
