package org.keelrow.api.sheet;

import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.keelrow.api.v1.Forward;

/** What a price is for, as desks write it: tonne, USD/MT or $ per day. */
public final class Units {
  private static final Pattern DOLLARS_PER = Pattern.compile("^((usd|(us ?)?\\$) ?)?(per |p )?");

  /** These fit any unit. */
  private static final Predicate<String> NO_UNIT = Wording.like("lots?|usd|(us ?)?\\$");

  private static final Predicate<String> IN_DOLLARS = Wording.like("(?i)(usd|(us ?)?\\$).+");

  private Units() {}

  public static Forward.Unit read(String text) {
    return switch (DOLLARS_PER.matcher(Wording.words(text)).replaceFirst("")) {
      case "day", "days", "d", "pd" -> Forward.Unit.DAY;
      case "tonne",
          "tonnes",
          "t",
          "mt",
          "pmt",
          "metric ton",
          "metric tons",
          "metric tonne",
          "metric tonnes" ->
          Forward.Unit.TONNE;
      case "container", "containers", "feu" -> Forward.Unit.CONTAINER;
      default -> throw new SheetException("is not day, tonne or container, priced in dollars");
    };
  }

  /** The unit of a cell such as USD/day, which can be nothing else under any heading. */
  static Optional<Forward.Unit> priceIn(String cell) {
    try {
      return IN_DOLLARS.test(cell) ? Optional.of(read(cell)) : Optional.empty();
    } catch (SheetException somethingElse) {
      return Optional.empty();
    }
  }

  /** Throws a {@link SheetException} if a cell gives another unit. */
  static void check(Row row, Forward.Unit unit) {
    row.mustFit(
        Term.UNIT,
        () -> "priced by the " + unit.name().toLowerCase(Locale.ROOT),
        (_, text) -> NO_UNIT.test(Wording.words(text)) || read(text) == unit);
  }
}
