package org.keelrow.api.sheet;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import org.keelrow.api.v1.Forward;

/**
 * The side and size that a row acts on.
 *
 * @param lots each count that is right for it: a strip's may be given for a month or for all
 */
public record Position(boolean buying, Forward.Unit unit, List<Long> lots) {
  private static final Pattern UNIT_IN_CELL =
      Pattern.compile("(?i)(?<=\\d)\\h?(" + SizeUnit.ANY + ")$");
  private static final Pattern UNIT_IN_HEADING = Pattern.compile("(" + SizeUnit.ANY + ")$");

  public static boolean isBuy(String side) {
    return switch (side.toLowerCase(Locale.ROOT)) {
      case "buy", "b", "bought", "long", "buyer", "purchase" -> true;
      case "sell", "s", "sold", "short", "seller", "sale" -> false;
      default -> throw new SheetException("is not buy or sell");
    };
  }

  /** Throws a {@link SheetException} if a cell gives another side or size. */
  void check(Row row) {
    row.mustFit(
        Term.SIDE, () -> buying ? "a purchase" : "a sale", (_, text) -> isBuy(text) == buying);
    row.mustFit(
        Term.LOTS,
        this::inWords,
        (heading, text) -> isSize(row, heading, text) && !(buying && Numbers.isNegative(text)));
  }

  String inWords() {
    return "a %s of %s lots"
        .formatted(buying ? "purchase" : "sale", sizeOf(lots.getFirst()).toPlainString());
  }

  /** For a cell under any heading, which may be a size with its unit, or the unit of one. */
  Fit fit(Row row, String heading, String text) {
    if (Term.SIZE_UNIT.headings.test(heading) && SizeUnit.called(text).isPresent()) {
      return Fit.AGREES;
    }
    try {
      return unitIn(UNIT_IN_CELL, text).filter(in -> in != SizeUnit.OTHER).isPresent()
          ? Fit.of(isSize(row, "", text))
          : Fit.UNKNOWN;
    } catch (SheetException somethingElse) {
      return Fit.UNKNOWN;
    }
  }

  /** The unit that is stated nearest to the figure counts. With none, it may be lots or tonnes. */
  private boolean isSize(Row row, String heading, String text) {
    BigDecimal given = row.size(UNIT_IN_CELL.matcher(text).replaceFirst(""));
    List<SizeUnit> possible =
        unitIn(UNIT_IN_CELL, text)
            .or(() -> unitIn(UNIT_IN_HEADING, heading))
            .or(() -> SizeUnit.called(row.stated(Term.SIZE_UNIT)))
            .map(List::of)
            .orElse(List.of(SizeUnit.LOTS, SizeUnit.TONNES));
    return lots.stream()
        .anyMatch(
            count -> possible.stream().anyMatch(in -> in.measures(given, new Lots(count, unit))));
  }

  private static Optional<SizeUnit> unitIn(Pattern place, String text) {
    return place
        .matcher(text)
        .results()
        .findFirst()
        .flatMap(word -> SizeUnit.called(word.group(1)));
  }

  private BigDecimal sizeOf(long count) {
    return new Lots(count, unit).size();
  }
}
