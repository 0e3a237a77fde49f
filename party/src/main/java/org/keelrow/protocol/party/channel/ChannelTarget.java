package org.keelrow.protocol.party.channel;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.party.channel.FundingState.Mode;

/**
 * What the policy wants a party to have in a channel. A channel follows its neighbour's own marks
 * if there are any. Otherwise it is matched, or refilled, or follows the usual marks. See
 * journal/funding-policy.md.
 *
 * @param lacks what to deposit now, or if negative to withdraw
 */
record ChannelTarget(long cents, long lacks) {
  static final ChannelTarget NONE = new ChannelTarget(0, 0);

  /**
   * The policy, as it applies to one neighbour.
   *
   * @param leastMatch a smaller one is not worth defending
   * @param lends whether this party has an offer, and is not draining
   */
  record Terms(
      Policy.Rebalancing usual,
      Policy.@Nullable Marks marks,
      long cap,
      long leastMatch,
      boolean lends,
      boolean reopens,
      boolean neighbourIsAHub) {
    /** What to have in a channel that replaces one in which this party had so much. */
    long inPlaceOf(long had) {
      return marks != null
          ? middle(marks.low(), marks.high())
          : Math.min(usual.high() > 0 ? middle(usual.low(), usual.high()) : had, cap);
    }
  }

  /**
   * A channel's money, seen by this party.
   *
   * @param free the least in any version that could stand
   * @param own what it has there: free, lent or owed by leases that have ended
   * @param putIn its net deposit, as far as that can still be there
   * @param theirs what the neighbour has there
   * @param refillTo what its deposits are to come to, or 0 once no refill is due
   */
  record Money(long free, long own, long deposited, long putIn, long theirs, long refillTo) {}

  static ChannelTarget of(Terms terms, Mode mode, Money money) {
    if (terms.marks != null) {
      return byMarks(money, terms.marks.low(), terms.marks.high());
    }
    ChannelTarget usual = byMarks(money, terms.usual.low(), terms.usual.high());
    long underCap = Math.max(0, terms.cap - money.own);
    return switch (mode) {
      case MATCHED -> byMatching(terms, money).adding(underCap);
      case ANSWERED -> byRefilling(terms, money).adding(underCap);
      case REFILLING ->
          (terms.usual.high() > 0 ? usual : byRefilling(terms, money)).adding(underCap);
      case UNMATCHED, MATCH_FINISHED -> NONE;
      case BY_OWNER, LEFT, CLOSED_BY_OWNER, FINISHED -> usual;
    };
  }

  private ChannelTarget adding(long atMost) {
    return new ChannelTarget(cents, Math.min(lacks, atMost));
  }

  private static ChannelTarget byMarks(Money money, long low, long high) {
    long middle = middle(low, high);
    boolean outside = high > 0 && (money.free < low || money.free > high);
    return new ChannelTarget(middle, outside ? middle - money.free : 0);
  }

  private static ChannelTarget byRefilling(Terms terms, Money money) {
    long lacks = terms.reopens ? Math.max(0, money.refillTo - money.deposited) : 0;
    return new ChannelTarget(money.refillTo, lacks);
  }

  private static ChannelTarget byMatching(Terms terms, Money money) {
    // Paths prefer channels that both hubs have funded, so only the owner funds one with a hub.
    long limit = terms.neighbourIsAHub ? 0 : Math.min(terms.usual.matchLimit(), terms.cap);
    long target = Math.clamp(money.theirs, 0, limit);
    if (money.free > 2 * target && money.free - target >= terms.leastMatch && money.deposited > 0) {
      return new ChannelTarget(target, target - money.free);
    }
    long lacks = target - Math.max(money.free, money.putIn);
    boolean due = terms.lends && lacks >= Math.max(terms.leastMatch, target / 10);
    return new ChannelTarget(target, due ? lacks : 0);
  }

  private static long middle(long low, long high) {
    return (low + high) / 2;
  }
}
