package org.keelrow.ledger;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.Editions;
import org.keelrow.ledger.raft.ReplicatedLog;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Issuer;
import org.keelrow.protocol.chain.NamedIssuer;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.rules.Refusal;

/** Puts the edition of this replica's program in force, once every replica has it. */
record Upgrades(ReplicaLinks links, ReplicatedLog<?> log, Chain chain, Approvals approvals) {
  /** Gives the rules in force afterwards. A repeat changes nothing. */
  CompletableFuture<Status.Rules> upgrade(List<NamedIssuer> issuers) {
    Status.Rules now = chain.rules();
    List<Issuer> before = now.edition().issuers();
    Edition supported = chain.editions().supported();
    Edition next =
        NamedIssuer.addTo(
            supported.naming(before),
            issuers,
            name -> chain.locked(ledger -> ledger.accountNamed(name)));
    // The entry has only what changes, so that it undoes no upgrade at another replica.
    Edition wanted =
        supported.naming(
            next.issuers().stream().filter(issuer -> !before.contains(issuer)).toList());
    // Any program that follows the rules in force can follow other issuers.
    boolean newRules = !now.edition().includes(supported);
    return CompletableFuture.allOf(
            links.others().stream()
                .filter(_ -> newRules)
                .map(
                    seat ->
                        links.editionsAt(seat).handle((theirs, _) -> require(seat, theirs, wanted)))
                .toArray(CompletableFuture[]::new))
        .thenCompose(
            _ ->
                wanted.issuers().isEmpty()
                    ? CompletableFuture.<Void>completedFuture(null)
                    : approvals.approve(new Out().text("issuers").put(now).put(wanted)))
        .thenApplyAsync(_ -> adopt(wanted), Thread::startVirtualThread);
  }

  private static Editions require(int seat, @Nullable Editions theirs, Edition wanted) {
    if (theirs == null) {
      throw Refusal.WRONG_STATE.because(
          "replica " + seat + " does not say which rules it has; start it with this release");
    }
    if (!theirs.supported().includes(wanted)) {
      throw Refusal.WRONG_STATE.because(
          "replica " + seat + " has only " + theirs.supported() + ", and not " + wanted);
    }
    return theirs;
  }

  private Status.Rules adopt(Edition wanted) {
    try {
      if (log.append(new Entry.Adopt(wanted).encode()).isPresent()) {
        return chain.rules();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    throw Refusal.OVERLOADED.because("this replica cannot reach a quorum");
  }
}
