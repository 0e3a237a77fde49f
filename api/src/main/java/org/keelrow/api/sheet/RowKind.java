package org.keelrow.api.sheet;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.keelrow.api.sheet.Wording.DEAD;
import static org.keelrow.api.sheet.Wording.SAYS_DEAD;
import static org.keelrow.api.sheet.Wording.TICK;
import static org.keelrow.api.sheet.Wording.like;
import static org.keelrow.api.sheet.Wording.words;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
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
 * beside its dollar forwards, and only those may be acted on. Under a heading that is known here, a
 * word that is not known refuses the row until the user accepts that word. Under any other, one
 * that raises a {@link Doubt} does. See journal/file-layouts.md.
 */
final class RowKind {
  private static final int MOST_ACCEPTED_WORDS = 1000;
  private static final String OF = "(trade|deal|order|contract|booking|instrument|product|ffa)?";
  private static final String NO = "n|no|f|false|0|none|n a|na";
  private static final String YES = "y|yes|t|true|1|x|" + TICK;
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
              + "(status|state|action|estado|stato|statut)(code|flag|name|text|desc(ription)?)?");

  /** What a broker's or a trade repository's report does to its trade. */
  private static final Predicate<String> EVENT =
      like("(trade|deal|lifecycle)?(report)?((action|trans(action)?|txn|event)(type|code)|event)");

  private static final Predicate<String> SAYS_OPTION =
      like(".*\\b(options?|opt|calls?|puts?|swaption|straddle|strangle|collar)\\b.*");
  private static final Predicate<String> DEAD_FLAG = like("(is)?(" + DEAD + ")" + FLAG);
  private static final Predicate<String> SAYS_YES = like(YES + "|" + DEAD);

  /** A currency under such a heading is not that of the price or the collateral. */
  private static final Predicate<String> NOT_OF_THE_PRICE =
      like(".*(broker|commission|fee(?!d)|reporting|region|route|vessel|desk|trader(s|id|name|code)?\\b|initials).*")
          .and(
              like(".*(comment|note|remark|memo|text|message|recap|info|feedback|price|px|quote|collateral|(?<!(fee|commission|brokerage) ?)rate).*")
                  .negate());

  private static final String NOT_LIVE =
      "is not a live trade's status, such as live or confirmed, nor cancelled";
  private static final String NOT_DOLLARS = "is not USD, the only currency here";
  private static final String OPTION = "is an option, not a forward";

  /**
   * In a column with such a name, a cell must be empty, usual or accepted.
   *
   * @param against the cells that are known to speak against their row, which nobody can accept
   */
  private record Rule(
      Predicate<String> column,
      Predicate<String> usual,
      Predicate<String> against,
      String complaint) {
    Rule(Predicate<String> column, Predicate<String> usual, String complaint) {
      this(column, usual, words -> !Doubt.raisedBy(words).isEmpty(), complaint);
    }

    static Rule forbidding(Predicate<String> column, Predicate<String> against, String complaint) {
      return new Rule(column, against.negate(), against, complaint);
    }

    /** One that only forbids lets any other word through. */
    boolean knowsItsWords() {
      return !usual.test("?");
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
        new Rule(
            like("(is)?(live|active)" + FLAG),
            like(YES),
            like(NO).or(SAYS_DEAD),
            "says that it is not live"),
        Rule.forbidding(
            like("(is)?(approved?|valid|included?)" + FLAG),
            like("n|no|f|false|0"),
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
            SAYS_OPTION.or(words -> !Doubt.raisedBy(words).isEmpty()),
            "is not a forward, FFA, swap or future"),
        Rule.forbidding(
            like("(product|instrument|contract|strategy|structure)(name)?"), SAYS_OPTION, OPTION),
        new Rule(
            like("(is)?option(type|style)?|putcall|callput|cp|pc|strike(price)?|premium"),
            like(NO + "|\\$? ?0( 0+)?"),
            like(".*[1-9].*|c|p|" + YES).or(SAYS_OPTION),
            "makes it an option, not a forward"));
  }

  /**
   * A column's rules, the doubts that it can raise, and the cells that have passed both. Most
   * columns have few different ones.
   */
  private record Guard(
      int place,
      String name,
      List<Rule> rules,
      List<Sign> signs,
      Set<Doubt> doubts,
      Set<String> acceptedWords,
      Set<String> passed) {
    /** A yes or a tick says what its heading says. */
    List<Doubt> raisedBy(String cell, String words) {
      List<Doubt> raised = new ArrayList<>(Doubt.raisedBy(cell));
      if (SAYS_YES.test(words)) {
        raised.addAll(Doubt.raisedBy(name));
      }
      if (signs.stream().anyMatch(sign -> sign.cell.test(words))) {
        raised.add(Doubt.CANCELLED);
      }
      raised.retainAll(doubts);
      return raised;
    }
  }

  private final List<Guard> guards = new ArrayList<>();
  private final List<Integer> statuses;
  private final List<Integer> deadFlags;
  private final boolean mayCancel;
  private final Set<Long> acceptedLines;
  private final Set<Integer> harmless;
  private final List<Integer> freePlaces = new ArrayList<>();
  private final List<Integer> unknownPlaces = new ArrayList<>();

  RowKind(Header header, Layout layout, Accepted accepted) {
    mayCancel = layout.kind() == Layout.Kind.TRADES;
    acceptedLines = accepted.lines();
    List<Rule> all = rules(mayCancel ? "" : OF_A_PRICE);
    // Others choose the names of parties and indexes, so no word in those may stop a file.
    harmless = new HashSet<>(header.placesOf(Term.COUNTERPARTY));
    harmless.addAll(header.placesOf(Term.INDEX));
    harmless.addAll(header.placesCalled(accepted.columns()));
    SetMultimap<String, String> acceptedWords = byHeading(accepted.words());
    for (int place = 0; place < header.named(); place++) {
      String name = header.nameAt(place);
      String heading = header.headingAt(place);
      Set<Doubt> doubts = EnumSet.allOf(Doubt.class);
      if (harmless.contains(place)) {
        doubts.clear();
      } else if (layout.labels().contains(name)) {
        doubts.retainAll(Set.of(Doubt.CANCELLED));
      } else if (NOT_OF_THE_PRICE.test(words(name))) {
        doubts.remove(Doubt.CURRENCY);
      }
      if (!layout.reads(name) || layout.labels().contains(name)) {
        List<Rule> rules = all.stream().filter(rule -> rule.column.test(heading)).toList();
        List<Sign> signs = SIGNS.stream().filter(sign -> sign.column.test(heading)).toList();
        guards.add(
            new Guard(place, name, rules, signs, doubts, acceptedWords.get(name), new HashSet<>()));
      }
      if (!layout.reads(name) && !harmless.contains(place)) {
        freePlaces.add(place);
        if (all.stream().noneMatch(rule -> rule.column.test(heading) && rule.knowsItsWords())
            && !header.placesOf(Term.UNIT).contains(place)) {
          unknownPlaces.add(place);
        }
      }
    }
    statuses = header.placesOf(STATUS.or(EVENT));
    deadFlags = header.placesOf(DEAD_FLAG);
  }

  private static SetMultimap<String, String> byHeading(Set<String> accepted) {
    if (accepted.size() > MOST_ACCEPTED_WORDS) {
      throw new SheetException("over 1,000 words are accepted");
    }
    SetMultimap<String, String> byHeading = HashMultimap.create();
    for (String pair : accepted) {
      String[] parts = pair.split("=", 2);
      if (parts.length < 2) {
        throw new SheetException(
            "the accepted word %s is not in the form HEADING=WORD".formatted(Row.quoted(pair)));
      }
      byHeading.put(Sheet.columnName(parts[0].strip()), words(parts[1]));
    }
    return byHeading;
  }

  /** The columns that the file is not read by, and that are not known to be harmless. */
  List<Integer> freePlaces() {
    return freePlaces;
  }

  /** Those of them in which any word passes. */
  List<Integer> unknownPlaces() {
    return unknownPlaces;
  }

  boolean isHarmless(int place) {
    return harmless.contains(place);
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
    for (Guard guard : guards) {
      String cell = row.cellAt(guard.place);
      if (Wording.isBlank(cell) || guard.passed.contains(cell)) {
        continue;
      }
      String words = words(cell);
      for (Rule rule : guard.rules) {
        if (rule.usual.test(words)) {
          continue;
        } else if (rule.against.test(words)) {
          throw row.problemAt(guard.place, rule.complaint);
        } else if (!guard.acceptedWords.contains(words)) {
          throw row.problemAt(
              guard.place,
              "%s, as far as the reader can tell; correct the row, or if that word suits a live dollar forward give --accept-word '%s=%s', which --save-layout can keep"
                  .formatted(rule.complaint, guard.name, words));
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
