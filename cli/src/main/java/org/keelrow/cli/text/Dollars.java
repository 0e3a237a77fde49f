package org.keelrow.cli.text;

import java.math.BigDecimal;
import java.math.RoundingMode;
import org.keelrow.api.sheet.Lots;
import org.keelrow.api.sheet.Numbers;
import org.keelrow.api.sheet.SheetException;
import org.keelrow.api.v1.Forward;
import org.keelrow.rules.LotUnit;
import picocli.CommandLine.TypeConversionException;

/** An amount or a price as it is typed: 1250.50, or $1,250.50. */
public record Dollars(BigDecimal amount) {
  public static Dollars parse(String text) {
    try {
      return new Dollars(Numbers.parse(text, Numbers.Mark.POINT));
    } catch (SheetException e) {
      throw new TypeConversionException("'" + text + "' " + e.getMessage());
    }
  }

  public long cents() {
    return times(1);
  }

  /** As a price for one day, tonne or container, in cents a lot. */
  public long perLot(Forward.Unit unit) {
    try {
      return Lots.price(times(unitsPerLot(unit)), unit);
    } catch (SheetException e) {
      throw unfit(e);
    }
  }

  private long times(int factor) {
    try {
      return Numbers.whole(amount, 100L * factor, "cents");
    } catch (SheetException e) {
      throw unfit(e);
    }
  }

  private Failure unfit(SheetException e) {
    return Failure.usage("$" + amount.toPlainString() + " " + e.getMessage() + ".");
  }

  public static int unitsPerLot(Forward.Unit unit) {
    return LotUnit.valueOf(unit.name()).perLot();
  }

  public static String of(long cents) {
    return show(BigDecimal.valueOf(cents, 2));
  }

  /** With a sign, for a gain or a loss. */
  public static String change(long cents) {
    return (cents > 0 ? "+" : "") + of(cents);
  }

  /** A lot's price as a desk quotes it: for one day, tonne or container. */
  public static String price(long centsPerLot, Forward.Unit unit) {
    long wholeLot = centsPerLot * LotUnit.valueOf(unit.name()).parts();
    return show(BigDecimal.valueOf(wholeLot, 2).divide(BigDecimal.valueOf(unitsPerLot(unit))));
  }

  private static String show(BigDecimal dollars) {
    int decimals = Math.max(2, dollars.stripTrailingZeros().scale());
    String digits =
        Words.grouped(dollars.abs().setScale(decimals, RoundingMode.UNNECESSARY).toPlainString());
    return (dollars.signum() < 0 ? "-$" : "$") + digits;
  }
}
