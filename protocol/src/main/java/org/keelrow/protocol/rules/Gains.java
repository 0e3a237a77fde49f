package org.keelrow.protocol.rules;

import java.util.LongSummaryStatistics;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.doc.Side;

/** The least and the most that the first end gains by a step, in cents, where prices differ. */
public record Gains(long least, long most) {
  public static Gains exactly(long gain) {
    return new Gains(gain, gain);
  }

  /** There must be at least one. */
  public static Gains spanning(LongStream gains) {
    LongSummaryStatistics all = gains.summaryStatistics();
    return new Gains(all.getMin(), all.getMax());
  }

  /**
   * What one state is worth above another at the latest published prices.
   *
   * @param next null for a contract that has ended, which is worth nothing
   */
  public static Gains asPublished(
      ContractRules rules, Blob params, Blob state, @Nullable Blob next, Fixings fixings) {
    ToLongFunction<ToLongFunction<Blob>> by =
        value -> (next == null ? 0 : value.applyAsLong(next)) - value.applyAsLong(state);
    return spanning(
        LongStream.of(
            by.applyAsLong(it -> rules.publishedValue(params, it, fixings)),
            by.applyAsLong(it -> rules.timelyValue(params, it, fixings))));
  }

  public Gains plus(Gains other) {
    return new Gains(least + other.least, most + other.most);
  }

  public Gains negated() {
    return new Gains(-most, -least);
  }

  /** What an end gains at the prices that are worst for it. */
  public long worstFor(Side end) {
    return end.pick(least, -most);
  }
}
