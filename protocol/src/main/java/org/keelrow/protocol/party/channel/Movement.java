package org.keelrow.protocol.party.channel;

import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.Change;
import org.keelrow.protocol.party.lease.LeaseState;

/** What one proxy's change does to a channel's totals, by the channel's own sides. */
record Movement(long net, Amounts locked) {
  static Movement of(ChannelState channel, LeaseState lease, Change change) {
    int hop = lease.hopIn(channel.id());
    LeaseState.Placed placed = lease.placed(hop);
    Amounts before = placed == null ? Amounts.NONE : placed.proxy().locks(lease.terms);
    Amounts pays = change.pays();
    Amounts after;
    long toLeft;
    if (pays == null) {
      after = change.proxy().locks(lease.terms);
      toLeft = (placed == null ? 0 : placed.proxy().paid()) - change.proxy().paid();
    } else {
      // A hand-off took the stakes out of the channel but out of neither side's deposits.
      after = pays.total() < before.total() ? lease.terms.stakes() : Amounts.NONE;
      toLeft = pays.first() - (before.first() - after.first());
    }
    Side left = channel.status.sideOf(lease.partyAt(hop));
    Amounts locked = after.minus(before);
    return new Movement(
        left.pick(toLeft, -toLeft), Amounts.seenBy(left, locked.first(), locked.second()));
  }

  /** The change in a side's free balance. */
  long freed(Side side) {
    return side.pick(net, -net) - locked.of(side);
  }

  ChannelVersion applyTo(ChannelVersion v) {
    return new ChannelVersion(
        v.channel(), v.number(), v.base(), v.net() + net, v.locked().plus(locked), v.root());
  }
}
