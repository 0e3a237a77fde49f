package org.keelrow.protocol.party.lease;

import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.party.seam.ChannelFacts;

/**
 * Which form a hand-off takes. The fast form is a fifth of the size and needs no signature check,
 * but its pot takes a claim later. So it is used only when there are many.
 */
final class FastHandOffs {
  /** About as many complete hand-offs as one transaction holds. */
  static final int MANY = 48;

  /** A smaller channel's complete hand-offs take under ten places, and are done a block sooner. */
  private static final int WORTH_A_BLOCK = 10 * MANY;

  /** Up to here, their complete form takes fewer blocks than a small hub's claim may wait for. */
  private static final int OLD_FOR_A_YOUNG = 4;

  private static final int FEW_YOUNG = 8;

  private long height = -1;
  private int inThisBlock;

  // The leases of each age that have not waited, since the last claim of a large channel.
  private long claimedAt = -1;
  private int old;
  private int young;

  /**
   * Whether a lease is to wait for the next block. A young one can go fast only once the ledger
   * shows its channel's claim, and a busy hub has tens of thousands of those. A few do not wait,
   * since in a rush that claim may take several blocks.
   */
  boolean awaitsItsClaim(LeaseContext c, LeaseState lease) {
    for (int hop : lease.hops()) {
      ChannelFacts channel = c.channelOf(lease, hop);
      if (!channel.isUsable()
          && channel.status().isUsable()
          && channel.proxies() > WORTH_A_BLOCK
          && lease.pot() == null
          && c.params.itemsPerTx() > MANY
          && c.directory.edition().hasTail()) {
        return isOneTooMany(c.height() <= c.params.lastJoin(lease.terms.armBy()), channel);
      }
    }
    return false;
  }

  private boolean isOneTooMany(boolean isYoung, ChannelFacts channel) {
    if (channel.claimedAt() > claimedAt) {
      claimedAt = channel.claimedAt();
      old = 0;
      young = 0;
    }
    if (isYoung && young >= FEW_YOUNG + old / OLD_FOR_A_YOUNG) {
      return true;
    }
    young += isYoung ? 1 : 0;
    old += isYoung ? 0 : 1;
    return false;
  }

  /** Counts a hand-off, and says whether it is to be a fast one. */
  boolean choose(LeaseContext c, LeaseState lease, LeaseVersion.Active term, ChannelFacts channel) {
    if (c.params.itemsPerTx() <= MANY || c.directory.edition().isFirst()) {
      return false;
    }
    if (height != c.height()) {
      height = c.height();
      inThisBlock = 0;
    }
    boolean many =
        ++inThisBlock > MANY || c.isRush() || (!channel.isUsable() && channel.proxies() > MANY);
    return many && isSafe(c, lease, term, channel) && canWait(c, lease, term, channel);
  }

  /**
   * A lease's place among many that leave one neighbour: the money in the smallest of the channels
   * that will repay it. Every block with a channel's hand-offs costs that channel a version, and
   * most channels are small. All senders see the same sizes, so a small channel's leases tend to
   * share a block, and the last blocks touch only a few large channels.
   */
  static long rank(LeaseContext c, LeaseState lease, int neighbour) {
    long smallest = Long.MAX_VALUE;
    for (int id : lease.terms.channels()) {
      Status.Channel channel = c.directory.channel(id);
      if (channel != null && channel.first() != neighbour && channel.second() != neighbour) {
        smallest = Math.min(smallest, channel.holds());
      }
    }
    return smallest;
  }

  /** The ledger will take it, and the pot will stand. */
  private static boolean isSafe(
      LeaseContext c, LeaseState lease, LeaseVersion.Active term, ChannelFacts channel) {
    boolean cut = c.directory.edition().hasTail() && !channel.status().isUsable();
    return (cut || c.height() > c.params.lastJoin(lease.terms.armBy()))
        && c.height() + c.margins.window() <= term.deadline()
        && Grounds.counts(lease)
        && !channel.status().bars(c.account)
        && (lease.status() == null || !lease.status().potReturned());
  }

  /** A verdict that is needed anyway comes sooner by the complete form. */
  private static boolean canWait(
      LeaseContext c, LeaseState lease, LeaseVersion.Active term, ChannelFacts channel) {
    for (int hop : lease.hops()) {
      // A hub is repaid in its other channel, and a closing one pays only by the verdict.
      ChannelFacts other = c.channelOf(lease, hop);
      if (other.id() != channel.id() && !other.isUsable()) {
        return false;
      }
    }
    return Grounds.isHighestSigned(lease, term) && !PotClaims.isWantedByAnEnd(lease);
  }
}
