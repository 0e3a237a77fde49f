package org.keelrow.protocol.party.channel;

import static java.util.Objects.requireNonNull;

import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.party.Context;
import org.keelrow.protocol.party.lease.LeaseState;

/**
 * Squares the records with what a closed channel really paid, after a dispute that nobody answered.
 * The ledger tells only the number of the version that stood.
 */
public final class WriteOffs {
  private WriteOffs() {}

  /** Ends a proxy of a channel that closed stale, once it is certain what that brings. */
  public static void endProxy(
      Context c, LeaseState lease, int hop, Verdict verdict, boolean ledgerPaid) {
    ChannelState channel = c.channelOf(lease, hop);
    LeaseState.Placed placed = requireNonNull(lease.placed(hop));
    Side side = lease.sideOn(hop);
    Amounts pays = placed.proxy().pays(lease.terms, hop, verdict);
    boolean over = isEmptyForGood(c, channel);
    if (ledgerPaid) {
      if (over || channel.owed() == 0) {
        long missed = Math.min(channel.owed(), verdict.principalOn(lease.terms, hop).of(side));
        channel.writtenOff += missed;
        ChannelProxies.paid(c, lease, hop, verdict, missed);
      }
    } else if (placed.addedIn() == LeaseState.Placed.UNKNOWN
        || placed.addedIn() > channel.status.shown()) {
      if (over || !mayHaveStood(channel, placed, side)) {
        // The stake came back in the free balance, and the interest never moved.
        long moved = placed.proxy().paid();
        long stake = lease.terms.stakes().of(side);
        ChannelProxies.writeOff(c, lease, hop, stake, side.pick(moved, -moved), Event.STALE);
      }
    } else if (pays.total() == 0) {
      ChannelProxies.paid(c, lease, hop, verdict, 0);
    } else if (over) {
      ChannelProxies.writeOff(c, lease, hop, 0, 0, Event.UNPAID);
    }
  }

  /** Gives up what a closed channel owes beyond its proxies, once it can never pay that. */
  static void atBlock(Context c, ChannelState channel) {
    long owed = channel.owed();
    if (owed > 0 && channel.proxies == 0 && isEmptyForGood(c, channel)) {
      channel.writtenOff += owed;
      c.changed(channel);
      c.journal.money(
          Event.Kind.CHANNEL_CLOSED, Hash.ZERO, channel.id(), 0, 0, -owed, Event.UNPAID);
    }
  }

  /**
   * Whether the version that stood could have a proxy that was not seen to be added by then. The
   * left party may have added it in an earlier proposal, which was refused or crossed.
   */
  private static boolean mayHaveStood(ChannelState channel, LeaseState.Placed placed, Side side) {
    long stood = channel.status.shown();
    return stood > 0
        && (placed.addedIn() == LeaseState.Placed.UNKNOWN
            || (side == Side.FIRST
                && Side.proposerOf(stood) == channel.side
                && stood <= channel.lastOvertaken));
  }

  /**
   * Only an unjudged or pending hand-off's pot can still come in. That may be of a lease which this
   * party has forgotten, so it waits until the longest window has passed with no news of the
   * channel.
   */
  private static boolean isEmptyForGood(Context c, ChannelState channel) {
    return channel.status.holds() == 0
        && channel.status.unjudged() == 0
        && c.height >= channel.heardAt + (long) Params.LONGEST_WINDOWS * c.margins.window();
  }
}
