package org.keelrow.protocol.party.lease;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.party.core.Counts;
import org.keelrow.protocol.party.seam.ChannelFacts;

/**
 * What a party's ledger account needs so that it can leave every lease and every channel at once,
 * with no help from anyone (promise 4).
 */
final class FeeReserve {
  /**
   * Two lease claims, a hand-off and two payouts for a hub. An end has one payout, and also claims
   * its contract and collects the pot.
   */
  private static final int STEPS_PER_LEASE = 6;

  private final Params params;
  private final Int2LongMap leasesByChannel = new Int2LongOpenHashMap(0);
  private long forLeases;
  private long potBonds;

  FeeReserve(Params params) {
    this.params = params;
  }

  void add(Holding lease, Exposure counted, int sign) {
    forLeases += counted.mayNeedTheLedger() ? sign * forLease(lease) : 0;
    potBonds += sign * params.bond() * counted.potBonds();
    if (counted.stage() != LeaseView.Stage.ENDED) {
      for (int hop : lease.hops()) {
        Counts.sum(leasesByChannel, lease.terms().channels().get(hop), sign);
      }
    }
  }

  /** A lease has one window open at a time, and an end may have one on its contract as well. */
  long forLease(Holding lease) {
    return STEPS_PER_LEASE * params.fee() + (lease.isHub() ? 1 : 2) * params.bond();
  }

  long total(LeaseContext c) {
    return forLeases + forAClaim() * c.port.channels().stream().filter(this::isAtStake).count();
  }

  /** Whether the account holds the reserve with a new lease in it, and so many cents more. */
  boolean hasRoomFor(LeaseContext c, LeaseState lease, long more) {
    long funds = c.self.balance().free() + c.self.balance().bonded() - c.port.fundsUnderWay();
    long left = funds - forLease(lease) - more;
    if (left >= forLeases + forAClaim() * c.port.channels().size()) {
      return true; // Enough for every channel, so none need be looked at.
    }
    for (int hop : lease.hops()) {
      left -= toFund(c.channelOf(lease, hop));
    }
    return left >= total(c);
  }

  /** What it rises by once this channel, or a new one if null, holds money of the party's. */
  long toFund(@Nullable ChannelFacts channel) {
    return channel != null && isAtStake(channel) ? 0 : forAClaim();
  }

  long potBonds() {
    return potBonds;
  }

  private long forAClaim() {
    return params.fee() + params.bond();
  }

  /**
   * Anyone can open a channel with this party, and one that holds nothing of its needs no claim.
   */
  private boolean isAtStake(ChannelFacts channel) {
    return channel.status().isUsable()
        && (leasesByChannel.containsKey(channel.id())
            || channel.ownFree() + channel.withdrawing() > 0);
  }
}
