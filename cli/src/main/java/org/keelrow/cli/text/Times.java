package org.keelrow.cli.text;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** Turns block heights into times and back, given the ledger's own time at {@code height}. */
public record Times(Instant now, long height, int blockMs) {
  private static final Pattern SPAN = Pattern.compile("(\\d{1,7})(ms|s|m|h|d)");
  private static final DateTimeFormatter CLOCK =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss").withZone(ZoneOffset.UTC);

  /** Reads 500ms, 90s, 15m, 48h or 30d. */
  public static Duration parseSpan(String text) {
    Matcher span = SPAN.matcher(text);
    if (!span.matches()) {
      throw new TypeConversionException(
          "'" + text + "' is not a time such as 90s, 15m, 48h or 30d");
    }
    long count = Long.parseLong(span.group(1));
    return switch (span.group(2)) {
      case "ms" -> Duration.ofMillis(count);
      case "s" -> Duration.ofSeconds(count);
      case "m" -> Duration.ofMinutes(count);
      case "h" -> Duration.ofHours(count);
      default -> Duration.ofDays(count);
    };
  }

  /** Rounded down, in a unit of which there are at least two. */
  public static String span(Duration span) {
    if (span.toDays() > 2) {
      return span.toDays() + " days";
    } else if (span.toHours() >= 2) {
      return span.toHours() + " h";
    } else if (span.toMinutes() >= 2) {
      return span.toMinutes() + " min";
    }
    return span.toSeconds() >= 2 ? span.toSeconds() + " s" : span.toMillis() + " ms";
  }

  public String blocks(long count) {
    return span(lengthOf(count));
  }

  /** "in 47 h", "now" or "at least 20 s ago", since the ledger may have stood still meanwhile. */
  public String relative(long block) {
    if (block == height) {
      return "now";
    }
    return block > height
        ? "in " + blocks(block - height)
        : "at least " + blocks(height - block) + " ago";
  }

  /**
   * "in 47 h (block 86,412)", with the date too if it is days ahead. The API gives 0 for "not
   * known".
   */
  public String when(long block) {
    if (block == 0) {
      return "not known";
    }
    Duration away = lengthOf(block - height);
    String date =
        away.toDays() > 2 ? LocalDate.ofInstant(now.plus(away), ZoneOffset.UTC) + ", " : "";
    return relative(block) + " (" + date + "block " + Words.number(block) + ")";
  }

  /** When a block is due in UTC, if every one until then takes its usual time. */
  public String clock(long block) {
    return CLOCK.format(now.plus(lengthOf(block - height)));
  }

  /** A time as the API gives it, in the same form. */
  public static String clock(String time) {
    return CLOCK.format(Instant.parse(time));
  }

  /** Rounded up, and no more than a policy can hold. */
  public int blocksIn(Duration span) {
    return Math.clamp(Math.ceilDiv(span.toMillis(), blockMs), 0, Integer.MAX_VALUE);
  }

  public long heightAt(Instant time) {
    return height + Math.ceilDiv(Duration.between(now, time).toMillis(), blockMs);
  }

  /** A cut-off may be any height, so this stops at what a date can hold. */
  private Duration lengthOf(long blocks) {
    long most = Duration.ofDays(365L * 5000).toMillis() / blockMs;
    return Duration.ofMillis(Math.clamp(blocks, -most, most) * blockMs);
  }
}
