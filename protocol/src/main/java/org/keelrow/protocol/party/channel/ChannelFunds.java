package org.keelrow.protocol.party.channel;

import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.Withdrawal;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.party.Context;
import org.keelrow.protocol.party.account.Errands;
import org.keelrow.protocol.party.core.Requests;
import org.keelrow.protocol.rules.Refusal;

/** Withdrawals from an open channel, and keeping its balance between the policy's marks. */
public final class ChannelFunds {
  /** Rebalancing leaves the ledger account enough for twice the leases, and this many more. */
  private static final int ROOM_FOR_LEASES = 100;

  private ChannelFunds() {}

  public static void withdraw(Context c, ChannelState channel, long id, long amount) {
    if (channel.ownWithdrawal != null && channel.withdrawalRequest == id) {
      return;
    }
    Refusal.DISPUTED.unless(channel.isUsable(), "the channel is closing or closed");
    Refusal.OVERLOADED.unless(channel.ownWithdrawal == null, "another withdrawal is under way");
    long free = channel.leastFree(channel.side);
    Refusal.INSUFFICIENT_FUNDS.unless(
        amount <= free, "the channel has " + Amounts.dollars(free) + " free");
    long total = channel.status.withdrawn().of(channel.side) + amount;
    Withdrawal withdrawal =
        new Withdrawal(
            channel.id(),
            channel.side,
            total,
            channel.applied.number(),
            c.margins.expiry(c.height));
    channel.ownWithdrawal = withdrawal;
    channel.withdrawalRequest = id;
    c.changed(channel);
    c.busyChannels.add(channel);
    sign(c, channel, withdrawal);
  }

  static void onSignature(
      Context c, ChannelState channel, Withdrawal withdrawal, Signature theirs) {
    Hash digest = withdrawal.digest(c.network);
    if (!channel.isUsable() || !c.isBy(channel.peer(), theirs, digest)) {
      return;
    }
    if (withdrawal.equals(channel.ownWithdrawal)) {
      Item item = new Item.Withdraw(Cosigned.of(withdrawal, channel.side, c.sign(digest), theirs));
      c.submit(item);
    } else if (withdrawal.equals(channel.peerWithdrawal) || mayCosign(c, channel, withdrawal)) {
      channel.peerWithdrawal = withdrawal;
      c.changed(channel);
      c.busyChannels.add(channel);
      sign(c, channel, withdrawal);
    }
  }

  /** Ends withdrawals that have landed or expired, repeats this party's, and rebalances. */
  static void atBlock(Context c, ChannelState channel) {
    if (channel.peerWithdrawal != null && isOver(c, channel, channel.peerWithdrawal)) {
      channel.peerWithdrawal = null;
      c.changed(channel);
    }
    Withdrawal own = channel.ownWithdrawal;
    if (own == null) {
      rebalance(c, channel);
    } else if (isOver(c, channel, own)) {
      if (hasLanded(channel, own)) {
        c.requests.succeed(channel.withdrawalRequest, Reply.Done.with(channel.id()));
      } else {
        c.requests.resolve(
            channel.withdrawalRequest,
            new Reply.Failed(Refusal.EXPIRED, "the withdrawal expired before it was in a block"));
      }
      channel.ownWithdrawal = null;
      c.changed(channel);
    } else if (channel.isUsable() && (own.expiry() - c.height) % 3 == 0) {
      sign(c, channel, own);
    }
  }

  static void recordChanges(Context c, ChannelState channel, Status.Channel before) {
    long deposited = channel.status.deposited().minus(before.deposited()).of(channel.side);
    long withdrawn = channel.status.withdrawn().minus(before.withdrawn()).of(channel.side);
    if (deposited > 0) {
      c.journal.money(Event.Kind.DEPOSITED, Hash.ZERO, channel.id(), deposited, 0, deposited, "");
    }
    if (withdrawn > 0) {
      c.journal.money(Event.Kind.WITHDRAWN, Hash.ZERO, channel.id(), -withdrawn, 0, withdrawn, "");
    }
  }

  private static boolean mayCosign(Context c, ChannelState channel, Withdrawal withdrawal) {
    Side side = channel.side.other();
    Withdrawal earlier = channel.peerWithdrawal;
    long amount = withdrawal.total() - channel.status.withdrawn().of(side);
    return withdrawal.side() == side
        && (earlier == null || isOver(c, channel, earlier))
        && withdrawal.floor() <= channel.applied.number()
        && withdrawal.expiry() <= c.margins.expiry(c.height)
        && amount > 0
        && amount <= channel.leastFree(side);
  }

  private static void rebalance(Context c, ChannelState channel) {
    Policy.Rebalancing marks = c.policy().rebalancing();
    if (marks.high() == 0 || !channel.isUsable()) {
      return;
    }
    long free = channel.leastFree(channel.side);
    long middle = (marks.low() + marks.high()) / 2;
    long id = Requests.idOf("rebalance", out -> out.count(channel.id()));
    if (free > marks.high()) {
      withdraw(c, channel, id, free - middle);
    } else if (free < marks.low()
        && Channels.isChosen(c, channel.status)
        && !Errands.isDepositing(c, channel)) {
      // Only into a channel that it chose, or any stranger could draw its money in.
      // Spending down to the reserve would leave the party unable to take another lease.
      long spare =
          Errands.spendable(c)
              - c.tally.reserve.total(c)
              - ROOM_FOR_LEASES * (c.params.fee() + c.params.bond());
      if (spare > 0) {
        Errands.deposit(c, channel, id, Math.min(middle - free, spare));
      }
    }
  }

  private static boolean hasLanded(ChannelState channel, Withdrawal withdrawal) {
    return channel.status.withdrawn().of(withdrawal.side()) >= withdrawal.total();
  }

  private static boolean isOver(Context c, ChannelState channel, Withdrawal withdrawal) {
    return hasLanded(channel, withdrawal)
        || c.height >= withdrawal.expiry()
        || channel.status.closed();
  }

  private static void sign(Context c, ChannelState channel, Withdrawal withdrawal) {
    Signature signature = c.sign(withdrawal.digest(c.network));
    c.outbox.send(channel.peer(), new ChannelMessage.Withdraw(c.height, withdrawal, signature));
  }
}
