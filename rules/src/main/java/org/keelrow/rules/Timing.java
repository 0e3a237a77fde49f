package org.keelrow.rules;

import java.time.LocalDate;
import java.time.YearMonth;
import java.util.function.Predicate;
import org.keelrow.protocol.rules.Fixings;

/**
 * Whether a forward that is yet to open fits the calendar. Trust and people go by the same answer.
 *
 * @param fixings must know when each date begins
 */
public record Timing(StripTerms terms, Fixings fixings) {
  /** A cut-off is late once this many days have passed after its month. Three are usual. */
  private static final int LATE_DAYS = 7;

  /** An index is live while it has a value that is no older than this. */
  private static final int LIVE_DAYS = 31;

  /** Why opening it needs a person's yes. Empty if it does not. */
  public String doubt() {
    if (any(month -> new Pricing(month, fixings).isOver())) {
      return "its month is over, so the settlement price is already known";
    }
    return isRehearsal() ? "" : misfit();
  }

  /** How a cut-off does not fit its month. Empty if each does, or if the ledger has no times. */
  public String misfit() {
    if (any(this::isEarly)) {
      return "it matures before its last pricing date, so the later dates will be left out";
    }
    return any(this::isLate)
        ? "it matures over a week after its month, and holds the collateral until then"
        : "";
  }

  /**
   * An index that is not live has no calendar to keep, so a demo or a trial may run a month of it
   * in minutes: one that has begun, or one that begins only after the forward has ended.
   */
  private boolean isRehearsal() {
    boolean apart =
        any(this::isEarly)
            ? !any(month -> month.longStop() >= fixings.startOf(month.dates().first()))
            : fixings.startOf(terms.first().dates().first()) <= fixings.height();
    return apart && !new Pricing(terms.first(), fixings).hasAValueWithin(LIVE_DAYS);
  }

  private boolean isEarly(ForwardTerms month) {
    return month.cutOff() < fixings.startOf(month.dates().all().getLast());
  }

  private boolean isLate(ForwardTerms month) {
    YearMonth last = YearMonth.from(LocalDate.ofEpochDay(month.dates().all().getLast()));
    int after = (int) last.atEndOfMonth().toEpochDay() + 1;
    long latest = fixings.startOf(after + LATE_DAYS);
    return latest != 0 && month.cutOff() > latest;
  }

  private boolean any(Predicate<ForwardTerms> test) {
    return terms.months().stream().anyMatch(test);
  }
}
