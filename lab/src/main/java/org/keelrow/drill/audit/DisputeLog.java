package org.keelrow.drill.audit;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.keelrow.drill.market.Roster;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseVersion;

/** Follows every window that concerns a hub or trader. Those among strangers are only counted. */
final class DisputeLog {

  private record Open(long opened, long shown) {}

  private final Roster roster;
  private final Map<Object, Open> open = new HashMap<>();
  private final Set<Object> answered = new HashSet<>();
  private final Set<Hash> unjudged = new HashSet<>();
  private final Set<Hash> upholding = new HashSet<>();
  private final BitSet withdrawing = new BitSet();
  private long fast;
  private long returned;
  private long claims;
  private long slowest;

  DisputeLog(Roster roster) {
    this.roster = roster;
  }

  static String channel(int id) {
    return "channel " + id;
  }

  void onStatus(Status status, long height) {
    switch (status) {
      case Status.Channel channel -> {
        follow(status, channel(channel.id()), channel.window(), channel.shown(), height);
        withdrawing.set(channel.id(), channel.lone().window() != null);
      }
      case Status.Contract contract ->
          follow(status, contract.address(), contract.window(), contract.shown().number(), height);
      case Status.Lease lease -> {
        follow(status, lease.address(), lease.window(), lease.shownRank(), height);
        followPot(lease);
      }
      default -> {}
    }
  }

  /** How many windows are open, other than those in which a pot is about to be upheld. */
  int open() {
    return open.size() - upholding.size() + withdrawing.cardinality();
  }

  int unjudged() {
    return unjudged.size();
  }

  void reportPots(ObjectNode pots) {
    pots.put("fast", fast).put("returned", returned).put("unjudged", unjudged.size());
  }

  private void followPot(Status.Lease lease) {
    Hash address = lease.address();
    if (lease.accounts().getFirst() >= roster.parties()) {
      return;
    }
    if (lease.unjudged() != null) {
      fast += unjudged.add(address) ? 1 : 0;
    } else if (unjudged.remove(address) && lease.pot() == null) {
      returned++;
      if (lease.shown() instanceof LeaseVersion.Closed) {
        answered.add(address);
      }
    }
    Status.Pot pot = lease.pot();
    if (lease.isBeingJudged()
        && pot != null
        && lease.shown() instanceof LeaseVersion.Active term
        && term.deadline() >= pot.height()) {
      upholding.add(address);
    } else {
      upholding.remove(address);
    }
  }

  void report(ObjectNode disputes, Set<Object> staleWon) {
    long inTime = answered.stream().filter(subject -> !staleWon.contains(subject)).count();
    disputes.put("claims", claims).put("stale_claims", inTime + staleWon.size());
    disputes
        .put("answered_in_window", inTime)
        .put("stale_won", staleWon.size())
        .put("slowest_answer_blocks", slowest);
  }

  private void follow(
      Status status, Object subject, Status.@Nullable Window window, long shown, long height) {
    if (status.accounts().getFirst() >= roster.parties()) {
      return;
    }
    Open before =
        window == null ? open.remove(subject) : open.put(subject, new Open(window.opened(), shown));
    if (window != null && (before == null || before.opened() != window.opened())) {
      claims++;
    } else if (before != null && shown > before.shown()) {
      answered.add(subject);
      slowest = Math.max(slowest, height - before.opened());
    }
  }
}
