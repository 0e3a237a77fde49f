package org.keelrow.protocol.codec;

/** Writes numbers of any width with nothing between them, the lowest bit first. */
public final class BitOut {
  private final Out out;
  private int pending;
  private int used;

  public BitOut(Out out) {
    this.out = out;
  }

  /** The value must fit the width. */
  public void write(long value, int width) {
    for (int done = 0; done < width; ) {
      int taken = Math.min(width - done, Byte.SIZE - used);
      pending |= (int) (value >>> done) << used;
      done += taken;
      used += taken;
      if (used == Byte.SIZE) {
        end();
      }
    }
  }

  /** Fills the last byte with zeros. */
  public void end() {
    if (used > 0) {
      out.u8(pending & 0xFF);
    }
    pending = 0;
    used = 0;
  }
}
