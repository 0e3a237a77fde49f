package org.keelrow.protocol.rules;

import static java.util.Objects.requireNonNull;

import java.time.YearMonth;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.rules.Fixings.Revision;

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
    return counted(correction, fixings.height());
  }

  /** The same as of a height, which depends only on the blocks before it. */
  public @Nullable Seal counted(long correction, long height) {
    NavigableMap<Long, Revision> seals = seals();
    Map.Entry<Long, Revision> seal = seals.floorEntry(height - correction);
    while (seal != null
        && seals.higherKey(seal.getKey()) instanceof Long next
        && next < seal.getKey() + correction) {
      // Every seal less than that before the next one has been followed too.
      seal = seals.floorEntry(next - correction);
    }
    return seal == null ? null : sealOf(seal);
  }

  /** The height of the first seal from a height on, or the largest long if there is none yet. */
  public long firstFrom(long height) {
    return Objects.requireNonNullElse(seals().ceilingKey(height), Long.MAX_VALUE);
  }

  /** The height of the last seal before a height, or 0. */
  public long lastBefore(long height) {
    return Objects.requireNonNullElse(seals().lowerKey(height), 0L);
  }

  /**
   * When the first of the seals from a height on came to count, or the largest long if none has by
   * the last height. The work grows with the time between the two, however many seals there are.
   */
  public long firstToCount(long from, long correction, long last) {
    NavigableMap<Long, Revision> seals = seals();
    for (Long seal = seals.ceilingKey(from); seal != null && seal + correction <= last; ) {
      Long follower = seals.lowerKey(seal + correction);
      if (seal.equals(follower)) {
        return seal + correction;
      }
      seal = follower;
    }
    return Long.MAX_VALUE;
  }

  /** The test sees the seals in turn, the latest first. */
  public @Nullable Seal latest(Predicate<Seal> wanted) {
    for (Map.Entry<Long, Revision> posted : seals().descendingMap().entrySet()) {
      if (wanted.test(sealOf(posted))) {
        return sealOf(posted);
      }
    }
    return null;
  }

  /** A month that a curve leaves out keeps its last price. Null if it has never had one. */
  public @Nullable Price price(Seal curve, String index, String unit, YearMonth month) {
    Map.Entry<Long, Revision> price = prices(index, unit, month).floorEntry(curve.height);
    if (price == null) {
      return null;
    }
    Seal first = sealOf(requireNonNull(seals().ceilingEntry(price.getKey())));
    return new Price(price.getValue().value(), first.date);
  }

  /**
   * All of a month's prices, by the heights at which they were posted. A curve has the last by its
   * seal.
   */
  public NavigableMap<Long, Revision> prices(String index, String unit, YearMonth month) {
    return fixings.byHeight(publisher, index + FORWARD, unit + FORWARD, dateOf(month));
  }

  private NavigableMap<Long, Revision> seals() {
    return fixings.byHeight(publisher, SEAL, SEAL_UNIT, SEAL_DATE);
  }

  private static Seal sealOf(Map.Entry<Long, Revision> posted) {
    return new Seal(posted.getKey(), Math.clamp(posted.getValue().value(), 0, LAST_DATE));
  }
}
