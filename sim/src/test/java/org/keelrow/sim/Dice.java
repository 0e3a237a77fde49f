package org.keelrow.sim;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/** All of a schedule's randomness. */
final class Dice {
  private final SplittableRandom random;

  Dice(long seed) {
    random = new SplittableRandom(seed);
  }

  /** A stream of its own, so that one part's draws do not shift another's. */
  Dice fork() {
    return new Dice(random.nextLong());
  }

  boolean percent(int chance) {
    return chance > 0 && random.nextInt(100) < chance;
  }

  int below(int bound) {
    return random.nextInt(bound);
  }

  /** Both ends included. */
  long between(long least, long most) {
    return random.nextLong(least, Math.max(least, most) + 1);
  }

  int oneOf(int... values) {
    return values[below(values.length)];
  }

  /**
   * About half of the values. A schedule that does fewer things does each of them far more often.
   */
  <T> List<T> some(List<T> values) {
    List<T> kept = values.stream().filter(_ -> percent(50)).toList();
    return kept.isEmpty() ? values : kept;
  }

  /** Mostly one of the last few. */
  <T> Optional<T> recent(Collection<T> values) {
    return any(values.stream().skip(percent(70) ? Math.max(0, values.size() - 3) : 0).toList());
  }

  <T> T pick(List<T> values) {
    return values.get(below(values.size()));
  }

  <T> Optional<T> any(Collection<T> values) {
    return values.isEmpty() ? Optional.empty() : Optional.of(pick(List.copyOf(values)));
  }

  <T> List<T> shuffled(Collection<T> values) {
    List<T> copy = new ArrayList<>(values);
    Collections.shuffle(copy, random);
    return copy;
  }
}
