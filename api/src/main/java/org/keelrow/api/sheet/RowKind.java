package org.keelrow.api.sheet;

import static org.keelrow.api.sheet.Wording.CALLED_OFF;
import static org.keelrow.api.sheet.Wording.DEAD;
import static org.keelrow.api.sheet.Wording.OTHER_CURRENCY;
import static org.keelrow.api.sheet.Wording.SAYS_DEAD;
import static org.keelrow.api.sheet.Wording.TICK;
import static org.keelrow.api.sheet.Wording.like;
import static org.keelrow.api.sheet.Wording.words;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * What a row's other columns say about it. An export has options, other currencies and dead trades
 * beside its dollar forwards, and only those may be acted on. Under a heading that is known here, a
 * word that is not known refuses the row. Under any other, a word that is known to be wrong does.
 */
final class RowKind {
  private static final String OF = "(trade|deal|order|contract|booking|instrument|product|ffa)?";
  private static final String NO = "n|no|false|0|none|n a|na";
  private static final String FLAG = "(flag)?(yn|yesno)?";
  static final String LIVE =
      "live|open|active|new|confirmed|done|executed|filled|booked|agreed|matched|traded|affirmed"
          + "|approved|verified|validated|valid|ok|amend(ed|ment)?|modif(y|ied)|newt|modi|corr|buy|sell";
  private static final String FORWARD =
      "forwards?|fwd|ffa|swaps?|futures?|outright|freight|agreement|otc|dry|wet|tanker|container"
          + "|cash|settled|buy|sell";

  /** How a trade was done, which a column such as Transaction Type may give. */
  private static final String DEALT =
      "|trade?|deal|0|n|b|s|bought|sold|purchase|sale|block|bilateral|voice|screen|hedge|";

  /** These suit a price, but would not do for a trade that is yet to open. */
  private static final String OF_A_PRICE =
      "|final|published|official|actual|revised|corrected|settle(d|ment)?|clos(e|ing)|mark|mid|spot"
          + "|index|route|fixing|assessment|daily|voyage|time ?charter|tc|average";

  private static final Predicate<String> STATUS =
      like(
          "(current|latest)?(trade|deal|order|contract|booking|row|lifecycle|confirm(ation)?)?"
              + "(status|state|action)(code|flag|name|text|desc(ription)?)?");

  /** What a broker's or a trade repository's report does to its trade. */
  private static final Predicate<String> EVENT =
      like("(trade|deal|lifecycle)?(report)?((action|trans(action)?|txn|event)(type|code)|event)");

  private static final Predicate<String> DEAD_FLAG = like("(is)?(" + DEAD + ")" + FLAG);
  private static final Predicate<String> SAYS_YES = like("y|yes|true|1|x|" + TICK + "|" + DEAD);
  private static final Predicate<String> MENTIONS_DEAD = like(".*\\b(" + DEAD + ")\\b.*");

  /** A currency's code under such a heading is not that of the price or the collateral. */
  private static final Predicate<String> NOT_OF_THE_PRICE =
      like(".*(broker|commission|fee|reporting|region|desk|trader|initials).*");

  private static final Predicate<String> MAY_CALL_OFF = Pattern.compile(CALLED_OFF).asPredicate();
  private static final Pattern BETWEEN_CLAUSES = Pattern.compile("[,;:.!(/]|\\h\\p{Pd}|\\p{Pd}\\h");

  private static final String UNSURE =
      "may mean that the row is cancelled; say so in a column called status, or clear this cell";
  private static final String NOT_LIVE =
      "is not a live trade's status, such as live or confirmed, nor cancelled";
  private static final String NOT_DOLLARS = "is not USD, the only currency here";
  private static final String OPTION = "is an option, not a forward";

  /** In a column with such a name, a cell must be empty or one of the usual ones. */
  private record Rule(Predicate<String> column, Predicate<String> usual, String complaint) {}

  private static final Rule NOT_CALLED_OFF =
      new Rule(
          _ -> true,
          like("((this|trade|deal|order|row|is|was|now|has been|to be|please|pls) ){0,4}("
                  + CALLED_OFF
                  + ")( (trade|deal|order|this|dup(e|licate)?|by|on|at|per|as|in|due|see|\\d+)\\b.*)?")
              .negate(),
          UNSURE);

  private static List<Rule> rules(String alsoUsual) {
    return List.of(
        new Rule(STATUS, like(LIVE + alsoUsual).or(SAYS_DEAD), NOT_LIVE),
        new Rule(EVENT, onlyWords(LIVE + DEALT + FORWARD + alsoUsual).or(SAYS_DEAD), NOT_LIVE),
        new Rule(DEAD_FLAG, like(NO).or(SAYS_YES), "is not yes or no"),
        new Rule(
            like(".*(status|state|action|trans|event|exectype|m(essage|sg)type).*"),
            MENTIONS_DEAD.or(like("c|x|can|del|error|term|etrm")).negate(),
            UNSURE),
        new Rule(
            like(".*(cancell?ed|voided|deleted|(cancel(lation)?|canc|cxl|void|delet(e|ion))"
                    + "(status|state|date|time|reason|ind|by)).*"
                    + "|(is)?(reversed|terminated|annulled|storniert)"
                    + FLAG)
                .and(DEAD_FLAG.negate()),
            like(NO),
            UNSURE),
        new Rule(
            like("(is)?(live|active)" + FLAG),
            like("y|yes|true|1|x|" + TICK),
            "says that it is not live"),
        new Rule(
            like("(is)?(approved?|valid|included?)" + FLAG),
            like("n|no|false|0").negate(),
            "says to leave it out; delete the row"),
        new Rule(
            like(
                "(trade|deal|contract|price|settle(ment)?|collateral|quote|notional)?"
                    + "(currency|ccy|curr?|w(ä|ae)hrung|devise|valuta)(code)?"),
            like("usd|(us ?)?\\$|(us |u s )?dollars?"),
            NOT_DOLLARS),
        new Rule(
            like(OF + "(type|kind)"),
            onlyWords(FORWARD + alsoUsual),
            "is not a forward, FFA, swap or future"),
        new Rule(
            like("(product|instrument|contract|strategy|structure)(name)?"),
            like(".*\\b(options?|opt|calls?|puts?|swaption|straddle|strangle|collar)\\b.*")
                .negate(),
            OPTION),
        new Rule(
            like("(is)?option(type|style)?|putcall|callput|cp|pc|strike(price)?|premium"),
            like(NO + "|0 0+"),
            "makes it an option, not a forward"),
        new Rule(
            NOT_OF_THE_PRICE.negate(),
            like("(" + OTHER_CURRENCY + ")( (per )?(mt|t|tonne|day|feu))?").negate(),
            NOT_DOLLARS),
        new Rule(_ -> true, like("put|((call|put|asian) )?option|swaption").negate(), OPTION),
        NOT_CALLED_OFF);
  }

  /**
   * A column's rules, and the cells that have passed them. Most columns have few different ones.
   */
  private record Guard(List<Rule> rules, Set<String> passed) {}

  private final Map<Integer, Guard> guards = new TreeMap<>();
  private final List<Integer> statuses;
  private final List<Integer> deadFlags;
  private final boolean mayCancel;

  RowKind(Header header, Layout layout) {
    mayCancel = layout.kind() == Layout.Kind.TRADES;
    for (Rule rule : rules(mayCancel ? "" : OF_A_PRICE)) {
      for (int place : header.placesOf(rule.column)) {
        String name = header.nameAt(place);
        if (rule.equals(NOT_CALLED_OFF) ? !layout.required().contains(name) : !layout.reads(name)) {
          guards
              .computeIfAbsent(place, _ -> new Guard(new ArrayList<>(), new HashSet<>()))
              .rules
              .add(rule);
        }
      }
    }
    statuses = header.placesOf(STATUS.or(EVENT));
    deadFlags = header.placesOf(DEAD_FLAG);
  }

  /**
   * Throws a {@link SheetException} unless the row is for a dollar forward, and may be acted on.
   */
  void check(Row row) {
    int cancelledAt = cancelledAt(row);
    if (cancelledAt >= 0 && !mayCancel) {
      throw row.problemAt(cancelledAt, "says that the row is cancelled; delete the row");
    }
    guards.forEach(
        (place, guard) -> {
          String cell = row.cellAt(place);
          if (Wording.isBlank(cell) || guard.passed.contains(cell)) {
            return;
          }
          String words = words(cell);
          for (Rule rule : guard.rules) {
            if (breaks(rule, cell, words) && !(cancelledAt >= 0 && rule.complaint.equals(UNSURE))) {
              throw row.problemAt(place, rule.complaint);
            }
          }
          if (cancelledAt < 0) {
            guard.passed.add(cell);
          }
        });
  }

  /** A remark may cancel in any of its clauses, as in "Booked in error; voided". */
  private static boolean breaks(Rule rule, String cell, String words) {
    return !rule.usual.test(words)
        || (rule.equals(NOT_CALLED_OFF)
            && MAY_CALL_OFF.test(words)
            && !BETWEEN_CLAUSES.splitAsStream(cell).map(Wording::words).allMatch(rule.usual));
  }

  /**
   * The place of a cell that cancels the row, or -1. Where cells may have shifted, only a word
   * cancels, since a 1 or an x could be any column's.
   */
  int cancelledAt(Row row) {
    return Math.max(
        find(row, statuses, SAYS_DEAD),
        find(row, deadFlags, row.fitsHeader() ? SAYS_YES : SAYS_DEAD));
  }

  private static int find(Row row, List<Integer> places, Predicate<String> says) {
    return places.stream()
        .filter(place -> says.test(words(row.cellAt(place))))
        .findFirst()
        .orElse(-1);
  }

  private static Predicate<String> onlyWords(String choices) {
    return like("(\\b(" + choices + ")\\b ?)++");
  }
}
