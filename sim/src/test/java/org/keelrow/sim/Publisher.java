package org.keelrow.sim;

import java.util.List;
import org.keelrow.protocol.chain.Item;
import org.keelrow.rules.ForwardTerms;

/**
 * The outsider's index values. It may be prompt, late or silent, misspells the name, uses another
 * unit or none, declares holidays, and slips just before a forward would mature.
 */
final class Publisher {
  static final List<String> SPELLINGS = List.of(Workload.INDEX, Workload.INDEX, "Made - UP");

  private static final long PRICE = 2_000_00;

  private final World world;
  private final Dice dice;
  private final int slipPercent;
  private long revision;

  Publisher(World world) {
    this.world = world;
    dice = world.dice.fork();
    slipPercent = dice.oneOf(0, 30, 80);
  }

  void schedule() {
    int postPercent = dice.oneOf(0, 60, 100, 100, 100);
    long end = world.plan.blocks() * Clock.BLOCK / dice.oneOf(1, 1, 10);
    for (int date : Workload.DATES.all()) {
      if (dice.percent(postPercent)) {
        world.clock.at(dice.between(0, end), () -> post(date, price()));
      }
    }
    for (int i = dice.below(3); i > 0; i--) {
      world.clock.at(dice.between(0, end), () -> post(anyDate(), price()));
    }
  }

  /** A tenth of the value, and then corrections, around the forward's cut-off or long-stop. */
  void onOpen(ForwardTerms terms) {
    if (!dice.percent(slipPercent)) {
      return;
    }
    int date = anyDate();
    long height = (dice.percent(75) ? terms.cutOff() : terms.longStop()) - dice.between(1, 3);
    for (int i = dice.oneOf(0, 1, 1, 2); i >= 0; i--) {
      long value = i > 0 || dice.percent(20) ? price() / 10 : price();
      world.clock.after((height - world.height() - 1) * Clock.BLOCK, () -> post(date, value));
      height += dice.between(1, world.window());
    }
  }

  /** Values that come in time, or just too late, or not at all. */
  void onMonthOfAStrip(ForwardTerms month) {
    for (int i = dice.below(3); i > 0; i--) {
      int date = dice.pick(month.dates().all());
      long blocks = dice.between(0, month.longStop() - world.height() + 1);
      world.clock.after(blocks * Clock.BLOCK, () -> post(date, price()));
    }
  }

  private void post(int date, long value) {
    String index = dice.pick(SPELLINGS);
    Item fixing =
        switch (dice.below(15)) {
          case 0 -> new Item.PostFixing(index, date, ++revision, value / 2);
          case 1 -> new Item.PostFixing(index, date, ++revision, value * 2, "tonne", false);
          case 2 -> new Item.PostFixing(index, date, ++revision, 0, "", true);
          default -> new Item.PostFixing(index, date, ++revision, value, "day", false);
        };
    world.chain.submitNow(world.plan.outsider(), fixing);
  }

  private int anyDate() {
    return dice.pick(Workload.DATES.all());
  }

  private long price() {
    return dice.between(PRICE * 94 / 100, PRICE * 106 / 100);
  }
}
