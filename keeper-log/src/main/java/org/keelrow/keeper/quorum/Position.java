package org.keelrow.keeper.quorum;

/**
 * Names an entry, and with it the whole log up to that entry: an epoch has one writer, who numbers
 * each entry once. Of two logs, the one whose last position is later holds all that the other has
 * saved.
 */
public record Position(long epoch, long seq) implements Comparable<Position> {
  /** The end of an empty log. */
  public static final Position START = new Position(0, 0);

  /** Epochs from here on have sealed records and signed entries. Release 0.4 stayed below it. */
  public static final long FIRST_SEALED_EPOCH = 1L << 61;

  /** Epochs from here on are under a log's second key, so its first can sign nothing later. */
  public static final long FIRST_REKEYED_EPOCH = 3L << 60;

  /** In a {@link Message.Fetch}, stands for whichever entry the keeper has with this number. */
  public static Position anyAt(long seq) {
    return new Position(0, seq);
  }

  /** The least position that is after this one. */
  public Position next() {
    return new Position(epoch, seq + 1);
  }

  public boolean isSealed() {
    return epoch >= FIRST_SEALED_EPOCH;
  }

  public boolean isRekeyed() {
    return epoch >= FIRST_REKEYED_EPOCH;
  }

  public boolean isAfter(Position other) {
    return compareTo(other) > 0;
  }

  @Override
  public int compareTo(Position other) {
    return epoch != other.epoch ? Long.compare(epoch, other.epoch) : Long.compare(seq, other.seq);
  }
}
