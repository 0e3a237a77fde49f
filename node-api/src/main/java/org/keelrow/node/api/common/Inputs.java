package org.keelrow.node.api.common;

import com.google.protobuf.ByteString;
import com.linecorp.armeria.common.QueryParams;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.Set;
import org.keelrow.api.sheet.Period;
import org.keelrow.api.sheet.SheetException;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.crypto.Hash;

/** Checks of single fields. Each failure names its field. */
public final class Inputs {
  private static final int LONGEST_ECHO = 70;
  private static final int LAST_YEAR = 9999;

  private Inputs() {}

  public static void require(boolean holds, String problem) {
    if (!holds) {
      throw ApiError.invalid(problem);
    }
  }

  public static long range(String field, long value, long least, long most) {
    if (value < least || value > most) {
      boolean noLimit = value < least && most >= Integer.MAX_VALUE;
      throw ApiError.invalid(
          field + " must be " + (noLimit ? "at least " + least : "from " + least + " to " + most));
    }
    return value;
  }

  public static long cents(String field, long value) {
    return range(field, value, 0, In.MAX_CENTS);
  }

  /** For an amount that may be 0, which one that is left out must not be taken for. */
  public static long given(String field, boolean present, long value) {
    require(present, field + " is required, even if it is 0");
    return cents(field, value);
  }

  /** Money that is to move. */
  public static long payment(String field, long cents) {
    require(cents > 0, field + " must be at least one cent");
    return cents(field, cents);
  }

  public static long positive(String field, long value) {
    return range(field, value, 1, In.MAX_CENTS);
  }

  public static int index(String field, int value) {
    return (int) range(field, value, 0, Integer.MAX_VALUE);
  }

  public static int number(String field, String text) {
    require(text.matches("[0-9]{1,9}"), field + " must be a number");
    return Integer.parseInt(text);
  }

  /** One line that survives encoding, which half of a surrogate pair from JSON would not. */
  public static String text(String field, String value, int mostBytes) {
    int bytes = 0;
    for (int at = 0; at < value.length() && bytes <= mostBytes; ) {
      int point = value.codePointAt(at);
      if (Character.isISOControl(point) || Character.getType(point) == Character.SURROGATE) {
        throw ApiError.invalid(field + " has a character that is not text");
      }
      bytes += point < 0x80 ? 1 : point < 0x800 ? 2 : point < 0x10000 ? 3 : 4;
      at += Character.charCount(point);
    }
    if (bytes > mostBytes) {
      throw ApiError.invalid(field + " is longer than " + mostBytes + " bytes");
    }
    return value;
  }

  static Blob blob(String field, ByteString value, int mostBytes) {
    range("the length of " + field, value.size(), 0, mostBytes);
    return new Blob(value.toByteArray());
  }

  public static Hash hash(String field, String hex) {
    try {
      return Hash.parse(hex);
    } catch (Malformed _) {
      throw ApiError.invalid(field + " must be 64 hex digits");
    }
  }

  /** Days since 1970. */
  public static int date(String field, String text) {
    try {
      LocalDate date = LocalDate.parse(text);
      range("the year of " + field, date.getYear(), LocalDate.EPOCH.getYear(), LAST_YEAR);
      return (int) date.toEpochDay();
    } catch (DateTimeException _) {
      throw ApiError.invalid(field + " must be a date as YYYY-MM-DD, not " + quoted(text));
    }
  }

  public static YearMonth month(String text) {
    try {
      YearMonth month = YearMonth.parse(text);
      range("the year of month", month.getYear(), LocalDate.EPOCH.getYear(), LAST_YEAR);
      return month;
    } catch (DateTimeException _) {
      throw ApiError.invalid("month must be YYYY-MM, not " + quoted(text));
    }
  }

  /** A month as YYYY-MM, or a quarter or a year. */
  public static Period period(String text) {
    try {
      Period period = Period.read(text);
      month(period.months() == 1 ? text : period.first().toString());
      return period;
    } catch (SheetException _) {
      throw ApiError.invalid("month must be YYYY-MM, YYYY-Q1 or Cal-YYYY, not " + quoted(text));
    }
  }

  /** Refuses a URL's parameter that is unknown or repeated. */
  public static void parameters(QueryParams given, Set<String> known) {
    for (String name : given.names()) {
      require(known.contains(name), "there is no parameter " + quoted(name));
      require(given.getAll(name).size() == 1, name + " is given more than once");
    }
  }

  /** A client's text, cut short for use in a message. */
  public static String quoted(String text) {
    return "'" + text.substring(0, Math.min(text.length(), LONGEST_ECHO)) + "'";
  }
}
