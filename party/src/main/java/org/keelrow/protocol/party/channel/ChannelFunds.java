package org.keelrow.protocol.party.channel;

import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.Withdrawal;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.rules.Refusal;

/** Withdrawals from an open channel. */
final class ChannelFunds {

  private ChannelFunds() {}

  static void withdraw(ChannelContext c, ChannelState channel, long id, long amount) {
    if (channel.withdrawals.own() != null && channel.withdrawals.request() == id) {
      return;
    }
    Refusal.DISPUTED.unless(channel.isUsable(), "the channel is closing or closed");
    Refusal.OVERLOADED.unless(
        channel.withdrawals.own() == null && channel.advances.request() == null,
        "another withdrawal is under way");
    long free = channel.leastFree(channel.side);
    Refusal.INSUFFICIENT_FUNDS.unless(
        amount <= free, "the channel has " + Amounts.dollars(free) + " free");
    requireFunds(c, c.params.fee(), "the fee of a withdrawal");
    long total = channel.status().withdrawn().of(channel.side) + amount;
    Withdrawal withdrawal =
        new Withdrawal(
            channel.id(),
            channel.side,
            total,
            channel.counted.version().number(),
            c.margins.expiry(c.height()));
    channel.withdrawals.begin(withdrawal, id);
    c.busy.add(channel);
    sign(c, channel, withdrawal);
  }

  /** Refuses a request that would only wait for the ledger account to be paid. */
  static void requireFunds(ChannelContext c, long cents, String what) {
    if (!canPay(c, cents)) {
      throw Refusal.INSUFFICIENT_FUNDS.because(
          "the ledger account needs %s for %s; have it sent some by a transfer"
              .formatted(Amounts.dollars(cents), what));
    }
  }

  static void onSignature(
      ChannelContext c, ChannelState channel, Withdrawal withdrawal, Signature theirs) {
    Hash digest = withdrawal.digest(c.network);
    if (!channel.isUsable() || !c.isBy(channel.peer(), theirs, digest)) {
      return;
    }
    if (withdrawal.equals(channel.withdrawals.own())) {
      Item item = new Item.Withdraw(Cosigned.of(withdrawal, channel.side, c.sign(digest), theirs));
      c.submit(item);
    } else if (withdrawal.equals(channel.withdrawals.neighbours())
        || mayCosign(c, channel, withdrawal)) {
      channel.withdrawals.cosign(withdrawal);
      c.busy.add(channel);
      sign(c, channel, withdrawal);
    }
  }

  /** Ends withdrawals that have landed or expired, repeats this party's, and rebalances. */
  static void atBlock(ChannelContext c, ChannelState channel) {
    if (channel.withdrawals.neighbours() != null
        && isOver(c, channel, channel.withdrawals.neighbours())) {
      channel.withdrawals.neighboursEnded();
    }
    Withdrawal own = channel.withdrawals.own();
    if (own == null) {
      c.rebalancer.review(c, channel);
    } else if (channel.withdrawals.isPaidInPart()) {
      collectTheRest(c, channel, own);
    } else if (isOver(c, channel, own) && !isGoingAlone(channel, own)) {
      if (hasLanded(channel, own)) {
        c.requests.succeed(channel.withdrawals.request(), Reply.Done.with(c.height()));
      } else {
        c.requests.resolve(
            channel.withdrawals.request(),
            new Reply.Failed(Refusal.EXPIRED, "the withdrawal expired before it was in a block"));
        c.rebalancer.onExpired(c, channel);
      }
      channel.withdrawals.ownEnded();
      c.rebalancer.review(c, channel);
    } else if (goesAlone(c, channel, own)) {
      ChannelAdvances.askForTheOwner(c, channel, own.total());
    } else if (channel.isUsable() && (own.expiry() - c.height()) % 3 == 0) {
      sign(c, channel, own);
    }
  }

  static void recordChanges(ChannelContext c, ChannelState channel, Status.Channel before) {
    long deposited = channel.status().deposited().minus(before.deposited()).of(channel.side);
    long withdrawn = channel.status().withdrawn().minus(before.withdrawn()).of(channel.side);
    Rebalancer.onStatus(c, channel, before);
    if (deposited > 0) {
      c.journal.money(Event.Kind.DEPOSITED, Hash.ZERO, channel.id(), deposited, 0, deposited, "");
      ChannelAdvances.onDeposited(c, channel, deposited);
    }
    if (withdrawn > 0) {
      boolean alone = channel.advances.request() != null && channel.withdrawals.own() == null;
      if (alone) {
        channel.advances.onWithdrawn(withdrawn);
      } else if (channel.advances.request() != null) {
        channel.withdrawals.paidInPart();
      }
      c.journal.money(
          Event.Kind.WITHDRAWN,
          Hash.ZERO,
          channel.id(),
          -withdrawn,
          0,
          withdrawn,
          alone ? Event.ALONE : "");
    }
  }

  /** The channel held too little, because a pot had been drawn from it. A close pays it too. */
  private static void collectTheRest(ChannelContext c, ChannelState channel, Withdrawal own) {
    Status.Channel status = channel.status();
    if (hasLanded(channel, own) || (status.closed() && status.owed().of(channel.side) == 0)) {
      c.requests.succeed(channel.withdrawals.request(), Reply.Done.with(c.height()));
      channel.withdrawals.ownEnded();
    } else if (status.holds() > 0 && canGoAlone(c, channel)) {
      ChannelAdvances.askForTheOwner(c, channel, own.total());
    }
  }

  private static boolean canGoAlone(ChannelContext c, ChannelState channel) {
    return channel.mayWithdrawAlone() && canPay(c, c.params.fee() + c.params.bond());
  }

  /** Its bonds are about to come back. */
  static boolean canPay(ChannelContext c, long cents) {
    return c.self.balance().free() + c.self.balance().bonded() >= cents;
  }

  private static boolean mayCosign(ChannelContext c, ChannelState channel, Withdrawal withdrawal) {
    Side side = channel.side.other();
    Withdrawal earlier = channel.withdrawals.neighbours();
    long amount = withdrawal.total() - channel.status().withdrawn().of(side);
    return withdrawal.side() == side
        && (earlier == null || isOver(c, channel, earlier))
        && withdrawal.floor() <= channel.counted.version().number()
        && withdrawal.expiry() <= c.margins.expiry(c.height())
        && amount > 0
        && amount <= channel.leastFree(side);
  }

  /**
   * An owner's withdrawal does without a silent neighbour, in time to be paid before it expires. A
   * hub takes back a match also from a neighbour that answers, but does not sign.
   */
  private static boolean goesAlone(ChannelContext c, ChannelState channel, Withdrawal own) {
    int window = c.margins.window();
    boolean unprompted = channel.withdrawals.request() == Rebalancer.requestId(channel);
    long heard = unprompted ? 0 : c.lastHeard.getOrDefault(channel.peer(), 0L);
    // A restart gives the neighbour its time again, but never so much that the request expires.
    long resumed = Math.min(c.resumedAt(), own.expiry() - window);
    long silentSince = Math.max(own.expiry() - 2L * window, Math.max(resumed, heard));
    return c.directory.edition().hasLoneWithdrawals()
        && c.height() >= silentSince + window * 2L / 3
        && (!unprompted || Rebalancer.isMatched(c, channel))
        && canGoAlone(c, channel);
  }

  /** A claim cancels it only once that is in a block. */
  private static boolean isGoingAlone(ChannelState channel, Withdrawal own) {
    return channel.status().isUsable()
        && channel.advances.request() != null
        && !hasLanded(channel, own);
  }

  private static boolean hasLanded(ChannelState channel, Withdrawal withdrawal) {
    return channel.status().withdrawn().of(withdrawal.side()) >= withdrawal.total();
  }

  private static boolean isOver(ChannelContext c, ChannelState channel, Withdrawal withdrawal) {
    return hasLanded(channel, withdrawal)
        || c.height() >= withdrawal.expiry()
        || channel.status().closed();
  }

  private static void sign(ChannelContext c, ChannelState channel, Withdrawal withdrawal) {
    Signature signature = c.sign(withdrawal.digest(c.network));
    c.outbox.send(channel.peer(), new ChannelMessage.Withdraw(c.height(), withdrawal, signature));
  }
}
