package org.keelrow.drill.market;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.keelrow.drill.scenario.Scenario;
import org.keelrow.rules.ForwardTerms;

/**
 * Made-up freight indexes. Their "day" is a number of blocks, short enough that even the
 * shortest-lived contract of the scenario sees several fixings.
 */
public final class Indexes {
  private static final int FIRST_DATE = 20_000;
  private static final int PRICING_DAYS = 3;

  /** Prices stay within this part of an index's level, and so within a trader's band for marks. */
  private static final int SWING = 25;

  private final Scenario scenario;
  private final long[] levels;
  private final long dayBlocks;
  private final int window;

  Indexes(Scenario scenario) {
    this.scenario = scenario;
    this.levels =
        scenario.random("indexes").longs(scenario.book().indexes(), 500_000, 2_500_000).toArray();
    this.window = scenario.ledger().window();
    this.dayBlocks =
        Math.max(
            2L * scenario.ledger().window(),
            scenario.book().lifeBlocks().least() / (PRICING_DAYS + 1));
  }

  public int count() {
    return levels.length;
  }

  public String name(int index) {
    return "MADE-UP-" + index;
  }

  long level(int index) {
    return levels[index];
  }

  /** A price near the index's level, in cents a lot. */
  public long price(int index, SplittableRandom random) {
    long swing = levels[index] / SWING;
    return levels[index] + random.nextLong(-swing, swing + 1);
  }

  /** The date on which the block at this height falls. */
  public int dateAt(long height) {
    return FIRST_DATE + (int) Math.floorDiv(height, dayBlocks);
  }

  /** The value that the publisher posts for a date. */
  public long fixing(int index, int date) {
    return price(index, scenario.random("fixing " + index + " " + date));
  }

  /** The last days to begin a window before the cut-off, so that a prompt value delays nothing. */
  public List<Integer> pricingDates(long cutOff) {
    int last = dateAt(cutOff - window);
    return IntStream.rangeClosed(last - PRICING_DAYS + 1, last).boxed().toList();
  }

  /** The blocks for which a value must stand. Like the days, it is much shorter than a real one. */
  public long correction() {
    return window / 2;
  }

  public long longStop(long cutOff) {
    return cutOff + 2L * window;
  }

  /**
   * So many lots that a typical move is a good part of the stakes, and a large one exhausts them.
   */
  int lotsFor(int index, long stake) {
    return Math.clamp(stake / (levels[index] / SWING), 1, (int) ForwardTerms.MAX_LOTS);
  }
}
