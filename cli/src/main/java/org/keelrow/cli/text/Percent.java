package org.keelrow.cli.text;

import java.math.BigDecimal;
import picocli.CommandLine.TypeConversionException;

/** A rate or a share. The % sign must be typed, since 0.08 could mean either 8% or 0.08%. */
public record Percent(long ppm) {
  public static Percent parse(String text) {
    if (!text.matches("\\d{1,4}(\\.\\d{1,4})?%")) {
      throw new TypeConversionException("'" + text + "' is not a percentage such as 8.25%");
    }
    return new Percent(new BigDecimal(text.replace("%", "")).movePointRight(4).longValueExact());
  }

  public static String of(long ppm) {
    return BigDecimal.valueOf(ppm, 4).stripTrailingZeros().toPlainString() + "%";
  }
}
