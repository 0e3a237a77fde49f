package org.keelrow.ledger;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.Editions;
import org.keelrow.ledger.raft.ReplicatedLog;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.rules.Refusal;

/** Puts the edition of this replica's program in force, once every replica and follower has it. */
record Upgrades(ReplicaLinks links, ReplicatedLog<?> log, Chain chain, Followers followers) {
  /**
   * Gives the rules in force afterwards. A repeat changes nothing.
   *
   * @param withoutAbsent whether to go on although listed nodes have not shown their release
   */
  CompletableFuture<Status.Rules> upgrade(boolean withoutAbsent) {
    Edition wanted = chain.editions().supported();
    return CompletableFuture.allOf(
            IntStream.range(0, links.count())
                .filter(seat -> seat != links.self())
                .mapToObj(
                    seat ->
                        links.editionsAt(seat).handle((theirs, _) -> require(seat, theirs, wanted)))
                .toArray(CompletableFuture[]::new))
        .thenRunAsync(
            () -> requireFollowers(wanted.number(), withoutAbsent), Thread::startVirtualThread)
        .thenApplyAsync(_ -> adopt(wanted), Thread::startVirtualThread);
  }

  /** A follower that cannot read an edition's blocks would stop at its first. */
  private void requireFollowers(int edition, boolean withoutAbsent) {
    if (edition <= chain.rules().edition().number()) {
      return;
    }
    List<Followers.Report> reports = new ArrayList<>(List.of(followers.report(edition)));
    for (int seat : links.others()) {
      try {
        reports.add(links.followersAt(seat, edition).join());
      } catch (CompletionException silentOrOlder) {
        throw Refusal.WRONG_STATE.because(
            "replica " + seat + " does not say who follows it; start it with this release");
      }
    }
    var behind = new TreeSet<String>();
    Set<Hash> able = new HashSet<>();
    for (Followers.Report report : reports) {
      behind.addAll(report.lacking());
      able.addAll(report.able());
    }
    Refusal.WRONG_STATE.unless(
        behind.isEmpty(),
        "nodes or keepers of an earlier release still follow the ledger: "
            + String.join(", ", behind));
    List<String> absent = withoutAbsent ? List.of() : partiesOfOtherNodes(able);
    Refusal.WRONG_STATE.unless(
        absent.isEmpty(),
        "the nodes of some parties are away, and may be of an earlier release: "
            + String.join(", ", absent)
            + ". Start them with this release, or give --without-absent");
  }

  /** Names some of the parties that the ledger lists at a node which is not one of these. */
  private List<String> partiesOfOtherNodes(Set<Hash> nodes) {
    return chain.locked(
        ledger ->
            IntStream.range(0, ledger.accounts())
                .mapToObj(account -> requireNonNull(ledger.listing(account)).profile())
                .filter(party -> !party.address().isEmpty() && !nodes.contains(party.node()))
                .map(Profile::name)
                .limit(Followers.MOST_NAMED)
                .toList());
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
