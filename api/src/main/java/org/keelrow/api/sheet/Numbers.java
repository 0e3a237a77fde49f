package org.keelrow.api.sheet;

import com.google.common.base.CharMatcher;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Numbers as people write them, with either a point or a comma before the decimals. */
public final class Numbers {
  private static final Pattern CURRENCY = Pattern.compile("(?i)^(US\\$|USD|\\$)|(USD|\\$)$");
  private static final Pattern SPACING = Pattern.compile("[\\h'’]");
  private static final Pattern EXPONENT = Pattern.compile("\\d([.,]\\d+)?E\\+\\d+");
  private static final Pattern NEGATIVE = Pattern.compile("[-−–](.+)|\\((.+)\\)");
  private static final int LONGEST = 40;
  private static final int MOST_TYPED_DECIMALS = 5;

  /** What an exporter prints beyond these, as in 24.550000000000001, is the noise of a double. */
  private static final MathContext SPREADSHEET_DIGITS = new MathContext(15);

  /** What stands before the decimals. */
  public enum Mark {
    POINT('.', ','),
    COMMA(',', '.');

    private final char decimal;
    private final Pattern shape;

    Mark(char decimal, char group) {
      this.decimal = decimal;
      this.shape =
          Pattern.compile(
              "(\\d+|[1-9]\\d{0,2}([%c ]\\d{3})+)([%c]\\d+)?".formatted(group, decimal));
    }
  }

  private Numbers() {}

  /** Whether it is like 1.23E+11, as a spreadsheet rounds a number that is too wide to show. */
  public static boolean hasExponent(String text) {
    return EXPONENT.matcher(text).matches();
  }

  /** The marks under which this text is a number. */
  static Set<Mark> marksOf(String text) {
    Set<Mark> marks = EnumSet.noneOf(Mark.class);
    String bare = bare(text);
    for (Mark mark : Mark.values()) {
      if (bare.length() <= LONGEST && mark.shape.matcher(bare).matches()) {
        marks.add(mark);
      }
    }
    return marks;
  }

  /** Whether it has a minus, or an accountant's brackets. */
  static boolean isNegative(String text) {
    return NEGATIVE.matcher(text).matches();
  }

  static String unsigned(String text) {
    return isNegative(text) ? NEGATIVE.matcher(text).replaceFirst("$1$2") : text;
  }

  /** Reads a number of 0 or more. */
  public static BigDecimal parse(String text, Mark mark) {
    return readings(text, Set.of(mark)).getFirst();
  }

  /** The different numbers that it could be, in the order of the marks. There is at least one. */
  static List<BigDecimal> readings(String text, Set<Mark> possible) {
    var readings =
        marksOf(text).stream()
            .filter(possible::contains)
            .map(mark -> read(text, mark))
            .distinct()
            .toList();
    if (hasExponent(text)) {
      throw new SheetException("may have lost digits; save the column without an exponent");
    }
    if (readings.isEmpty()) {
      throw new SheetException(
          "is not a number of 0 or more, such as "
              + (possible.contains(Mark.POINT) ? "1250.50" : "1250,50"));
    }
    return readings;
  }

  /** The number times a factor, which must come to a whole number of the named unit. */
  public static long whole(BigDecimal number, long factor, String unit) {
    BigDecimal product = number.multiply(BigDecimal.valueOf(factor)).stripTrailingZeros();
    if (product.scale() > 0) {
      throw new SheetException("is not a whole number of " + unit);
    }
    if (product.compareTo(BigDecimal.valueOf(1L << 53)) > 0) {
      throw new SheetException("is too large");
    }
    return product.longValueExact();
  }

  private static BigDecimal read(String text, Mark mark) {
    String digits =
        CharMatcher.inRange('0', '9').or(CharMatcher.is(mark.decimal)).retainFrom(bare(text));
    BigDecimal number = new BigDecimal(digits.replace(mark.decimal, '.'));
    return (number.scale() > MOST_TYPED_DECIMALS ? number.round(SPREADSHEET_DIGITS) : number)
        .stripTrailingZeros();
  }

  private static String bare(String text) {
    String spaced = SPACING.matcher(text).replaceAll(" ").strip();
    return CURRENCY.matcher(spaced).replaceFirst("").strip();
  }
}
