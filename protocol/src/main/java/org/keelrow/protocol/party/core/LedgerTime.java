package org.keelrow.protocol.party.core;

/** A party's only clock: the height of the last block that it was given. */
public final class LedgerTime {
  private long height;
  private long startedAt;
  private boolean started;

  /** The last height at which its agenda was far behind, as after a pause or in an overload. */
  private long lateAt;

  /** Says whether this is the first block since the party started. */
  public boolean onBlock(long block) {
    boolean first = !started;
    height = block;
    startedAt = first ? block : startedAt;
    started = true;
    return first;
  }

  public void fellBehind() {
    lateAt = height;
  }

  long height() {
    return height;
  }

  long startedAt() {
    return startedAt;
  }

  /** Since when the party has run without being held up. */
  long upToDateSince() {
    return Math.max(startedAt, lateAt);
  }
}
