package org.keelrow.protocol.party.lease;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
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
    static Flow of(Holding lease) {
      return new Flow(lease.partyAt(lease.position() - 1), onwardChannel(lease));
    }
  }

  /** A lease that took more than its share, when, and whether its neighbour had failed before. */
  private record OverShare(long since, boolean failing) {}

  /** The leases through a channel from failing neighbours, or from all others. */
  private record Group(int channel, boolean failing) {}

  private final Int2LongMap countFrom = new Int2LongOpenHashMap(0);
  private final Int2LongMap totalFrom = new Int2LongOpenHashMap(0);
  private final Int2LongMap credit = new Int2LongOpenHashMap(0);
  private final Map<Flow, Amounts> stakesByFlow = new HashMap<>();
  private final Map<Integer, Amounts> stakesByChannel = new HashMap<>();

  /** Leases beyond their neighbour's credit, which go no further until its proxy is signed. */
  private final Set<Hash> heldBack = new HashSet<>();

  private final Map<Hash, OverShare> overShare = new HashMap<>();

  /** The height until which no lease of a group may take more than its share. */
  private final Map<Group, Long> restingUntil = new HashMap<>();

  /**
   * By channel and neighbour, when a lease last failed to arm. For a lease length that neighbour is
   * failing, and what it does counts only against others that are.
   */
  private final Map<Integer, Map<Integer, Long>> failedAt = new HashMap<>();

  /** Only for a hub's lease. */
  void add(Holding lease, Exposure counted, int sign) {
    Flow flow = Flow.of(lease);
    LeaseView.Stage stage = counted.stage();
    if (stage == LeaseView.Stage.INSTALLING) {
      Counts.sum(countFrom, flow.from, sign);
      Counts.sum(totalFrom, flow.from, sign * lease.terms().total());
      sum(stakesByFlow, flow, lease.terms().stakes(), sign);
      sum(stakesByChannel, flow.channel, lease.terms().stakes(), sign);
    } else if (stage == LeaseView.Stage.ACTIVE || stage == LeaseView.Stage.LEAVING) {
      Counts.sum(credit, flow.from, sign * lease.terms().total());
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
    Refusal.OVERLOADED.unless(
        countFrom.get(flow.from) < c.policy().lending().unarmedCap(), "too many unarmed leases");
    boolean failing = isFailing(c, flow);
    long total = lease.terms.total();
    Amounts own = stakesByFlow.getOrDefault(flow, Amounts.NONE);
    // Without credit, accounts share one half, or many of them could each halve what is left.
    Amounts taken =
        isOnCredit(lease)
            ? own
            : stakesByChannel
                .getOrDefault(flow.channel, Amounts.NONE)
                .minus(failing ? Amounts.NONE : stakesOfTheFailing(c, flow.channel));
    if (!halfOfWhatIsFree(c, lease).covers(taken.plus(lease.terms.stakes()))
        || (failing
            && !LockGate.leavesHalf(c, lease, askedBy(flow.from) + total, own.total() + total))) {
      // A neighbour that is a hub brings strangers' leases, so smaller ones must not keep this out.
      Refusal.OVERLOADED.unless(
          total > own.total()
              && c.height() >= restingUntil.getOrDefault(new Group(flow.channel, failing), 0L),
          "too much is locked for unarmed leases");
      overShare.put(lease.address, new OverShare(c.height(), failing));
    }
  }

  void holdBackUnlessOnCredit(LeaseState lease) {
    if (!isOnCredit(lease)) {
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
    OverShare over = overShare.remove(lease.address);
    if (lease.isArmed()) {
      return;
    }
    Flow flow = Flow.of(lease);
    if (lease.inFlight.counted.stage() == LeaseView.Stage.INSTALLING) {
      failedAt.computeIfAbsent(flow.channel, _ -> new HashMap<>()).put(flow.from, c.height());
    }
    if (over != null && !lockedNothing) {
      rest(c, new Group(flow.channel, true), over);
      if (!over.failing) {
        rest(c, new Group(flow.channel, false), over);
      }
    }
  }

  private void rest(LeaseContext c, Group group, OverShare failed) {
    // A channel that has been left alone bears one failure, so that an honest open can try again.
    long fresh = c.height() - BLOCKS_PER_BLOCK_HELD * (2L * c.margins.window() + 2);
    long from = Math.max(fresh, restingUntil.getOrDefault(group, fresh));
    restingUntil.put(group, from + BLOCKS_PER_BLOCK_HELD * (c.height() - failed.since + 1));
  }

  private boolean isOnCredit(LeaseState lease) {
    int from = lease.partyAt(lease.position - 1);
    return askedBy(from) + lease.terms.total() <= creditOf(from);
  }

  private boolean isFailing(LeaseContext c, Flow flow) {
    Long at = failedAt.getOrDefault(flow.channel, Map.of()).get(flow.from);
    return at != null && c.height() < at + c.params.lease();
  }

  private Amounts stakesOfTheFailing(LeaseContext c, int channel) {
    return failedAt.getOrDefault(channel, Map.of()).keySet().stream()
        .map(from -> new Flow(from, channel))
        .filter(flow -> isFailing(c, flow))
        .map(flow -> stakesByFlow.getOrDefault(flow, Amounts.NONE))
        .reduce(Amounts.NONE, Amounts::plus);
  }

  /** The hub's and the next party's, in the order of the stakes. */
  private static Amounts halfOfWhatIsFree(LeaseContext c, LeaseState lease) {
    Amounts free = c.channelOf(lease, lease.position).freeNow();
    return new Amounts(free.first() / 2, free.second() / 2);
  }

  private static int onwardChannel(Holding lease) {
    return lease.terms().channels().get(lease.position());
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
