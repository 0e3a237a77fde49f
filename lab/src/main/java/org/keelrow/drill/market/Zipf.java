package org.keelrow.drill.market;

import java.util.SplittableRandom;

/**
 * Draws ranks with probability proportional to {@code 1 / (rank + 1)^exponent}, by Hörmann and
 * Derflinger's rejection-inversion. It needs no table, so the number of ranks may change freely.
 */
public record Zipf(double exponent) {
  /** A rank from 0 up to, but without, {@code count}. */
  public int draw(SplittableRandom random, int count) {
    if (exponent == 0) {
      return random.nextInt(count);
    }
    double low = area(1.5) - 1;
    double high = area(count + 0.5);
    while (true) {
      double area = low + random.nextDouble() * (high - low);
      int rank = Math.clamp(Math.round(reach(area)), 1, count);
      if (area >= area(rank + 0.5) - Math.pow(rank, -exponent)) {
        return rank - 1;
      }
    }
  }

  /** The area under the curve from 1 to x. */
  private double area(double x) {
    return exponent == 1 ? Math.log(x) : Math.expm1((1 - exponent) * Math.log(x)) / (1 - exponent);
  }

  /** The inverse of {@link #area}. */
  private double reach(double area) {
    return Math.exp(exponent == 1 ? area : Math.log1p(area * (1 - exponent)) / (1 - exponent));
  }
}
