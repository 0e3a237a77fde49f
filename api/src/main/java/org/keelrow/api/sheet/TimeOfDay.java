package org.keelrow.api.sheet;

import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The time after a date. With a zone it makes an instant, whose day depends on where one is. */
final class TimeOfDay {
  private static final Pattern TIME =
      Pattern.compile(
          "(?i)[T ](?<hour>\\d\\d?):(?<minute>\\d\\d)[:.,\\d]*+\\h*+((?<half>[ap])\\.?m\\b\\.?)?\\h*+(?<zone>.*)$");

  /** Between these hours UTC it is the same day from California to Japan. */
  private static final int DAY_BEGINS = 8;

  private static final int DAY_ENDS = 14;

  private TimeOfDay() {}

  static String removeFrom(String text) {
    return TIME.matcher(text).replaceFirst("");
  }

  /** The day that a cell means, given the date that is written in it. */
  static LocalDate dayOf(String cell, LocalDate written, Optional<ZoneId> stated) {
    Matcher time = TIME.matcher(cell);
    if (!time.find() || time.group("zone").isEmpty()) {
      return written;
    }
    int hour = Integer.parseInt(time.group("hour"));
    int minute = Integer.parseInt(time.group("minute"));
    if (time.group("half") != null) {
      hour = hour % 12 + (time.group("half").equalsIgnoreCase("p") ? 12 : 0);
    }
    // A date with no time is often written as a midnight, in whatever zone.
    if (hour == 0 && minute == 0) {
      return written;
    }
    if (stated.isPresent()) {
      try {
        var instant = written.atTime(hour, minute).atZone(ZoneId.of(time.group("zone")));
        return instant.withZoneSameInstant(stated.get()).toLocalDate();
      } catch (DateTimeException unreadable) {
        throw new SheetException("does not end in a time such as 17:30Z or 17:30+01:00");
      }
    }
    // A Sunday's noon is more likely the start of Monday in Auckland.
    if (hour >= DAY_BEGINS && hour < DAY_ENDS && written.getDayOfWeek() != DayOfWeek.SUNDAY) {
      return written;
    }
    throw new SheetException(
        "is ambiguous: it could be %s or %s; correct the file, or give the zone of its days (--time-zone), such as Europe/London"
            .formatted(written, written.plusDays(hour < DAY_BEGINS ? -1 : 1)));
  }
}
