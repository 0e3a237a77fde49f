package org.keelrow.api.sheet;

import java.time.Month;
import java.time.format.TextStyle;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** A spreadsheet saves a month's name in its user's language. */
final class MonthNames {
  /** No word means one month in one of these and another in the next. */
  private static final List<String> LANGUAGES =
      List.of("en", "en-GB", "da", "de", "el", "es", "fr", "it", "nb", "nl", "pt", "sv");

  private static final Pattern WORD = Pattern.compile("\\p{L}+");
  private static final Map<String, Month> MONTHS = months();

  private MonthNames() {}

  /** The text with each month's name as three English letters. */
  static String inEnglish(String text) {
    return WORD.matcher(text)
        .replaceAll(
            word -> {
              Month month = MONTHS.get(word.group().toLowerCase(Locale.ROOT));
              return month == null ? word.group() : month.name().substring(0, 3);
            });
  }

  static Optional<Month> called(String word) {
    return Optional.ofNullable(MONTHS.get(word));
  }

  static boolean occurIn(String text) {
    return WORD.matcher(text)
        .results()
        .anyMatch(word -> MONTHS.containsKey(word.group().toLowerCase(Locale.ROOT)));
  }

  private static Map<String, Month> months() {
    // Excel's German for March is not Java's.
    Map<String, Month> months = new HashMap<>(Map.of("mrz", Month.MARCH));
    for (String language : LANGUAGES) {
      for (Month month : Month.values()) {
        for (TextStyle style :
            List.of(TextStyle.SHORT, TextStyle.SHORT_STANDALONE, TextStyle.FULL)) {
          String name = month.getDisplayName(style, Locale.forLanguageTag(language));
          Month other = months.put(name.toLowerCase(Locale.ROOT).replace(".", ""), month);
          if (other != null && other != month) {
            throw new IllegalStateException(name + " names two months");
          }
        }
      }
    }
    return months;
  }
}
