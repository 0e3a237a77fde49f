package org.keelrow.protocol.chain;

import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * The ledger's limits, fixed at genesis.
 *
 * @param window blocks in a dispute window
 * @param lease the most blocks for which a hub locks at a time
 * @param itemsPerTx the most hand-offs, answers or payouts in a transaction, if they fit
 * @param fee cents for a signed transaction
 * @param bond cents that each claim or hand-off puts at stake until its window ends
 */
public record Params(
    int blockMs, int blockCap, int window, int lease, int itemsPerTx, long fee, long bond)
    implements Writable {
  public static final int MAX_TX_BYTES = 16 * 1024;

  /** The value of {@code itemsPerTx} that leaves only the size limit. */
  public static final int AS_MANY_AS_FIT = MAX_TX_BYTES;

  /** In a rush, a hand-off's window may end up to this many windows after it opens. */
  public static final int LONGEST_WINDOWS = 2;

  public static final Params DEFAULT = new Params(2000, 300, 30, 86_400, AS_MANY_AS_FIT, 1, 500);

  public Params {
    Malformed.unless(blockMs >= 10 && blockMs <= 600_000, "a block takes 10 ms to 10 minutes");
    Malformed.unless(blockCap >= 1 && itemsPerTx >= 1, "a block must have room for something");
    Malformed.unless(window >= 6, "a window is at least 6 blocks");
    Malformed.unless(lease >= 4L * window, "a lease is at least 4 windows");
    Malformed.unless(fee >= 0 && bond >= 0, "a fee or bond is negative");
  }

  public static Params read(In in) {
    return new Params(in.id(), in.id(), in.id(), in.id(), in.id(), in.cents(), in.cents());
  }

  /** A party does nothing on a view of the ledger that may be this old. */
  public long staleAfterMs() {
    return (long) blockMs * window / 3;
  }

  /**
   * The last height at which any party joins a lease, about half way to its arm-by. Whoever is on
   * its path then hears of all that the ledger does with it later.
   */
  public long lastJoin(long armBy) {
    return armBy - window + Math.max(4, window / 2);
  }

  /** For how many blocks a party's history stays in its records at least. */
  public long retention() {
    return 45L * lease;
  }

  /** For how many blocks a redemption, or a signature on an issuer's order, waits. */
  public long issuerPatience() {
    return 3L * lease;
  }

  /** The work on a large block is spread over this long, which leaves time to act on the next. */
  public long spreadMs() {
    return blockMs * 3L / 4;
  }

  @Override
  public void write(Out out) {
    out.count(blockMs).count(blockCap).count(window).count(lease).count(itemsPerTx);
    out.count(fee).count(bond);
  }
}
