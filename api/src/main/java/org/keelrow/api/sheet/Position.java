package org.keelrow.api.sheet;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.keelrow.api.v1.Forward;

/**
 * The side and size that a row acts on.
 *
 * @param lots each count that is right for it: a strip's may be given for a month or for all
 */
public record Position(boolean buying, Forward.Unit unit, List<Long> lots) {
  private static final BigDecimal TONNES_A_LOT = BigDecimal.valueOf(1000);
  private static final Pattern UNIT_OF_SIZE =
      Pattern.compile("(?i)(?<=\\d)\\h?(lots?|d|days?|[km]?t|tonnes?|feu|containers?)$");

  public static boolean isBuy(String side) {
    return switch (side.toLowerCase(Locale.ROOT)) {
      case "buy", "b", "bought", "long", "buyer", "purchase" -> true;
      case "sell", "s", "sold", "short", "seller", "sale" -> false;
      default -> throw new SheetException("is not buy or sell");
    };
  }

  /** Throws a {@link SheetException} if a cell gives another side, unit or size. */
  public void check(Row row) {
    Forward.Unit quoted = Lots.quoted(unit);
    row.mustFit(Term.SIDE, () -> buying ? "a purchase" : "a sale", text -> isBuy(text) == buying);
    Units.check(row, quoted);
    row.mustFit(
        Term.LOTS,
        () ->
            "a %s of %s lots"
                .formatted(buying ? "purchase" : "sale", sizeOf(lots.getFirst()).toPlainString()),
        text ->
            isSize(row.size(UNIT_OF_SIZE.matcher(text).replaceFirst("")))
                && !(buying && Numbers.isNegative(text)));
  }

  private boolean isSize(BigDecimal given) {
    return lots.stream()
        .map(this::sizeOf)
        .anyMatch(
            size ->
                size.compareTo(given) == 0
                    || (unit == Forward.Unit.TONNE
                        && size.multiply(TONNES_A_LOT).compareTo(given) == 0));
  }

  private BigDecimal sizeOf(long count) {
    return new Lots(count, unit).size();
  }
}
