package org.keelrow.api.sheet;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The time after a date. With a zone it makes an instant, whose day depends on where one is. */
final class TimeOfDay {
  private static final Pattern TIME =
      Pattern.compile(
          "(?i)[T ](?<hour>\\d\\d?):(?<minute>\\d\\d)(?<rest>[:.,\\d]*+)\\h*+((?<half>[ap])\\.?m\\b\\.?)?\\h*+(?<zone>.*)$");

  private TimeOfDay() {}

  static String removeFrom(String text) {
    return TIME.matcher(text).replaceFirst("");
  }

  /** Whether it has a zone, and is not one of the midnights that exporters write for a date. */
  static boolean isPlainlyAnInstant(String cell) {
    Matcher time = TIME.matcher(cell);
    return time.find()
        && !time.group("zone").isEmpty()
        && !(hourOf(time) == 0 && (time.group("minute") + time.group("rest")).matches("[0:.,]*"));
  }

  /**
   * The day that a cell means, given the date that is written in it.
   *
   * @param amongInstants whether a cell of its column {@link #isPlainlyAnInstant}
   */
  static LocalDate dayOf(
      String cell, LocalDate written, Optional<ZoneId> stated, BooleanSupplier amongInstants) {
    Matcher time = TIME.matcher(cell);
    if (!time.find() || time.group("zone").isEmpty()) {
      return written;
    } else if (stated.isEmpty()) {
      if (isPlainlyAnInstant(cell)) {
        throw new SheetException(
            "is ambiguous: it could be %s or %s; correct the file, or give the zone of its days (--time-zone), such as Europe/London"
                .formatted(written, written.plusDays(hourOf(time) < 10 ? -1 : 1)));
      }
      return written;
    }
    LocalDate there;
    try {
      there =
          written
              .atTime(LocalTime.of(hourOf(time), Integer.parseInt(time.group("minute"))))
              .atZone(ZoneId.of(time.group("zone")))
              .withZoneSameInstant(stated.get())
              .toLocalDate();
    } catch (DateTimeException unreadable) {
      throw new SheetException("does not end in a time such as 17:30Z or 17:30+01:00");
    }
    if (!there.equals(written) && !isPlainlyAnInstant(cell) && !amongInstants.getAsBoolean()) {
      throw new SheetException(
          "is ambiguous: it is %s as a date, and %s as a time in %s; write the date alone, or leave out --time-zone if these midnights are dates"
              .formatted(written, there, stated.get()));
    }
    return there;
  }

  private static int hourOf(Matcher time) {
    int hour = Integer.parseInt(time.group("hour"));
    String half = time.group("half");
    return half == null ? hour : hour % 12 + (half.equalsIgnoreCase("p") ? 12 : 0);
  }
}
