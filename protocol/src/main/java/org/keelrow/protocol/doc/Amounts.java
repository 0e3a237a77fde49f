package org.keelrow.protocol.doc;

import java.math.BigDecimal;
import java.util.Locale;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/** Cents for each of two sides. */
public record Amounts(long first, long second) implements Writable {
  public static final Amounts NONE = new Amounts(0, 0);

  public static Amounts read(In in) {
    return new Amounts(in.cents(), in.cents());
  }

  /** {@code own} for the given side and {@code others} for the other. */
  public static Amounts seenBy(Side side, long own, long others) {
    return new Amounts(side.pick(own, others), side.pick(others, own));
  }

  /** For a message that a person reads. */
  public static String dollars(long cents) {
    return String.format(Locale.ROOT, "$%,.2f", BigDecimal.valueOf(cents, 2));
  }

  public long of(Side side) {
    return side.pick(first, second);
  }

  public long total() {
    return first + second;
  }

  public Amounts plus(Amounts other) {
    return new Amounts(first + other.first, second + other.second);
  }

  public Amounts minus(Amounts other) {
    return new Amounts(first - other.first, second - other.second);
  }

  public boolean covers(Amounts other) {
    return first >= other.first && second >= other.second;
  }

  @Override
  public void write(Out out) {
    out.count(first).count(second);
  }
}
