package org.keelrow.drill.market;

import java.time.YearMonth;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.keelrow.drill.scenario.Scenario;

/**
 * The made-up forward prices of a scenario, and the terms of the portfolios that follow them. Curve
 * 0 is the first, and each phase with a {@code curve_move} has the next.
 */
public final class CurvePlan {
  public static final YearMonth FIRST_MONTH = YearMonth.of(2030, 1);
  public static final int MONTHS = 2;
  public static final long CUSHION_PPM = 1_500_000;

  /** No drill gets this far, so no month of a portfolio matures. */
  public static final long CUT_OFF = 10_000_000_000L;

  private static final double MILLION = 1e6;
  private static final int FEWEST_LOTS = 4;

  /** By curve and index, the first month's price. */
  private final List<long[]> levels = new ArrayList<>();

  private final List<Scenario.Phase> moves;
  private final long day;
  private final long marginPpm;

  CurvePlan(Scenario scenario, Indexes indexes) {
    moves = scenario.phases().stream().filter(phase -> phase.curveMove() > 0).toList();
    day = 3L * scenario.ledger().window();
    // A margin step that would take a whole stake needs a person.
    double largest = moves.stream().mapToDouble(Scenario.Phase::curveMove).max().orElse(0);
    marginPpm = Math.max(200_000, Math.round(largest * MILLION * 4 / 3));
    long[] prices = new long[indexes.count()];
    Arrays.setAll(prices, indexes::level);
    levels.add(prices.clone());
    for (Scenario.Phase phase : moves) {
      SplittableRandom random = scenario.random("curve " + phase.name());
      boolean up = false;
      for (int index = 0; index < prices.length; index++) {
        up = index % 2 == 0 ? random.nextBoolean() : !up;
        long move = (long) Math.ceil(prices[index] * phase.curveMove());
        prices[index] = Math.max(1, prices[index] + (up ? move : -move));
      }
      levels.add(prices.clone());
    }
  }

  /** The phases that move the curve, in order. */
  public List<Scenario.Phase> moves() {
    return moves;
  }

  /** The blocks in a portfolio's day. */
  public long day() {
    return day;
  }

  /** For how many blocks a curve must stand before it counts. */
  public long correction() {
    return day / 6;
  }

  public long marginPpm() {
    return marginPpm;
  }

  /** In cents a lot. Each month is a little dearer than the one before. */
  public long price(int curve, int index, int month) {
    return levels.get(curve)[index] * (50 + month) / 50;
  }

  /** So many lots of each month that their target is about this stake. */
  int lotsFor(int index, long stake) {
    return (int) Math.max(FEWEST_LOTS, stake / stakeFor(index, 1));
  }

  /** The target for so many lots of each month, at the first curve. */
  long stakeFor(int index, int lots) {
    double worth = 0;
    for (int month = 0; month < MONTHS; month++) {
      worth += (double) lots * price(0, index, month);
    }
    return (long) Math.ceil(worth * targetShare());
  }

  /** What a portfolio's lease may grow to, with all that one end may have paid by then. */
  long mostNeeded(Deal deal) {
    double rise = 1;
    double paid = 0;
    for (Scenario.Phase phase : moves) {
      paid += rise * phase.curveMove() / targetShare();
      rise *= 1 + phase.curveMove();
    }
    return (long) Math.ceil(deal.firstStake() * (2 * rise + paid));
  }

  private double targetShare() {
    return marginPpm / MILLION * CUSHION_PPM / MILLION;
  }
}
