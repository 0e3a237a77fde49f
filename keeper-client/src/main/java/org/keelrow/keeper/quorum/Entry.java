package org.keelrow.keeper.quorum;

/**
 * One group commit. Each epoch starts with an entry of no records, which adopts the log before it.
 */
@SuppressWarnings("ArrayRecordComponent") // Too large to copy, and never changed.
public record Entry(Position previous, long epoch, byte[] writes) {
  /** The entry, its position, its array's header and its place in a list. */
  private static final int OVERHEAD_BYTES = 96;

  /** About how much heap it takes, so that empty entries are bounded too. */
  public long heapBytes() {
    return (long) writes.length + OVERHEAD_BYTES;
  }

  public long seq() {
    return previous.seq() + 1;
  }

  public Position position() {
    return new Position(epoch, seq());
  }
}
