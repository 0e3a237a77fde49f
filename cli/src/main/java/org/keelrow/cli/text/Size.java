package org.keelrow.cli.text;

import java.math.BigDecimal;
import java.util.function.Supplier;
import org.keelrow.api.sheet.Lots;
import org.keelrow.api.sheet.SheetException;
import org.keelrow.api.v1.Forward;

/** A number of lots as it is typed: 30, or 7.5 days. */
public record Size(BigDecimal amount) {
  public static Size parse(String text) {
    return new Size(Dollars.parse(text).amount());
  }

  /** For a new forward. */
  public Lots of(Forward.Unit quoted) {
    return explained(() -> Lots.of(amount, quoted));
  }

  /** In the lots of a forward that exists. */
  public long in(Forward.Unit unit) {
    return explained(() -> Lots.in(amount, unit)).count();
  }

  private Lots explained(Supplier<Lots> lots) {
    try {
      return lots.get();
    } catch (SheetException e) {
      throw Failure.usage("--lots " + amount.toPlainString() + " " + e.getMessage() + ".");
    }
  }
}
