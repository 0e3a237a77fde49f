package org.keelrow.sim;

import java.time.YearMonth;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.rules.Curves;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.Lots;
import org.keelrow.rules.PortfolioTerms;

/**
 * The outsider's curves and index values for portfolios. It may be prompt, late, wrong or silent,
 * and its prices drift or jump.
 */
final class CurvePublisher {
  static final List<String> INDEXES = List.of("cape", "panamax");
  static final YearMonth FIRST_MONTH = YearMonth.of(1971, 1);
  static final long PRICE = 1_000_00;

  private final World world;
  private final Dice dice;
  private final int indexes;
  private final int months;
  private final Map<Lots.Slot, Long> prices = new TreeMap<>();
  private final int stepPercent;
  private final int slipPercent;
  private long revision;

  CurvePublisher(World world, Dice dice, int indexes, int months) {
    this.world = world;
    this.dice = dice;
    this.indexes = indexes;
    this.months = months;
    stepPercent = dice.oneOf(3, 10, 10, 18);
    slipPercent = dice.oneOf(0, 0, 20);
  }

  /**
   * A curve every so many blocks, for as long as anything may read one.
   *
   * @param silence for how many blocks it stays silent, if it falls so
   */
  void schedule(long apart, long silence, BooleanSupplier wanted) {
    for (int n = 0; n < indexes * months; n++) {
      Lots.Slot slot = new Lots.Slot(n % indexes, n / indexes);
      prices.put(slot, PRICE);
      if (n == 0 || dice.percent(90)) {
        post(slot, PRICE);
      }
    }
    world.clock.after(Clock.BLOCK, this::seal);
    long silentFrom = dice.percent(15) ? dice.between(2, world.plan.blocks()) : Long.MAX_VALUE;
    int missPercent = dice.oneOf(0, 0, 30);
    world.clock.every(
        apart * Clock.BLOCK,
        () -> {
          boolean isSilent = world.height() >= silentFrom && world.height() - silentFrom < silence;
          if (!isSilent && !dice.percent(missPercent)) {
            world.clock.after(dice.between(1, dice.oneOf(1, 1, 3) * Clock.BLOCK), this::curve);
          }
          return wanted.getAsBoolean();
        });
  }

  /** Each month gets a few values or none, in time or too late. */
  void onOpen(PortfolioTerms terms) {
    for (Lots.Slot slot : prices.keySet()) {
      ForwardTerms month = terms.month(slot.index(), slot.month());
      for (int i = dice.below(3); i > 0; i--) {
        int date = dice.pick(month.dates().all());
        world.clock.after(
            dice.between(1, month.longStop() - world.height() + 1) * Clock.BLOCK,
            () -> submit(month.index(), date, price(slot), "day"));
      }
    }
  }

  long price(Lots.Slot slot) {
    return prices.getOrDefault(slot, PRICE);
  }

  private void curve() {
    Lots.Slot slot =
        dice.percent(50) ? new Lots.Slot(0, 0) : dice.pick(List.copyOf(prices.keySet()));
    int most = dice.percent(8) ? 60 : stepPercent;
    long next =
        Math.clamp(price(slot) * (100 + dice.between(-most, most)) / 100, PRICE / 4, PRICE * 4);
    prices.put(slot, next);
    if (dice.percent(slipPercent)) {
      post(slot, next * 3);
      seal();
      world.clock.after(dice.between(1, 3) * Clock.BLOCK, () -> sealed(slot, next));
    } else {
      sealed(slot, next);
    }
  }

  private void sealed(Lots.Slot slot, long price) {
    post(slot, price);
    seal();
  }

  private void post(Lots.Slot slot, long price) {
    int date = Curves.dateOf(FIRST_MONTH.plusMonths(slot.month()));
    submit(INDEXES.get(slot.index()) + Curves.FORWARD, date, price, "day" + Curves.FORWARD);
  }

  private void seal() {
    submit(Curves.SEAL, Curves.SEAL_DATE, 1, Curves.SEAL_UNIT);
  }

  private void submit(String index, int date, long value, String unit) {
    world.chain.submitNow(
        world.plan.outsider(), new Item.PostFixing(index, date, ++revision, value, unit, false));
  }
}
