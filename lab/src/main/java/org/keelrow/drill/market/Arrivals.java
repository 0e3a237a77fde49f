package org.keelrow.drill.market;

import java.util.SplittableRandom;
import org.keelrow.drill.scenario.Scenario;

/** The times of a Poisson process within one phase, in nanoseconds from the phase's start. */
public final class Arrivals {
  private final SplittableRandom random;
  private final double meanGap;
  private final double end;
  private double next;

  public Arrivals(SplittableRandom random, double perSecond, double seconds) {
    this.random = random;
    this.meanGap = 1e9 / perSecond;
    this.end = seconds * 1e9;
    advance();
  }

  /** The opens of a phase. They are counted once to fund them, and drawn again to send them. */
  public static Arrivals ofOpens(Scenario scenario, Scenario.Phase phase) {
    return new Arrivals(scenario.random("opens " + phase.name()), phase.opens(), phase.seconds());
  }

  /** The next time, or {@link Long#MAX_VALUE} if the phase has no more. */
  public long peek() {
    return next < end ? (long) next : Long.MAX_VALUE;
  }

  public void advance() {
    next += meanGap * random.nextExponential();
  }
}
