package org.keelrow.keeper.quorum;

import org.keelrow.keeper.wire.Writes;

/**
 * One group commit. Each epoch starts with an entry of no records, which adopts the log before it.
 */
@SuppressWarnings("ArrayRecordComponent") // Too large to copy, and never changed.
public record Entry(Position previous, long epoch, byte[] writes) {
  /** The entry, its position, its array's header and its place in a list. */
  private static final int OVERHEAD_BYTES = 96;

  /** The most that a keeper's tables take for a write, beside its bytes. */
  private static final int BYTES_A_WRITE = 48;

  /** About how much heap it takes at a keeper, so that small entries and writes are bounded too. */
  public long heapBytes() {
    return OVERHEAD_BYTES + writes.length + (long) BYTES_A_WRITE * Writes.count(writes);
  }

  public long seq() {
    return previous.seq() + 1;
  }

  public Position position() {
    return new Position(epoch, seq());
  }
}
