package org.keelrow.protocol.rules;

import java.time.YearMonth;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.rules.Fixings.Posting;

/**
 * A publisher's forward curves, which are made of ordinary fixings. A month's price is a revision
 * of {@code INDEX/F} on that month's first day. A <i>seal</i> is a revision of {@code CURVE} whose
 * value is the curve's date, and a curve is the prices as of a seal's block. Both have units that
 * no index can have, so nothing settles on them. See journal/forward-curves.md.
 */
public record Curves(Fixings fixings, int publisher) {
  /** Ends the name and the unit of a price. */
  public static final String FORWARD = "/F";

  public static final String SEAL = "CURVE";
  public static final String SEAL_UNIT = FORWARD;
  public static final int SEAL_DATE = 0;

  /** 31 December 9999. The ledger takes any number as a seal's value. */
  private static final int LAST_DATE = 2_932_896;

  /** One curve, by the block of its seal and the date that its publisher gave it. */
  public record Seal(long height, int date) {}

  /** A month's price for a whole lot, with the date of the curve that set it. */
  public record Price(long value, int date) {}

  /** Whether a fixing in this unit is a price or a seal, and no value of an index. */
  public static boolean hasUnit(String unit) {
    return unit.endsWith(FORWARD);
  }

  /** The date under which a month's price is posted. */
  public static int dateOf(YearMonth month) {
    return Math.toIntExact(month.atDay(1).toEpochDay());
  }

  /** The latest, even if it may still be corrected. */
  public @Nullable Seal newest() {
    return latest(_ -> true);
  }

  /** The latest that no other has followed for so many blocks. */
  public @Nullable Seal counted(long correction) {
    long[] until = {fixings.height()};
    return latest(
        seal -> {
          boolean stood = seal.height + correction <= until[0];
          until[0] = Math.min(until[0], seal.height);
          return stood;
        });
  }

  /** The test sees the seals in turn, the latest first. */
  public @Nullable Seal latest(Predicate<Seal> wanted) {
    for (Posting posting : fixings.latestFirst(publisher, SEAL, SEAL_UNIT, SEAL_DATE)) {
      if (posting.value().isPresent()) {
        Seal seal =
            new Seal(posting.height(), Math.clamp(posting.value().getAsLong(), 0, LAST_DATE));
        if (wanted.test(seal)) {
          return seal;
        }
      }
    }
    return null;
  }

  /** A month that a curve leaves out keeps its last price. Null if it has never had one. */
  public @Nullable Price price(Seal curve, String index, String unit, YearMonth month) {
    for (Posting posting :
        fixings.latestFirst(publisher, index + FORWARD, unit + FORWARD, dateOf(month))) {
      if (posting.height() <= curve.height && posting.value().isPresent()) {
        return new Price(posting.value().getAsLong(), firstFrom(posting.height(), curve).date);
      }
    }
    return null;
  }

  private Seal firstFrom(long height, Seal known) {
    Seal[] first = {known};
    latest(
        seal -> {
          if (seal.height >= height && seal.height < first[0].height) {
            first[0] = seal;
          }
          return seal.height < height;
        });
    return first[0];
  }
}
