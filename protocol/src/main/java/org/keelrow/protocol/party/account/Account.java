package org.keelrow.protocol.party.account;

import java.util.List;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.LedgerCharges;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.core.MachineContext;
import org.keelrow.protocol.party.seam.AccountPort;
import org.keelrow.protocol.party.seam.ChannelFacts;
import org.keelrow.protocol.party.seam.DepositWanted;
import org.keelrow.protocol.party.seam.PotCredited;

/** A party's ledger account: its balance, and what its owner asks the ledger to do with it. */
public final class Account {
  /** Rebalancing leaves the account enough for twice the leases, and this many more. */
  private static final int ROOM_FOR_LEASES = 100;

  private final AccountContext c;

  public Account(MachineContext shared, AccountPort port) {
    c = new AccountContext(shared, port);
  }

  /** Each pot that paid in this block gets an event of its own, before one for all the rest. */
  public void onStatus(Status.Balance balance, List<Status> block) {
    Status.Balance before = c.self.balance();
    if (balance.equals(before)) {
      return;
    }
    LedgerCharges charges = LedgerCharges.between(before, balance);
    long free = before.free();
    for (Status status : block) {
      if (status instanceof Status.Lease lease) {
        long share = newlyPaid(lease);
        // After a restart a status may repeat a payout that the saved balance already holds.
        if (share > 0 && free + share - charges.fees() + charges.bonds() <= balance.free()) {
          free += share;
          c.port.send(new PotCredited(lease.address(), share, free));
        }
      }
    }
    if (free == before.free() || free != balance.free() || !charges.equals(LedgerCharges.NONE)) {
      long change = balance.free() - free;
      c.journal.money(
          Event.Kind.LEDGER_BALANCE,
          Hash.ZERO,
          Event.LEDGER,
          change,
          0,
          balance.free(),
          charges.text());
    }
    c.self.onLedger(balance);
  }

  public void onOpenChannel(long id, Command.OpenChannel open) {
    LedgerRequests.openChannel(c, id, open.peer(), open.deposit());
  }

  public void onDeposit(long id, ChannelFacts channel, long amount) {
    LedgerRequests.deposit(c, channel, id, amount);
  }

  public void onTransfer(long id, int to, long amount) {
    LedgerRequests.transfer(c, id, to, amount);
  }

  public void onPostFixings(long id, Command.PostFixings post) {
    LedgerRequests.postFixings(c, id, post);
  }

  public void onSponsor(long id, Item.Register registration) {
    LedgerRequests.sponsor(c, id, registration);
  }

  public void onPublish(long id, Command.Publish publish) {
    LedgerRequests.publish(c, id, publish);
  }

  public void on(DepositWanted event) {
    long spare = LedgerRequests.isDepositing(c, event.channel()) ? 0 : spare();
    if (spare > 0) {
      LedgerRequests.deposit(
          c, event.channel(), event.requestId(), Math.min(event.amount(), spare));
    }
  }

  /** For rebalancing. Spending down to the reserve would leave no room for another lease. */
  public long spare() {
    return LedgerRequests.spendable(c)
        - c.port.feeReserve()
        - ROOM_FOR_LEASES * (c.params.fee() + c.params.bond());
  }

  public boolean needsBlocks() {
    return !c.self.ledgerRequests().isEmpty();
  }

  public void atBlock() {
    LedgerRequests.atBlock(c);
  }

  public boolean isUnderWay(long id) {
    return LedgerRequests.isRunning(c, id);
  }

  /** What the requests that are under way will take from it. */
  public long fundsUnderWay() {
    return LedgerRequests.underWay(c);
  }

  private long newlyPaid(Status.Lease status) {
    Amounts paid = status.potPaid();
    List<Integer> path = status.accounts();
    if (paid == null || (path.getFirst() != c.account && path.getLast() != c.account)) {
      return 0;
    }
    return c.port.awaitsPot(status.address())
        ? paid.of(path.getFirst() == c.account ? Side.FIRST : Side.SECOND)
        : 0;
  }
}
