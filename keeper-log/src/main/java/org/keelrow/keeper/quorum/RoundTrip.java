package org.keelrow.keeper.quorum;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;

/** How long one keeper takes to answer. It is the least of many, so that a pause does not count. */
final class RoundTrip {
  /** Those of five seconds. */
  private static final int SAMPLES = 50;

  private final Deque<Long> samples = new ArrayDeque<>();
  private long millis;

  void add(long sample) {
    samples.add(sample);
    if (samples.size() > SAMPLES) {
      samples.remove();
    }
    millis = Collections.min(samples);
  }

  long millis() {
    return millis;
  }
}
