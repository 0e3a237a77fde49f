package org.keelrow.node;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.KeeperCount;
import org.keelrow.net.Problem;
import org.keelrow.net.Problems;

/**
 * What is wrong with a serving node's keepers.
 *
 * @param wanted those that its config names now
 */
record KeepersCheck(Saver saver, Supplier<List<Endpoint>> wanted) {
  void reportTo(Problems problems) {
    problems.watch(this::quota).watch(this::away).watch(this::change).watch(this::tooFew);
  }

  private @Nullable Problem quota() {
    if (saver.isOverQuota()) {
      return Problem.fault(
          "quota", "is over its quota of disk or parties at its keepers, and opens nothing");
    }
    return saver.isNearQuota()
        ? Problem.warning("quota", "has used three quarters of its room at its keepers")
        : null;
  }

  private @Nullable Problem away() {
    String away =
        saver.keepersOutOfStep().stream()
            .map(keeper -> keeper.address().toString())
            .collect(joining(", "));
    return away.isEmpty()
        ? null
        : Problem.warning("keeper_away", "has a keeper that is not in step, at " + away);
  }

  private @Nullable Problem change() {
    Membership saved = saver.keepers();
    return saved.next().isEmpty() && identities(saved.keepers()).equals(identities(wanted.get()))
        ? null
        : Problem.warning("keeper_change", "has not moved to its new keepers yet, so keep the old");
  }

  private @Nullable Problem tooFew() {
    return KeeperCount.isAllowed(wanted.get().size())
        ? null
        : Problem.warning("few_keepers", "has only three keepers, so each save needs them all");
  }

  private static Set<Fingerprint> identities(Collection<Endpoint> keepers) {
    return keepers.stream().map(Endpoint::fingerprint).collect(toSet());
  }
}
