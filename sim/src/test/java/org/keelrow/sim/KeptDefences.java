package org.keelrow.sim;

import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.store.Unshown;
import org.keelrow.protocol.store.Write;

/**
 * At each save, sees that an honest party's keepers lose no answer while the ledger would take a
 * paper that needs it. It goes by what was signed, and not by the party's own horizons.
 */
final class KeptDefences {
  private final World world;

  KeptDefences(World world) {
    this.world = world;
    for (Host host : world.honest()) {
      host.keepers.checks.add(write -> beforeSave(host, write));
    }
  }

  /** For when no party has work left. */
  void checkAllAreShown() {
    for (Host host : world.honest()) {
      for (Write record : host.keepers.disk.all()) {
        Check.DEFENCES_KEPT.that(
            record.value() == null || Unshown.awaitedRank(record.key(), record.value()) == 0,
            "%s has never shown its keepers a version above %s",
            host,
            String.valueOf(Keepers.readablePart(record)));
      }
    }
  }

  private void beforeSave(Host host, Write write) {
    Answer now = Keepers.readablePart(write);
    Answer before =
        Keepers.readablePart(new Write(write.key(), host.keepers.disk.peek(write.key())));
    if (before != null && Unshown.rankOf(now) < before.rank()) {
      Check.DEFENCES_KEPT.that(
          !isNeeded(host.account, before),
          "at height %d the keepers of %s lose %s",
          world.height(),
          host,
          before);
    }
  }

  private boolean isNeeded(int account, Answer answer) {
    Subject.Dispute dispute = Subject.dispute(Subject.status(world.chain.ledger, answer));
    if (dispute != null && (dispute.decided() || dispute.shown() >= answer.rank())) {
      return false;
    }
    return switch (answer) {
      case Answer.OnChannel _ -> true;
      case Answer.OnLease held ->
          mayBeHandedOff(account, held.lease()) || drawsOn(account, held.lease());
      case Answer.OnContract(var held) ->
          world.archive.leases.values().stream()
              .filter(terms -> terms.contract().equals(held.body().contract()))
              .anyMatch(terms -> mayBeHandedOff(account, terms.address()));
    };
  }

  private boolean mayBeHandedOff(int account, Hash lease) {
    Status.Lease status = world.chain.ledger.lease(lease);
    return (status == null || status.verdict() == null)
        && world.height() < world.archive.latestDeadline(account, lease);
  }

  /** Whether a timely pot has come out of one of the party's channels. */
  private boolean drawsOn(int account, Hash lease) {
    return world.chain.ledger.lease(lease) instanceof Status.Lease status
        && status.pot() instanceof Status.Pot pot
        && status.accounts().subList(pot.hop(), pot.hop() + 2).contains(account)
        && pot.height() <= world.archive.latestDeadline(account, lease);
  }
}
