package org.keelrow.api.sheet;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.keelrow.api.sheet.Wording.DEAD;
import static org.keelrow.api.sheet.Wording.SAYS_DEAD;
import static org.keelrow.api.sheet.Wording.TICK;
import static org.keelrow.api.sheet.Wording.like;
import static org.keelrow.api.sheet.Wording.words;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * What a row's other columns say about it. An export has options, other currencies and dead trades
 * beside its dollar forwards, and only those may be acted on. This class finds the words that are
 * known to speak against a row, and {@link OtherCells} stops those that are not known. See
 * journal/file-layouts.md.
 */
final class RowKind {
  private static final String OF = "(trade|deal|order|contract|booking|instrument|product|ffa)?";
  private static final String NO = "n|no|f|false|0|none|n a|na";
  private static final String YES = "y|yes|t|true|1|x|" + TICK;
  private static final String FLAG = "(flag)?(yn|yesno)?";
  static final String LIVE =
      "live|open|active|new|confirmed|done|executed|filled|booked|agreed|matched|traded|affirmed"
          + "|approved|verified|validated|valid|ok|amend(ed|ment)?|modif(y|ied)|newt|modi|corr";
  private static final String FORWARD =
      "forwards?|fwd|ffa|swaps?|futures?|outright|freight|agreement|otc|dry|wet|tanker|container"
          + "|cash( settled)?";

  /** How a trade was done, which a column such as Transaction Type may give. */
  private static final String DEALT = "|trade?|deal|0|n|block|bilateral|voice|screen|hedge|";

  /** These suit a price, but would not do for a trade that is yet to open. */
  private static final String OF_A_PRICE =
      "|final|published|official|actual|revised|corrected|settle(d|ment)?|clos(e|ing)|mark|mid|spot"
          + "|index|route|fixing|assessment|daily|voyage|time ?charter|tc|average";

  private static final Predicate<String> STATUS =
      like(
          "(current|latest)?(trade|deal|order|contract|booking|row|lifecycle|confirm(ation)?)?"
              + "(status|state|action|estado|stato|statut)(code|flag|name|text|desc(ription)?)?");

  /** What a broker's or a trade repository's report does to its trade. */
  private static final Predicate<String> EVENT =
      like("(trade|deal|lifecycle)?(report)?((action|trans(action)?|txn|event)(type|code)|event)");

  private static final Predicate<String> SAYS_OPTION =
      like(".*\\b(options?|opt|calls?|puts?|swaption|straddle|strangle|collar)\\b.*");
  private static final Predicate<String> DEAD_FLAG = like("(is)?(" + DEAD + ")" + FLAG);
  private static final Predicate<String> LIVE_FLAG = like("(is)?(live|active)" + FLAG);
  private static final Predicate<String> CHOSEN_FLAG =
      like("(is)?(approved?|valid|included?)" + FLAG);
  private static final Predicate<String> SAYS_NO = like(NO);
  private static final Predicate<String> SAYS_YES = like(YES + "|" + DEAD);

  private static final String NOT_LIVE =
      "is not a live trade's status, such as live or confirmed, nor cancelled";
  private static final String NOT_DOLLARS = "is not USD, the only currency here";
  private static final String OPTION = "is an option, not a forward";

  /**
   * What is known of the cells in a column with such a name.
   *
   * @param against the cells that speak against their row, which nobody can accept
   * @param closed whether the user must accept each other word by itself
   */
  private record Rule(
      Predicate<String> column,
      Predicate<String> usual,
      Predicate<String> against,
      String complaint,
      boolean closed) {
    Rule(
        Predicate<String> column,
        Predicate<String> usual,
        Predicate<String> against,
        String complaint) {
      this(column, usual, against, complaint, true);
    }

    Rule(Predicate<String> column, Predicate<String> usual, String complaint) {
      this(column, usual, words -> !Doubt.raisedBy(words).isEmpty(), complaint);
    }
  }

  /** In a column with such a name, such a cell may cancel its row, though it has no word for it. */
  private record Sign(Predicate<String> column, Predicate<String> cell) {}

  private static final List<Sign> SIGNS =
      List.of(
          new Sign(
              like(".*(status|state|action|trans|event|exectype|m(essage|sg)type).*"),
              like("c|x|can|del|term|etrm")),
          new Sign(
              like(
                  ".*(cancell?ed|voided|deleted|(cancel(lation)?|canc|cxl|void|delet(e|ion))"
                      + "(status|state|date|time|reason|ind|by)).*"
                      + "|.*(reversed|rejected|terminated|annulled|withdrawn)(by|on|at|date|time)"
                      + "|(is)?(reversed|terminated|annulled|storniert)"
                      + FLAG),
              like(NO).negate()));

  private static List<Rule> rules(String alsoUsual) {
    return List.of(
        new Rule(STATUS, like(LIVE + alsoUsual).or(SAYS_DEAD), NOT_LIVE),
        new Rule(EVENT, onlyWords(LIVE + DEALT + FORWARD + alsoUsual).or(SAYS_DEAD), NOT_LIVE),
        new Rule(DEAD_FLAG, like(NO).or(SAYS_YES), "is not yes or no"),
        new Rule(LIVE_FLAG, like(YES), like(NO).or(SAYS_DEAD), "says that it is not live"),
        new Rule(
            CHOSEN_FLAG,
            like(YES),
            like("n|no|f|false|0"),
            "says to leave it out; delete the row",
            false),
        new Rule(
            like(
                "(trade|deal|contract|price|settle(ment)?|collateral|quote|notional)?"
                    + "(currency|ccy|curr?|w(ä|ae)hrung|devise|valuta)(code)?"),
            like("usd|(us ?)?\\$|(us |u s )?dollars?"),
            NOT_DOLLARS),
        new Rule(
            like(OF + "(type|kind)"),
            onlyWords(FORWARD + alsoUsual),
            SAYS_OPTION.or(words -> !Doubt.raisedBy(words).isEmpty()),
            "is not a forward, FFA, swap or future"),
        new Rule(
            like("(product|instrument|contract|strategy|structure)(name)?"),
            onlyWords(FORWARD),
            SAYS_OPTION,
            OPTION,
            false),
        // In FIX, a 0 here is a put.
        new Rule(
            like("optiontype|put(or)?call|callput|cp|pc"),
            like(NO).and(like("0").negate()),
            like(".*[1-9].*|c|p|" + YES).or(SAYS_OPTION),
            OPTION),
        new Rule(
            like("(is)?option(style)?|strike(price)?|strkpx|premium"),
            like(NO + "|\\$? ?0( 0+)?"),
            like(".*[1-9].*|c|p|" + YES).or(SAYS_OPTION),
            "makes it an option, not a forward"));
  }

  /**
   * A column's rules, the doubts that it can raise, and the cells that have passed both. Most
   * columns have few different ones.
   *
   * @param needsYes whether a row is live only if it is ticked there, so that a blank says no
   */
  private record Guard(
      int place,
      String name,
      List<Rule> rules,
      List<Sign> signs,
      boolean needsYes,
      Set<Doubt> doubts,
      Set<String> passed) {
    /** A yes or a tick says what its heading says. */
    List<Doubt> raisedBy(String cell, String words) {
      List<Doubt> raised = new ArrayList<>(Doubt.raisedBy(cell));
      if (SAYS_YES.test(words)) {
        raised.addAll(Doubt.raisedBy(name));
      }
      if (signs.stream().anyMatch(sign -> sign.cell.test(words))
          || (needsYes && (Wording.isBlank(cell) || SAYS_NO.test(words)))) {
        raised.add(Doubt.CANCELLED);
      }
      raised.retainAll(doubts);
      return raised;
    }
  }

  private final Map<Integer, Guard> guards = new TreeMap<>();
  private final List<Integer> statuses;
  private final List<Integer> deadFlags;
  private final boolean mayCancel;
  private final Set<Long> acceptedLines;
  private final Set<Integer> acceptedPlaces;

  RowKind(Header header, Layout layout, Accepted accepted) {
    mayCancel = layout.kind() == Layout.Kind.TRADES;
    acceptedLines = accepted.lines();
    List<Rule> all = rules(mayCancel ? "" : OF_A_PRICE);
    // Others choose the names of parties and indexes, so no word in those may stop a file.
    Set<Integer> harmless = new HashSet<>(header.placesOf(Term.COUNTERPARTY));
    harmless.addAll(header.placesOf(Term.INDEX));
    acceptedPlaces = Set.copyOf(header.placesCalled(accepted.columns()));
    harmless.addAll(acceptedPlaces);
    for (int place = 0; place < header.named(); place++) {
      String name = header.nameAt(place);
      String heading = header.headingAt(place);
      Set<Doubt> doubts = EnumSet.allOf(Doubt.class);
      if (harmless.contains(place)) {
        doubts.clear();
      } else if (layout.labels().contains(name)) {
        doubts.retainAll(Set.of(Doubt.CANCELLED));
      } else if (OtherCells.OF_NAMES.test(heading)) {
        doubts.remove(Doubt.CURRENCY);
      }
      if (!layout.reads(name) || layout.labels().contains(name)) {
        List<Rule> rules = all.stream().filter(rule -> rule.column.test(heading)).toList();
        List<Sign> signs = SIGNS.stream().filter(sign -> sign.column.test(heading)).toList();
        boolean needsYes = LIVE_FLAG.or(CHOSEN_FLAG).test(heading);
        guards.put(place, new Guard(place, name, rules, signs, needsYes, doubts, new HashSet<>()));
      }
    }
    statuses = header.placesOf(STATUS.or(EVENT));
    deadFlags = header.placesOf(DEAD_FLAG);
  }

  /** Whether the column is one whose every word matters, such as a status or a currency. */
  boolean isClosed(int place) {
    return rulesAt(place).stream().anyMatch(Rule::closed);
  }

  /** Whether the column has a rule, by which the cell suits a live dollar forward. */
  boolean isUsual(int place, String cell) {
    List<Rule> rules = rulesAt(place);
    return !rules.isEmpty() && rules.stream().allMatch(rule -> rule.usual.test(words(cell)));
  }

  boolean isAccepted(int place) {
    return acceptedPlaces.contains(place);
  }

  private List<Rule> rulesAt(int place) {
    Guard guard = guards.get(place);
    return guard == null ? List.of() : guard.rules;
  }

  /**
   * Throws a {@link SheetException} unless the row is for a dollar forward, and may be acted on.
   */
  void check(Row row) {
    int cancelledAt = cancelledAt(row);
    if (cancelledAt >= 0 && !mayCancel) {
      throw row.problemAt(cancelledAt, "says that the row is cancelled; delete the row");
    }
    boolean beyondDoubt = cancelledAt >= 0 || acceptedLines.contains(row.line());
    Map<Guard, Doubt> doubted = new TreeMap<>(Comparator.comparingInt(Guard::place));
    for (Guard guard : guards.values()) {
      String cell = row.cellAt(guard.place);
      if ((Wording.isBlank(cell) && !guard.needsYes) || guard.passed.contains(cell)) {
        continue;
      }
      String words = words(cell);
      for (Rule rule : guard.rules) {
        if (!rule.usual.test(words) && rule.against.test(words)) {
          throw row.problemAt(guard.place, rule.complaint);
        }
      }
      if (beyondDoubt) {
        continue;
      }
      List<Doubt> raised = guard.raisedBy(cell, words);
      if (raised.isEmpty()) {
        guard.passed.add(cell);
      } else {
        doubted.put(guard, raised.getFirst());
      }
    }
    if (!doubted.isEmpty()) {
      throw objection(row, doubted);
    }
  }

  /** It names each cell in doubt, since accepting the line accepts them all. */
  private static SheetException objection(Row row, Map<Guard, Doubt> doubted) {
    Guard first = doubted.keySet().iterator().next();
    String others =
        doubted.keySet().stream()
            .skip(1)
            .limit(Section.MOST_NAMED)
            .map(
                guard ->
                    ", and %s that it %s"
                        .formatted(
                            Row.quoted(row.cellAt(guard.place)),
                            requireNonNull(doubted.get(guard)).meaning))
            .collect(joining());
    return row.problemAt(
        first.place,
        "means that the row %s%s; correct the row, or if it is right give --accept-line %d or --accept-column '%s'"
            .formatted(requireNonNull(doubted.get(first)).meaning, others, row.line(), first.name));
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
        .filter(place -> says.test(words(row.cellAt(place))) && row.mayCancelAt(place))
        .findFirst()
        .orElse(-1);
  }

  private static Predicate<String> onlyWords(String choices) {
    return like("(\\b(" + choices + ")\\b ?)++");
  }
}
