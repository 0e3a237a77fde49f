package org.keelrow.protocol.codec;

/** Reads what {@link BitOut} wrote. */
public final class BitIn {
  private final In in;
  private long pending;
  private int left;

  public BitIn(In in) {
    this.in = in;
  }

  public long read(int width) {
    long value = 0;
    for (int done = 0; done < width; ) {
      if (left == 0) {
        pending = in.u8();
        left = Byte.SIZE;
      }
      int taken = Math.min(width - done, left);
      value |= (pending & ((1L << taken) - 1)) << done;
      pending >>>= taken;
      done += taken;
      left -= taken;
    }
    return value;
  }

  public void end() {
    Malformed.unless(pending == 0, "bits left over");
  }
}
