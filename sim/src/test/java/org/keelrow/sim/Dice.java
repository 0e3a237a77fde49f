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
