package org.keelrow.cli.text;

import java.math.BigDecimal;
import picocli.CommandLine.TypeConversionException;

/** A rate or a share. The % sign must be typed, since 0.08 could mean either 8% or 0.08%. */
public record Percent(long ppm) {
  private static final long WHOLE_PPM = 1_000_000;
  private static final long LOWEST_USUAL_PPM = 5000;
  private static final long HIGHEST_USUAL_PPM = 250_000;

  /** Whether a hub's yearly rate is more likely a slip, such as 0.08% or 82.5%, than meant. */
  public boolean isUnusualRate() {
    return (ppm > 0 && ppm < LOWEST_USUAL_PPM) || ppm > HIGHEST_USUAL_PPM;
  }

  /** Several hubs together may ask more than {@link #parse} takes. */
  public boolean canBeTyped() {
    return ppm <= WHOLE_PPM;
  }

  public static Percent parse(String text) {
    if (!text.matches("\\d{1,4}(\\.\\d{1,4})?%")) {
      throw new TypeConversionException("'" + text + "' is not a percentage such as 8.25%");
    }
    long ppm = new BigDecimal(text.replace("%", "")).movePointRight(4).longValueExact();
    if (ppm > WHOLE_PPM) {
      throw new TypeConversionException("'" + text + "' is over 100%; is its point missing?");
    }
    return new Percent(ppm);
  }

  public static String of(long ppm) {
    return BigDecimal.valueOf(ppm, 4).stripTrailingZeros().toPlainString() + "%";
  }
}
