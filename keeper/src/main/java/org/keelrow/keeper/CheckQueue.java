package org.keelrow.keeper;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Predicate;
import org.keelrow.keeper.disk.Vault.YieldPoint;
import org.keelrow.net.Fingerprint;

/**
 * Checks each log once, in the order given. An urgent log preempts the check of one that is not,
 * which afterwards goes on where it was.
 */
final class CheckQueue {
  interface Check {
    void run(Fingerprint log, YieldPoint yieldPoint) throws InterruptedException;
  }

  private final SequencedSet<Fingerprint> waiting;
  private final Predicate<Fingerprint> isUrgent;
  private final Check check;

  CheckQueue(List<Fingerprint> logs, Predicate<Fingerprint> isUrgent, Check check) {
    this.waiting = new LinkedHashSet<>(logs);
    this.isUrgent = isUrgent;
    this.check = check;
  }

  void run() throws InterruptedException {
    while (!waiting.isEmpty()) {
      Fingerprint log = waiting.stream().filter(isUrgent).findFirst().orElse(waiting.getFirst());
      waiting.remove(log);
      check.run(log, () -> preempt(log));
    }
  }

  private void preempt(Fingerprint running) throws InterruptedException {
    for (Fingerprint log : List.copyOf(waiting)) {
      if (isUrgent.test(log) && !isUrgent.test(running)) {
        waiting.remove(log);
        check.run(log, () -> {});
      }
    }
  }
}
