package org.keelrow.cli.text;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.keelrow.api.sheet.Lots;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.PartyRef;

/** Small pieces of text. */
public final class Words {
  private static final int SHORT_ID = 10;
  private static final Pattern CONTROLS = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");

  private Words() {}

  /** Keeps what another party wrote from moving the cursor or starting a line of its own. */
  public static String plain(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) < ' ' || text.charAt(i) > '~') {
        return CONTROLS.matcher(text).replaceAll("?");
      }
    }
    return text;
  }

  public static String number(long number) {
    return grouped(Long.toString(number));
  }

  /** Puts commas into a plain decimal. A formatter would take most of a long list's time. */
  static String grouped(String decimal) {
    StringBuilder text = new StringBuilder(decimal);
    int first = decimal.startsWith("-") ? 1 : 0;
    int point = decimal.indexOf('.');
    for (int at = (point < 0 ? decimal.length() : point) - 3; at > first; at -= 3) {
      text.insert(at, ',');
    }
    return text.toString();
  }

  /** "1 lot", "2 lots". */
  public static String count(long number, String noun) {
    return number(number) + " " + noun + (number == 1 ? "" : "s");
  }

  /** Fifteen half days are "7.5". */
  public static String size(long lots, Forward.Unit unit) {
    return grouped(new Lots(lots, unit).size().toPlainString());
  }

  public static String lots(long lots, Forward.Unit unit) {
    String size = size(lots, unit);
    return size + (size.equals("1") ? " lot" : " lots");
  }

  /** What a price is for. */
  public static String unit(Forward.Unit unit) {
    return of(Lots.quoted(unit));
  }

  /** HANDED_OFF is "handed off". */
  public static String of(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  /** The start of an id, which commands take in place of the whole. */
  public static String id(String id) {
    return id.substring(0, Math.min(id.length(), SHORT_ID));
  }

  public static String path(List<PartyRef> parties) {
    return parties.stream().map(PartyRef::getName).collect(joining(" > "));
  }

  /** As one word of a shell command. */
  public static String quoted(String word) {
    return word.matches("[\\w@%+=:,./-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
  }
}
