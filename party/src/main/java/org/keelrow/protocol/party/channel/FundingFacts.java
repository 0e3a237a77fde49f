package org.keelrow.protocol.party.channel;

import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.channel.FundingState.Mode;

/** Reads from a party's state what {@link ChannelTarget} goes by. */
final class FundingFacts {
  /** A match of less than so many claims' fees and bonds is not worth defending. */
  private static final int LEAST_MATCH_IN_CLAIMS = 20;

  private FundingFacts() {}

  static ChannelTarget targetOf(ChannelContext c, ChannelState channel) {
    // A stranger's channel from before 0.7.0 has no mode of its own.
    boolean aStrangers = channel.funding.is(Mode.BY_OWNER) && !c.isChosen(channel.status());
    Mode mode = aStrangers ? Mode.UNMATCHED : channel.funding.mode();
    return isAtRest(channel)
        ? ChannelTarget.of(termsFor(c, channel.peer()), mode, moneyIn(c, channel))
        : ChannelTarget.NONE;
  }

  static ChannelTarget.Terms termsFor(ChannelContext c, int neighbour) {
    Policy policy = c.policy();
    return new ChannelTarget.Terms(
        policy.rebalancing(),
        c.marksOf(neighbour),
        policy.lending().capFor(neighbour),
        leastMatch(c),
        c.directory.offer(c.account) != null && !policy.lending().draining(),
        Reopening.isAllowed(c, neighbour),
        c.directory.offer(neighbour) != null);
  }

  static ChannelTarget.Money moneyIn(ChannelContext c, ChannelState channel) {
    Status.Channel status = channel.status();
    long free = channel.leastFree(channel.side);
    long theirFree = channel.leastFree(channel.side.other());
    long notTheirs = Math.max(0, status.holds() - (status.closed() ? 0 : theirFree));
    long own =
        (status.closed() ? 0 : channel.ownFree() + channel.withdrawing())
            + channel.counted.version().locked().of(channel.side)
            + c.port.gainsDueIn(channel.id());
    // Its net deposit stands in for what the neighbour has locked, as far as anything is.
    long theirs =
        Math.min(Math.max(net(channel, channel.side.other()), theirFree), status.holds() - free);
    // What the old channel's leases held comes back bit by bit, but not after a whole term.
    boolean refills = c.height() < channel.funding.since() + c.params.lease();
    return new ChannelTarget.Money(
        free,
        Math.clamp(own, 0, notTheirs),
        status.deposited().of(channel.side),
        Math.clamp(net(channel, channel.side), 0, notTheirs),
        theirs,
        refills ? channel.funding.refillTo() : 0);
  }

  static boolean isAtRest(ChannelState channel) {
    return channel.isUsable() && channel.withdrawals.own() == null && channel.advances.isEmpty();
  }

  static long leastMatch(ChannelContext c) {
    return Math.max(1, LEAST_MATCH_IN_CLAIMS * (c.params.fee() + c.params.bond()));
  }

  static long net(ChannelState channel, Side side) {
    return channel.status().deposited().of(side) - channel.status().withdrawn().of(side);
  }
}
