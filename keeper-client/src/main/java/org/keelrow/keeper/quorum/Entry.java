package org.keelrow.keeper.quorum;

/**
 * One group commit. Each epoch starts with an entry of no records, which adopts the log before it.
 */
@SuppressWarnings("ArrayRecordComponent") // Too large to copy, and never changed.
public record Entry(Position previous, long epoch, byte[] writes) {
  public long seq() {
    return previous.seq() + 1;
  }

  public Position position() {
    return new Position(epoch, seq());
  }
}
