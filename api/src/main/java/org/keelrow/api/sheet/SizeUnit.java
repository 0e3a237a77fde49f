package org.keelrow.api.sheet;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.keelrow.api.v1.Forward;

/** What a size in a file is counted in. */
enum SizeUnit {
  LOTS("lots?"),
  DAYS("d|days?"),
  KILOTONNES("km?t"),
  TONNES("m?ts?|(metric ?)?ton(ne)?s?"),
  CONTAINERS("feus?|containers?"),
  /** No forward is counted in these. */
  OTHER("teus?|bbls?|barrels?|kgs?|cbm|months?");

  static final String ANY =
      Stream.of(values()).map(unit -> unit.words.pattern()).collect(joining("|"));

  private static final BigDecimal TONNES_A_LOT = BigDecimal.valueOf(1000);

  private final Pattern words;

  SizeUnit(String words) {
    this.words = Pattern.compile(words, Pattern.CASE_INSENSITIVE);
  }

  static Optional<SizeUnit> called(String word) {
    return Stream.of(values()).filter(unit -> unit.words.matcher(word).matches()).findFirst();
  }

  /** Whether so many of these are just those lots. */
  boolean measures(BigDecimal count, Lots lots) {
    Forward.Unit quoted = Lots.quoted(lots.unit());
    boolean suits =
        switch (this) {
          case LOTS -> true;
          case DAYS -> quoted == Forward.Unit.DAY;
          case KILOTONNES, TONNES -> quoted == Forward.Unit.TONNE;
          case CONTAINERS -> quoted == Forward.Unit.CONTAINER;
          case OTHER -> false;
        };
    return suits
        && count.compareTo(this == TONNES ? lots.size().multiply(TONNES_A_LOT) : lots.size()) == 0;
  }
}
