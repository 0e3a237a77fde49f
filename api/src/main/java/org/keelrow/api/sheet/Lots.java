package org.keelrow.api.sheet;

import java.math.BigDecimal;
import org.keelrow.api.v1.Forward;

/**
 * A size as a desk says it. Desks count and price a time charter in days, also when its lots are
 * half days.
 */
public record Lots(long count, Forward.Unit unit) {
  /** A size for a new forward. Only days can be halved. */
  public static Lots of(BigDecimal size, Forward.Unit quoted) {
    boolean halves = quoted == Forward.Unit.DAY && size.stripTrailingZeros().scale() > 0;
    return in(size, halves ? Forward.Unit.HALF_DAY : quoted);
  }

  /** A size in the lots of a forward that exists. */
  public static Lots in(BigDecimal size, Forward.Unit unit) {
    return unit == Forward.Unit.HALF_DAY
        ? new Lots(Numbers.whole(size, 2, "half days"), unit)
        : new Lots(Numbers.whole(size, 1, "lots"), unit);
  }

  /** What a price is for. */
  public static Forward.Unit quoted(Forward.Unit unit) {
    return unit == Forward.Unit.HALF_DAY ? Forward.Unit.DAY : unit;
  }

  /** The price of one of these lots, from that of a whole one. */
  public static long price(long wholeLot, Forward.Unit unit) {
    if (unit != Forward.Unit.HALF_DAY) {
      return wholeLot;
    } else if (wholeLot % 2 != 0) {
      throw new SheetException("is not an even number of cents, so it cannot price a half day");
    }
    return wholeLot / 2;
  }

  public BigDecimal size() {
    return BigDecimal.valueOf(count)
        .divide(BigDecimal.valueOf(unit == Forward.Unit.HALF_DAY ? 2 : 1));
  }
}
