package org.keelrow.api.sheet;

import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What free text can have against a row. One word raises it, wherever it stands, and no other word
 * takes it back. Only the user can, with {@link Accepted}. It guards titles, and the columns whose
 * unknown words are all accepted. See journal/file-doubts.md.
 */
enum Doubt {
  CANCELLED(
      "may be cancelled",
      Wording.DEAD
          + "|(canc(el|l)|cxl|cncl|void|delet|reject|withdr[ae]w|revers|terminat|rescind|revok|novat"
          + "|supersed|duplicat|erron|abort|ann?ul|storn|gestorn|geannul|makuler|ακυρ|άκυρ)\\p{L}*"
          + "|fail(ed|s)?|declined|dupe?s?|errors?|mistakes?|mistaken(ly)?|invalid|scratch(ed)?|scrapped|killed|pulled"
          + "|unwound|expired|lapsed|removed|ignored?|disregard|re ?booked|replaced|inactive"
          + "|unconfirmed|indicative|on hold|on subs|torn up|fell through|(called|deal|trade|is) off"
          + "|no (trade|deal)|(not|never|no longer|don t|dont) (to |be |yet |a ){0,3}"
          + "(book(ed)?|traded?|done|live|valid|agreed|confirmed|executed?|import(ed)?|enter"
          + "|used?|send|post(ed)?|settled?|approved?|open(ed)?|process(ed)?)"),
  CURRENCY("may not be in USD", Wording.OTHER_CURRENCY + "|ws|worldscale"),
  OPTION(
      "may be an option",
      "options?|swaptions?|straddles?|strangles?|collars?|strike|puts?(?! (through|on|in|up)\\b)"
          + "|^calls?$|(?<=\\d )calls?|call (spread|\\d+)"),
  /** No word raises it. */
  UNKNOWN("may differ from the rows above", "(?!)");

  /** It goes on from "the row". */
  final String meaning;

  @SuppressWarnings("ImmutableEnumChecker") // It holds only a pattern.
  private final Predicate<String> raised;

  Doubt(String meaning, String words) {
    this.meaning = meaning;
    raised = Pattern.compile("(?<!\\p{L})(" + words + ")(?!\\p{L})").asPredicate();
  }

  static List<Doubt> raisedBy(String text) {
    String words = Wording.allWords(text);
    return Stream.of(values()).filter(doubt -> doubt.raised.test(words)).toList();
  }
}
