package org.keelrow.keeper;

import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.disk.Vault;
import org.keelrow.keeper.quorum.Holdup;
import org.keelrow.keeper.quorum.Replica;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Problem;

/** Tells the operator which other keepers hold this one up. Runs on the {@link SyncLoop}. */
final class Holdups {
  private Holdups() {}

  static @Nullable Problem problem(Vault vault, Roster roster) {
    int nodes = 0;
    Set<String> reasons = new TreeSet<>();
    for (Fingerprint node : roster.peersByNode().keySet()) {
      Replica replica = vault.replica(node);
      if (replica.condition() == Replica.Condition.UNCHECKED) {
        reasons.add("; it is still checking its own records");
      }
      if (replica.isMending()) {
        reasons.add(
            "; it has set its files aside, and needs both others whole or its node running");
      }
      nodes += replica.counts() && replica.holdups().isEmpty() ? 0 : 1;
      for (Holdup holdup : replica.holdups()) {
        reasons.add(
            "; the keeper at "
                + roster.peers(node).get(holdup.peer()).address()
                + " "
                + words(holdup));
      }
    }
    return nodes == 0
        ? null
        : Problem.waitingFor(
            "keepers",
            "the other keepers of " + nodes + " of its nodes" + String.join("", reasons));
  }

  private static String words(Holdup holdup) {
    return switch (holdup.reason()) {
      case SILENT -> "gives no valid answer";
      case CLAIMS_MORE -> "claims a longer log than it has shown";
      case WAITS_FOR_THIRD -> "says that it waits for the third";
      case HOLDS_OUR_PLEDGE -> "holds this one's pledge and does not follow the node";
    };
  }
}
