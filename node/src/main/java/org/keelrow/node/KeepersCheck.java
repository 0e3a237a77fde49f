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
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.store.Notices;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;

/** Who a serving node's keepers are, and what is wrong with them. */
final class KeepersCheck {
  private final Saver saver;
  private final Supplier<List<Endpoint>> wanted;
  private final Store saved;
  private final Set<Integer> accounts;

  /** Those that all saved notices were last found to name. */
  private volatile List<Hash> inNotices = List.of();

  /**
   * @param wanted those that its config names now
   * @param accounts a live view of those that it hosts
   */
  KeepersCheck(Saver saver, Supplier<List<Endpoint>> wanted, Store saved, Set<Integer> accounts) {
    this.saver = saver;
    this.wanted = wanted;
    this.saved = saved;
    this.accounts = accounts;
  }

  /** Those that vote now, and so hold a notice. The config's may not have joined yet. */
  List<Hash> voters() {
    return fingerprints(saver.keepers().keepers());
  }

  /** None during a change, which lasts until the new keepers may send all notices. */
  List<Endpoint> settled() {
    Membership now = saver.keepers();
    List<Hash> voters = fingerprints(now.keepers());
    if (!now.next().isEmpty()
        || !(voters.equals(inNotices) || accounts.stream().allMatch(one -> name(one, voters)))) {
      return List.of();
    }
    inNotices = voters;
    return now.keepers();
  }

  private boolean name(int account, List<Hash> keepers) {
    byte[] prefix = Records.prefix(account, Records.Kind.NOTICES);
    boolean[] all = {true};
    saved.scan(
        prefix, prefix, (_, value) -> all[0] = Notices.name(Notices.itemsIn(value), keepers));
    return all[0];
  }

  private static List<Hash> fingerprints(List<Endpoint> keepers) {
    return keepers.stream().map(each -> In.decode(each.fingerprint().bytes(), Hash::read)).toList();
  }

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
    return identities(settled()).equals(identities(wanted.get()))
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
