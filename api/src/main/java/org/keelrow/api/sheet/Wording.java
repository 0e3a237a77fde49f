package org.keelrow.api.sheet;

import com.google.common.base.CharMatcher;
import java.text.Normalizer;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Headings and cells as plain words, without the case and punctuation that change no meaning. */
final class Wording {
  static final String TICK = "[✓✔☑✅]";
  static final String DEAD =
      "cancel(l?ed|lation)?|canc|cncl|cxl|cxld|eror|void(ed)?|deleted?|rejected|bust(ed)?|withdrawn|dead";
  static final String CALLED_OFF =
      DEAD + "|reversed|reversal|terminated|annul(led|ée?|ee?)|storn(o|iert)";
  static final String OTHER_CURRENCY =
      "euros?|eur|gbp|jpy|cny|cnh|rmb|sgd|hkd|chf|nok|dkk|sek|aud|cad|inr|krw|aed|[\\p{Sc}&&[^$]]";
  static final Predicate<String> SAYS_DEAD = like(DEAD);

  /** A symbol, such as a tick or a currency's sign, can change what a cell says, so it is kept. */
  private static final Pattern SIGNS = Pattern.compile("[^\\p{L}\\p{N}\\p{Sc}\\p{So}]+");

  private static final CharMatcher ASCII_SIGNS =
      CharMatcher.forPredicate(c -> !Character.isLetterOrDigit(c) && c != '$');

  /** No symbol takes back a word that cancels. */
  private static final Pattern SYMBOLS = Pattern.compile("[ \\p{So}]+");

  /** These take back no word at all. */
  private static final Pattern HARMLESS = Pattern.compile("[ ®™" + TICK + "]+");

  /** A heading's unit or its choices. Anything else in brackets may say what the column is. */
  private static final Pattern ASIDE =
      Pattern.compile("[(\\[]((us\\$|usd|\\$|iso)[^)\\]]{0,20}|1/0|0/1|true/false)[)\\]]");

  private static final Pattern NOT_IN_HEADING = Pattern.compile("[ \\p{So}\\p{Sc}]");

  private Wording() {}

  /** Its words, run together. */
  static String heading(String column) {
    return NOT_IN_HEADING.matcher(words(ASIDE.matcher(column).replaceAll(" "))).replaceAll("");
  }

  /** Cut short, since a pattern's repeats use the stack. */
  static String words(String cell) {
    String start = cell.substring(0, Math.min(cell.length(), 200)).toLowerCase(Locale.ROOT);
    // Nearly every cell is of this sort, for which the patterns below change nothing more.
    if (CharMatcher.ascii().matchesAllOf(start)) {
      return ASCII_SIGNS.trimAndCollapseFrom(start, ' ');
    }
    String kept =
        SIGNS.matcher(Normalizer.normalize(start, Normalizer.Form.NFC)).replaceAll(" ").strip();
    String bare = SYMBOLS.matcher(kept).replaceAll(" ").strip();
    String plain = SAYS_DEAD.test(bare) ? bare : HARMLESS.matcher(kept).replaceAll(" ").strip();
    return plain.isEmpty() ? kept : plain;
  }

  /** Empty, or only a dash. */
  static boolean isBlank(String cell) {
    return cell.isEmpty()
        || (cell.length() == 1 && Character.getType(cell.charAt(0)) == Character.DASH_PUNCTUATION);
  }

  static Predicate<String> like(String pattern) {
    return Pattern.compile(pattern).asMatchPredicate();
  }
}
