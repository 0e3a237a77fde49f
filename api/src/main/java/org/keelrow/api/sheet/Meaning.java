package org.keelrow.api.sheet;

import java.time.LocalDate;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.Forward;

/**
 * What a row is taken to say, by the columns that its file is read by. See {@link Row#mustMean}.
 *
 * @param index empty if the row is about none, as is the counterparty
 * @param day the date of a fixing or a curve
 */
public record Meaning(
    String index,
    String counterparty,
    @Nullable Period period,
    @Nullable LocalDate day,
    Forward.@Nullable Unit unit,
    @Nullable Position position) {
  /** For a row that names something, and has no terms. */
  public static final Meaning NO_TERMS = new Meaning("", "", null, null, null, null);

  public static Meaning ofTrade(
      String index, String counterparty, @Nullable Period period, @Nullable Position position) {
    Forward.Unit unit = position == null ? null : Lots.quoted(position.unit());
    return new Meaning(index, counterparty, period, null, unit, position);
  }

  public static Meaning ofCurvePrice(
      String index, Period period, @Nullable LocalDate day, Forward.Unit unit) {
    return new Meaning(index, "", period, day, unit, null);
  }

  /** A holiday has no unit. */
  public static Meaning ofFixing(String index, LocalDate day, Forward.@Nullable Unit unit) {
    return new Meaning(index, "", null, day, unit, null);
  }

  /** It goes on from "this is". */
  @Override
  public String toString() {
    if (index.isEmpty()) {
      return "a row to act on";
    }
    String when = period == null ? "" : " for " + period + (period.months() == 1 ? " alone" : "");
    if (!counterparty.isEmpty()) {
      return "a live dollar forward on %s%s, with %s%s"
          .formatted(index, when, counterparty, position == null ? "" : ": " + position.inWords());
    }
    return "the %s of %s%s%s%s"
        .formatted(
            period == null ? "value" : "forward price",
            index,
            when,
            day == null ? "" : " on " + day,
            unit == null ? "" : ", in dollars a " + unit.name().toLowerCase(Locale.ROOT));
  }
}
