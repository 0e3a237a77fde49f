package org.keelrow.rules;

import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.rules.Refusal;

/**
 * How long a {@code forward.2} waits for its publisher.
 *
 * @param correction the blocks for which a value must stand unrevised before it counts
 * @param longStop the height at which it matures even if dates are missing
 */
public record Waits(long correction, long longStop) implements Writable {
  static final long MOST = 1L << 62;

  public Waits {
    Refusal.INVALID.unless(
        correction >= 2 && correction <= Integer.MAX_VALUE,
        "the time to correct a value is from 2 blocks to 2^31");
    Refusal.INVALID.unless(longStop > 0 && longStop <= MOST, "the long-stop is not a height");
  }

  /** With leases of 48 hours, these are four hours and six days after the cut-off. */
  public static Waits usual(long cutOff, long leaseBlocks) {
    return new Waits(leaseBlocks / 12, Math.min(cutOff, MOST) + 3 * leaseBlocks);
  }

  static Waits read(In in) {
    return new Waits(in.count(), in.count());
  }

  @Override
  public void write(Out out) {
    out.count(correction).count(longStop);
  }
}
