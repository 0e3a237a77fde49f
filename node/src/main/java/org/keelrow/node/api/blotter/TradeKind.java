package org.keelrow.node.api.blotter;

import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.keelrow.api.sheet.Row;
import org.keelrow.api.sheet.SheetException;
import org.keelrow.protocol.rules.Labels;

/**
 * What a row's other columns say about it. A desk's export has options, other currencies and dead
 * trades beside its dollar forwards, and only those may open. A word that is not known here refuses
 * the row.
 */
final class TradeKind {
  private static final String OF = "(trade|deal|order|contract|booking|instrument|product|ffa)?";
  private static final String NO = "n|no|false|0|none|n a|na";
  private static final String FLAG = "(flag)?(yn|yesno)?";
  private static final String TICK = "[✓✔☑✅]";
  private static final String DEAD =
      "cancel(l?ed|lation)?|canc|cxl|cxld|void(ed)?|deleted?|rejected|busted|withdrawn|dead";

  /** A symbol, such as a tick or a currency's sign, can change what a cell says, so it is kept. */
  private static final Pattern SIGNS = Pattern.compile("[^\\p{L}\\p{N}\\p{Sc}\\p{So}]+");

  /** No symbol takes back a word that cancels. */
  private static final Pattern SYMBOLS = Pattern.compile("[ \\p{So}]+");

  /** These take back no word at all. */
  private static final Pattern HARMLESS = Pattern.compile("[ ®™" + TICK + "]+");

  /** A heading's unit or its choices. Anything else in brackets may say what the column is. */
  private static final Pattern ASIDE =
      Pattern.compile("[(\\[]((us\\$|usd|\\$|iso)[^)\\]]{0,20}|1/0|0/1|true/false)[)\\]]");

  private static final Predicate<String> BLANK = like("\\p{Pd}?");
  private static final Predicate<String> STATUS =
      like(
          "(current|latest)?(trade|deal|order|contract|booking|row|lifecycle|confirm(ation)?)?"
              + "(status|state|action)(code|flag|name|text|desc(ription)?)?");
  private static final Predicate<String> DEAD_FLAG = like("(is)?(" + DEAD + ")" + FLAG);
  private static final Predicate<String> SAYS_DEAD = like(DEAD);
  private static final Predicate<String> SAYS_YES = like("y|yes|true|1|x|" + TICK + "|" + DEAD);

  private static final String UNSURE =
      "may mean that the trade is cancelled; say which in a column called status, and rename this one";

  /** In a column with such a name, a cell must be empty or one of the usual ones. */
  private record Rule(Predicate<String> column, Predicate<String> usual, String complaint) {}

  private static final List<Rule> RULES =
      List.of(
          new Rule(
              STATUS,
              like(
                  "live|open|active|new|confirmed|done|executed|filled|booked|agreed|matched|traded"
                      + "|affirmed|approved|verified|validated|valid|ok|amend(ed)?|modified|buy|sell|"
                      + DEAD),
              "is not a live trade's status, such as live or confirmed, nor cancelled"),
          new Rule(DEAD_FLAG, like(NO).or(SAYS_YES), "is not yes or no"),
          new Rule(
              like(".*(status|state).*").and(STATUS.negate()),
              like(".*\\b(" + DEAD + ")\\b.*").negate(),
              UNSURE),
          new Rule(
              like(".*(cancell?ed|voided|deleted|cancel(lation)?(status|state|date|time|reason)).*")
                  .and(DEAD_FLAG.negate()),
              like(NO),
              UNSURE),
          new Rule(
              like("(is)?(live|active)" + FLAG),
              like("y|yes|true|1|x|" + TICK),
              "says that it is not live"),
          new Rule(
              like(
                  "(trade|deal|contract|price|settle(ment)?|collateral|quote|notional)?"
                      + "(currency|ccy|curr?|w(ä|ae)hrung|devise|valuta)(code)?"),
              like("usd|(us ?)?\\$|(us |u s )?dollars?"),
              "is not USD, the only currency here"),
          new Rule(
              like(OF + "(type|kind)"),
              like(
                  "(\\b(forwards?|fwd|ffa|swaps?|futures?|outright|freight|agreement|otc|dry|wet"
                      + "|tanker|container|cash|settled|buy|sell)\\b ?)+"),
              "is not a forward, FFA, swap or future"),
          new Rule(
              like("(product|instrument|contract|strategy|structure)(name)?"),
              like(".*\\b(options?|opt|calls?|puts?|swaption|straddle|strangle|collar)\\b.*")
                  .negate(),
              "is an option, not a forward"),
          new Rule(
              like("(is)?option(type|style)?|putcall|callput|cp|pc|strike(price)?|premium"),
              like(NO + "|0 0+"),
              "makes it an option, not a forward"));

  private record Checked(String column, Rule rule) {}

  private final List<Checked> checks;
  private final List<String> statuses;
  private final List<String> deadFlags;

  TradeKind(List<String> columns) {
    checks =
        RULES.stream()
            .flatMap(rule -> named(columns, rule.column).stream().map(c -> new Checked(c, rule)))
            .toList();
    statuses = named(columns, STATUS);
    deadFlags = named(columns, DEAD_FLAG);
  }

  /** Throws a {@link SheetException} unless the row is a dollar forward, live or cancelled. */
  void check(Row row) {
    for (Checked check : checks) {
      if (check.rule.complaint.equals(UNSURE) && isCancelled(row)) {
        continue;
      }
      String cell = row.optional(check.column);
      String words = words(cell);
      if (!BLANK.test(cell) && !check.rule.usual.test(words)) {
        row.read(
            check.column,
            _ -> {
              throw new SheetException(check.rule.complaint);
            });
      }
    }
  }

  /** Where cells may have shifted, only a word cancels, since a 1 or an x could be any column's. */
  boolean isCancelled(Row row) {
    Predicate<String> yes = row.fitsHeader() ? SAYS_YES : SAYS_DEAD;
    return statuses.stream().anyMatch(column -> SAYS_DEAD.test(words(row.optional(column))))
        || deadFlags.stream().anyMatch(column -> yes.test(words(row.optional(column))));
  }

  private static List<String> named(List<String> columns, Predicate<String> name) {
    return columns.stream().filter(column -> name.test(heading(column))).toList();
  }

  private static String heading(String column) {
    return words(ASIDE.matcher(column).replaceAll(" ")).replaceAll("[ \\p{So}\\p{Sc}]", "");
  }

  /** Cut short, since a pattern's repeats use the stack. */
  private static String words(String cell) {
    String start = cell.substring(0, Math.min(cell.length(), 200)).toLowerCase(Locale.ROOT);
    String kept = SIGNS.matcher(Labels.key(start)).replaceAll(" ").strip();
    String bare = SYMBOLS.matcher(kept).replaceAll(" ").strip();
    String plain = SAYS_DEAD.test(bare) ? bare : HARMLESS.matcher(kept).replaceAll(" ").strip();
    return plain.isEmpty() ? kept : plain;
  }

  private static Predicate<String> like(String pattern) {
    return Pattern.compile(pattern).asMatchPredicate();
  }
}
