package org.keelrow.node;

import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.seal.LogKey;

/**
 * Names a recovery in the revision of a listing, which the ledger lets rise by any amount. From the
 * top it has the recovery's number, random bits that tell two with one number apart, and a tag
 * under the log's key. The lowest bits are left to count changes of the listing.
 */
record RecoveryMark(long revision) {
  static final RecoveryMark NONE = new RecoveryMark(0);

  private static final int COUNTER_BITS = 20;
  private static final int TAG_BITS = 20;
  private static final int RANDOM_BITS = 8;

  /** The mark that a listing bears, unless it has none, or that of another log. */
  static RecoveryMark in(long revision, LogKey key) {
    RecoveryMark claimed = new RecoveryMark((revision >> COUNTER_BITS) << COUNTER_BITS);
    return claimed.number() > 0
            && claimed.equals(tagged(revision >> (COUNTER_BITS + TAG_BITS), key))
        ? claimed
        : NONE;
  }

  /** That of a new recovery, of records that have this mark. */
  RecoveryMark next(RecoveryMark onLedger, int random, LogKey key) {
    long number = Math.max(onLedger.number() + 1, number());
    return tagged((number << RANDOM_BITS) | lowest(RANDOM_BITS, random), key);
  }

  /** Whether records with this mark lack the recovery that the ledger names. */
  boolean isSupersededBy(RecoveryMark onLedger) {
    return !equals(onLedger) && onLedger.number() >= number();
  }

  RecoveryMark orLater(RecoveryMark other) {
    return other.revision > revision ? other : this;
  }

  private long number() {
    return revision >> (COUNTER_BITS + TAG_BITS + RANDOM_BITS);
  }

  /** Every backup has the log's first key. */
  private static RecoveryMark tagged(long name, LogKey key) {
    int tag = key.at(Position.FIRST_SEALED_EPOCH).cipher().tagOf(name);
    return new RecoveryMark(((name << TAG_BITS) | lowest(TAG_BITS, tag)) << COUNTER_BITS);
  }

  private static long lowest(int bits, int of) {
    return of & ((1L << bits) - 1);
  }
}
