package org.keelrow.protocol.party.core;

/** A party's only clock: the height of the last block that it was given. */
public final class LedgerTime {
  private long height;
  private long startedAt;
  private boolean started;

  /** The last height at which its agenda was far behind, as after a pause or in an overload. */
  private long lateAt;

  /** When the latest such spell began. */
  private long lateSince;

  /** The last height at which its mail had long been waiting for a save. */
  private long unsavedAt;

  /** The last height at which it had old mail, or had been far behind for over a block. */
  private long busyAt = Long.MIN_VALUE;

  /** For how many blocks answers had waited, unread, in its own node when this block came. */
  private long mailWaited;

  /** Says whether this is the first block since the party started. */
  public boolean onBlock(long block) {
    boolean first = !started;
    height = block;
    startedAt = first ? block : startedAt;
    started = true;
    return first;
  }

  /** Its agenda is far behind. That is a new spell if it has not been for so many blocks. */
  public void fellBehind(long calm) {
    lateSince = height > lateAt + calm ? height : lateSince;
    lateAt = height;
    busyAt = lateAt > lateSince ? height : busyAt;
  }

  /** Its mail has long been waiting for a save, so nobody can have answered it. */
  public void cannotSave() {
    unsavedAt = height;
  }

  /** Answers have long been waiting in its own node, so a neighbour that seems late may not be. */
  public void hasOldMail() {
    busyAt = height;
  }

  public void onMailWaiting(long blocks) {
    mailWaited = blocks;
  }

  public long mailWaited() {
    return mailWaited;
  }

  long busyAt() {
    return busyAt;
  }

  /** For how long its present spell of being behind has lasted. */
  public long blocksBehind() {
    return lateAt - lateSince;
  }

  long height() {
    return height;
  }

  long startedAt() {
    return startedAt;
  }

  /**
   * When it last started, or came back from a pause or could save again. An overload counts once.
   */
  long resumedAt() {
    return Math.max(Math.max(startedAt, unsavedAt), lateSince);
  }
}
