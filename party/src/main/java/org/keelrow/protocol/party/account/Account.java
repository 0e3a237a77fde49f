package org.keelrow.protocol.party.account;

import java.util.ArrayList;
import java.util.List;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Payment;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.party.core.MachineContext;
import org.keelrow.protocol.party.seam.AccountPort;
import org.keelrow.protocol.party.seam.ChannelFacts;
import org.keelrow.protocol.party.seam.DepositWanted;

/** A party's ledger account: its balance, and what its owner asks the ledger to do with it. */
public final class Account {
  /** Rebalancing leaves the account enough for twice the leases, and this many more. */
  private static final int ROOM_FOR_LEASES = 100;

  private final AccountContext c;
  private final BalanceRows rows;
  private final Sweeps sweeps = new Sweeps();
  private final List<Payment> refusals = new ArrayList<>();

  /** Whether the next balance may sum up blocks whose payments the party is not shown. */
  private boolean afterGap;

  private boolean hasBalance;

  public Account(MachineContext shared, AccountPort port) {
    c = new AccountContext(shared, port);
    rows = new BalanceRows(c);
  }

  /** Blocks may be missing between the last balance and the next. */
  public void onGap() {
    afterGap = true;
    hasBalance = false;
  }

  /** Keeps a balance until {@link #takeStatus}. */
  public void onStatus(Status.Balance balance, List<Status> block) {
    hasBalance = true;
    rows.onStatus(balance, block);
  }

  /** Likewise for a payment in the block at that height. */
  public void onPayment(long height, Payment payment) {
    if (payment.kind() == Payment.Kind.SIGNATURE_REFUSED) {
      refusals.add(payment);
    } else {
      rows.onPayment(height, payment);
    }
  }

  /** Books the balance. The channels must have taken all of their statuses. */
  public void takeStatus() {
    long nextSequence = c.self.balance().transfers();
    rows.book();
    // Only now, or the next request could take a sequence number that the ledger has used.
    refusals.forEach(refusal -> LedgerRequests.onRefused(c, refusal));
    refusals.clear();
    if (afterGap && hasBalance) {
      afterGap = false;
      LedgerRequests.onTakenUnseen(c, nextSequence);
    }
  }

  public void onOpenChannel(long id, Command.OpenChannel open) {
    LedgerRequests.openChannel(c, id, open.peer(), open.deposit());
  }

  public void onDeposit(long id, ChannelFacts channel, long amount) {
    LedgerRequests.deposit(c, channel, id, amount);
  }

  public void onTransfer(long id, int to, long amount, String reference) {
    LedgerRequests.transfer(c, id, to, amount, reference);
  }

  public void onIssuerCommand(long id, Command.ToIssuer command) {
    LedgerRequests.toIssuer(c, id, command);
  }

  public void onPostFixings(long id, Command.PostFixings post) {
    LedgerRequests.postFixings(c, id, post);
  }

  public void onPostCurve(long id, Command.PostCurve post) {
    LedgerRequests.postCurve(c, id, post);
  }

  /** Returns the cost so far. */
  public long onCheckFixings(Command.CheckFixings check) {
    return LedgerRequests.checkFixings(c, check);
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
    return !c.self.ledgerRequests().isEmpty() || sweeps.isDue(c);
  }

  public void atBlock() {
    LedgerRequests.atBlock(c);
    if (sweeps.isDue(c)) {
      sweeps.run(c, spare());
    }
  }

  public boolean isUnderWay(long id) {
    return LedgerRequests.isRunning(c, id);
  }

  /** What the requests that are under way will take from it. */
  public long fundsUnderWay() {
    return LedgerRequests.underWay(c);
  }
}
