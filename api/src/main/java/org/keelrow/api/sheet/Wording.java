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
  static final String OTHER_CURRENCY =
      "(usd)?(eur|gbp|jpy|cny|cnh|rmb|sgd|hkd|chf|nok|dkk|sek|aud|cad|inr|krw|aed|brl|zar|nzd|mxn"
          + "|pln|twd|myr|idr|thb)(usd)?|euros?|sterling|pounds?|yen|yuan|renminbi|francs?|kron(er?|or|a)"
          + "|rupees?|(singapore|hong kong|australian|canadian) dollars?|(not|non) (in )?usd"
          + "|\\p{L}*[\\p{Sc}&&[^$]]\\p{L}*|(?<!u )(s|sg|hk|a|au|c|ca|nz|r)\\$";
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

  private static final Pattern NOT_IN_WORDS = Pattern.compile("[^\\p{L}\\p{N}\\p{Sc}]+");
  private static final Pattern HUMP = Pattern.compile("(?<=\\p{Ll}{2})(?=\\p{Lu})");

  /** A hash or a UUID spells "dead" or "cad" by chance. */
  private static final Pattern HEX_ID = Pattern.compile("\\b\\p{XDigit}{8}[\\p{XDigit}-]*+\\b");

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

  /** All of a text's words however long it is, with those that a capital joins taken apart too. */
  static String allWords(String text) {
    String composed =
        HEX_ID.matcher(Normalizer.normalize(text, Normalizer.Form.NFKC)).replaceAll(" ");
    String apart = HUMP.matcher(composed).replaceAll(" ");
    String both = apart.equals(composed) ? composed : composed + " " + apart;
    return NOT_IN_WORDS.matcher(both.toLowerCase(Locale.ROOT)).replaceAll(" ").strip();
  }

  /** Empty, only a dash, or a database's word for an empty cell. */
  static boolean isBlank(String cell) {
    return cell.isEmpty()
        || cell.equalsIgnoreCase("null")
        || (cell.length() == 1 && Character.getType(cell.charAt(0)) == Character.DASH_PUNCTUATION);
  }

  static Predicate<String> like(String pattern) {
    return Pattern.compile(pattern).asMatchPredicate();
  }
}
