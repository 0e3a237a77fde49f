package org.keelrow.drill.scenario;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Whose process a fault hits, or a machine runs.
 *
 * @param number which hub, trader, keeper, replica or site; 0 for the other kinds
 */
public record Target(Kind kind, int number) {
  private static final Pattern NUMBERED =
      Pattern.compile("(hub|trader|keeper|ledger|site|camp|rest):(\\d{1,9})");

  /** The first seven come with a number. */
  public enum Kind {
    HUB,
    TRADER,
    KEEPER,
    LEDGER,
    SITE,
    /** A hub, and the keepers that it then has to itself. */
    CAMP,
    /** Every node and keeper outside that camp. */
    REST,
    TRADER_ALL,
    KEEPER_ALL,
    LEDGER_LEADER,
    LEDGER_ALL,
    ANY,
    ALL
  }

  static Optional<Target> parse(String text) {
    Matcher numbered = NUMBERED.matcher(text);
    if (numbered.matches()) {
      Kind kind = Kind.valueOf(numbered.group(1).toUpperCase(Locale.ROOT));
      return Optional.of(new Target(kind, Integer.parseInt(numbered.group(2))));
    }
    return Stream.of(Kind.values())
        .map(kind -> new Target(kind, 0))
        .filter(target -> target.toString().equals(text))
        .findFirst();
  }

  /** Whether it parts a hub and its keepers from everyone else. */
  boolean setsAHubApart() {
    return kind == Kind.CAMP || kind == Kind.REST;
  }

  @Override
  public String toString() {
    String word = kind.name().toLowerCase(Locale.ROOT).replace('_', ':');
    return switch (kind) {
      case HUB, TRADER, KEEPER, LEDGER, SITE, CAMP, REST -> word + ":" + number;
      case TRADER_ALL, KEEPER_ALL, LEDGER_LEADER, LEDGER_ALL, ANY, ALL -> word;
    };
  }
}
