package org.keelrow.protocol.party.lease;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.party.core.Counts;
import org.keelrow.protocol.rules.Refusal;

/**
 * Limits the capital that a hub's neighbours can tie up in leases which earn nothing because they
 * are not armed. A neighbour's credit is the total of the armed leases that come from it. Nothing
 * here is saved: the totals are rebuilt from the leases, and a restart forgets the rest.
 */
final class UnarmedLeases {
  /** Leases that fail may hold over half of a channel for one block in this many. */
  private static final int BLOCKS_PER_BLOCK_HELD = 10;

  /** The leases that come to a hub from one neighbour and go on through one channel. */
  private record Flow(int from, int channel) {
    static Flow of(LeaseState lease) {
      return new Flow(lease.partyAt(lease.position - 1), onwardChannel(lease));
    }
  }

  private final Map<Integer, Integer> countFrom = new HashMap<>();
  private final Map<Integer, Long> totalFrom = new HashMap<>();
  private final Map<Integer, Long> credit = new HashMap<>();
  private final Map<Flow, Amounts> stakesByFlow = new HashMap<>();
  private final Map<Integer, Amounts> stakesByChannel = new HashMap<>();

  /** Leases beyond their neighbour's credit, which go no further until its proxy is signed. */
  private final Set<Hash> heldBack = new HashSet<>();

  /** When each lease that took more than its share of a channel was admitted. */
  private final Map<Hash, Long> overShareSince = new HashMap<>();

  /** By channel, the height until which no lease may take more than its share. */
  private final Map<Integer, Long> restingUntil = new HashMap<>();

  /** Only for a hub's lease. */
  void add(LeaseState lease, int sign) {
    Flow flow = Flow.of(lease);
    LeaseView.Stage stage = lease.inFlight.counted.stage();
    if (stage == LeaseView.Stage.INSTALLING) {
      Counts.add(countFrom, flow.from, sign);
      Counts.sum(totalFrom, flow.from, sign * lease.terms.total());
      sum(stakesByFlow, flow, lease.terms.stakes(), sign);
      sum(stakesByChannel, flow.channel, lease.terms.stakes(), sign);
    } else if (stage == LeaseView.Stage.ACTIVE || stage == LeaseView.Stage.LEAVING) {
      Counts.sum(credit, flow.from, sign * lease.terms.total());
    }
  }

  long creditOf(int neighbour) {
    return credit.getOrDefault(neighbour, 0L);
  }

  /** The total of a neighbour's leases that are not armed. */
  long askedBy(int neighbour) {
    return totalFrom.getOrDefault(neighbour, 0L);
  }

  /** The last of a hub's checks on a new lease, since it takes note of one that passes. */
  void admit(LeaseContext c, LeaseState lease) {
    Flow flow = Flow.of(lease);
    int others = countFrom.getOrDefault(flow.from, 0);
    Refusal.OVERLOADED.unless(
        others < c.policy().lending().unarmedCap(), "too many unarmed leases");
    boolean onCredit = askedBy(flow.from) + lease.terms.total() <= creditOf(flow.from);
    // Without credit, accounts share one half, or many of them could each halve what is left.
    Amounts taken =
        onCredit
            ? stakesByFlow.getOrDefault(flow, Amounts.NONE)
            : stakesByChannel.getOrDefault(flow.channel, Amounts.NONE);
    if (!halfOfWhatIsFree(c, lease).covers(taken.plus(lease.terms.stakes()))) {
      Refusal.OVERLOADED.unless(
          others == 0 && c.height() >= restingUntil.getOrDefault(flow.channel, 0L),
          "too much is locked for unarmed leases");
      overShareSince.put(lease.address, c.height());
    }
    if (!onCredit) {
      heldBack.add(lease.address);
    }
  }

  boolean isHeldBack(LeaseState lease) {
    return !heldBack.isEmpty() && heldBack.contains(lease.address);
  }

  /** Says whether the lease was held back until now. */
  boolean release(LeaseState lease) {
    return heldBack.remove(lease.address);
  }

  /** The lease is armed, or never will be. */
  void decided(LeaseContext c, LeaseState lease) {
    boolean lockedNothing = release(lease);
    Long since = overShareSince.remove(lease.address);
    if (since != null && !lease.isArmed() && !lockedNothing) {
      // A channel that has been left alone bears one failure, so that an honest open can try again.
      long fresh = c.height() - BLOCKS_PER_BLOCK_HELD * (2L * c.margins.window() + 2);
      long from = Math.max(fresh, restingUntil.getOrDefault(onwardChannel(lease), fresh));
      restingUntil.put(
          onwardChannel(lease), from + BLOCKS_PER_BLOCK_HELD * (c.height() - since + 1));
    }
  }

  /** The hub's and the next party's, in the order of the stakes. */
  private static Amounts halfOfWhatIsFree(LeaseContext c, LeaseState lease) {
    Amounts free = c.channelOf(lease, lease.position).freeNow();
    return new Amounts(free.first() / 2, free.second() / 2);
  }

  private static int onwardChannel(LeaseState lease) {
    return lease.terms.channels().get(lease.position);
  }

  private static <K> void sum(Map<K, Amounts> sums, K key, Amounts stakes, int sign) {
    Amounts had = sums.getOrDefault(key, Amounts.NONE);
    Amounts now = sign > 0 ? had.plus(stakes) : had.minus(stakes);
    if (now.equals(Amounts.NONE)) {
      sums.remove(key);
    } else {
      sums.put(key, now);
    }
  }
}
