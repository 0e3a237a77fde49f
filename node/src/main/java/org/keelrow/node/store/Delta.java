package org.keelrow.node.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;

/**
 * A value, written as what it has beyond another. It is a list of steps, each some new bytes and
 * then the length and place of some old ones.
 */
final class Delta {
  /** The longest value or base. */
  static final int LONGEST = 4096;

  /** A shorter match saves less than its step takes. */
  private static final int SHORTEST_MATCH = 5;

  private static final int SLOT_BITS = 9;
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private Delta() {}

  static byte[] between(byte[] base, byte[] value) {
    short[] places = new short[1 << SLOT_BITS];
    for (int at = 0; at + Integer.BYTES <= base.length; at += 2) {
      places[slotOf(base, at)] = (short) at;
    }
    Out out = new Out();
    int done = 0;
    for (int at = 0; at + Integer.BYTES <= value.length && base.length >= Integer.BYTES; at++) {
      int from = places[slotOf(value, at)];
      if ((int) INT.get(base, from) != (int) INT.get(value, at)) {
        continue;
      }
      int start = at;
      for (; start > done && from > 0 && value[start - 1] == base[from - 1]; from--) {
        start--;
      }
      int differsAt = Arrays.mismatch(value, start, value.length, base, from, base.length);
      int length = differsAt < 0 ? value.length - start : differsAt;
      if (length >= SHORTEST_MATCH) {
        out.bytes(Arrays.copyOfRange(value, done, start)).count(length).count(from);
        done = start + length;
        at = done - 1;
      }
    }
    if (done < value.length) {
      out.bytes(Arrays.copyOfRange(value, done, value.length)).count(0).count(0);
    }
    return out.toBytes();
  }

  static byte[] apply(byte[] base, byte[] delta) {
    Out value = new Out();
    for (In in = new In(delta); !in.isDone(); ) {
      value.raw(in.bytes(LONGEST));
      int length = (int) in.upTo(base.length);
      int from = (int) in.upTo(base.length - length);
      value.raw(Arrays.copyOfRange(base, from, from + length));
    }
    return value.toBytes();
  }

  private static int slotOf(byte[] bytes, int at) {
    return ((int) INT.get(bytes, at) * 0x9E3779B1) >>> (Integer.SIZE - SLOT_BITS);
  }
}
