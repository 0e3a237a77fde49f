package org.keelrow.protocol.engine;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import org.keelrow.protocol.engine.Credits.Round;

/**
 * The rounds that wait for one peer: first those that protect money, and then by latest height.
 * Closes have none, and their paths take turns, so that a path on which none ends cannot keep all
 * places.
 */
final class WaitingRounds {
  private static final Comparator<Round> BY_LATEST =
      Comparator.comparingLong(Round::latest)
          .thenComparingLong(Round::turn)
          .thenComparingLong(Round::order);

  private final Queue<Round> protective = new PriorityQueue<>(BY_LATEST);
  private final Queue<Round> others = new PriorityQueue<>(BY_LATEST);

  void add(Round round) {
    (round.protects() ? protective : others).add(round);
  }

  Round remove() {
    return (protective.isEmpty() ? others : protective).remove();
  }

  /** Hands on those at the front that have ended, and all whose latest height has come. */
  void removeDue(long height, Consumer<Round> action) {
    for (Queue<Round> rounds : List.of(protective, others)) {
      while (!rounds.isEmpty() && !rounds.element().mayWaitAt(height)) {
        action.accept(rounds.remove());
      }
    }
  }

  boolean isEmpty() {
    return protective.isEmpty() && others.isEmpty();
  }
}
