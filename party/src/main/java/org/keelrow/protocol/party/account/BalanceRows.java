package org.keelrow.protocol.party.account;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Payment;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.LedgerCharges;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.seam.PotCredited;

/**
 * Turns a new balance into events: one for each pot that paid, one for each payment by others, one
 * for all else that arrived, and one for each payment of the party's own. The last of those has the
 * fees and bonds, unless it is another's payment.
 */
final class BalanceRows {
  private record Row(long change, @Nullable Payment payment) {}

  private final AccountContext c;
  private Status.@Nullable Balance unbooked;

  /** This end's shares of the pots that have newly paid, by lease. */
  private final Map<Hash, Long> shares = new LinkedHashMap<>();

  /** What the party's requests had yet to pay when the balance came. */
  private Map<Item, Long> unpaid = Map.of();

  private final List<Payment> payments = new ArrayList<>();
  private long lastPaymentAt;

  BalanceRows(AccountContext c) {
    this.c = c;
  }

  /** Comes before the channels take the block's statuses. */
  void onStatus(Status.Balance balance, List<Status> block) {
    if (unbooked == null) {
      // Even an empty account gets a first event, since a start reads the postings after the last.
      if (balance.equals(c.self.balance()) && c.journal.last() > 0) {
        return;
      }
      unpaid = LedgerRequests.unpaid(c);
    }
    unbooked = balance;
    for (Status status : block) {
      if (status instanceof Status.Lease lease
          && shareOf(lease) > 0
          && c.port.awaitsPot(lease.address())) {
        shares.put(lease.address(), shareOf(lease));
      }
    }
  }

  /** A start may bring the last block again that the party had booked. */
  void onPayment(long height, Payment payment) {
    if (height > c.self.paymentsThrough()) {
      payments.add(payment);
      lastPaymentAt = height;
    }
  }

  /** Comes after they have, since only a channel shows that a deposit has landed. */
  void book() {
    if (unbooked == null && payments.isEmpty()) {
      return;
    }
    Status.Balance before = c.self.balance();
    Status.Balance balance = Objects.requireNonNullElse(unbooked, before);
    unbooked = null;
    c.self.onLedger(balance);
    long free = before.free();
    for (Map.Entry<Hash, Long> pot : shares.entrySet()) {
      free += pot.getValue();
      c.port.send(new PotCredited(pot.getKey(), pot.getValue(), free));
    }
    shares.clear();

    LedgerCharges charges = LedgerCharges.between(before, balance);
    List<Row> own = ownPayments();
    List<Row> rows = new ArrayList<>();
    payments.stream().filter(payment -> !isOwn(payment)).map(this::rowOf).forEach(rows::add);
    long charged = charges.bonds() - charges.fees();
    long known = Stream.concat(rows.stream(), own.stream()).mapToLong(Row::change).sum();
    long arrived = balance.free() - free - charged - known;
    boolean untold =
        (free == before.free() && rows.isEmpty()) || !charges.equals(LedgerCharges.NONE);
    if (arrived != 0 || (own.isEmpty() && untold)) {
      rows.add(new Row(arrived, null));
    }
    rows.addAll(own);
    for (int i = 0; i < rows.size(); i++) {
      boolean last = i == rows.size() - 1;
      long change = rows.get(i).change + (last ? charged : 0);
      String text = last ? charges.text() : "";
      free += change;
      if (rows.get(i).payment instanceof Payment payment) {
        c.journal.payment(payment, change, free, text);
      } else {
        c.journal.money(Event.Kind.LEDGER_BALANCE, Hash.ZERO, Event.LEDGER, change, 0, free, text);
      }
    }
    if (!payments.isEmpty()) {
      c.self.bookedPaymentsThrough(lastPaymentAt);
    }
    payments.clear();
    unpaid = Map.of();
  }

  /** Those that the ledger has shown, and then the requests that have paid without that. */
  private List<Row> ownPayments() {
    List<Payment> shown = payments.stream().filter(this::isOwn).toList();
    List<Row> own = new ArrayList<>(shown.stream().map(this::rowOf).toList());
    unpaid.forEach(
        (item, cents) -> {
          boolean isShown =
              item instanceof Item.Sequenced sent
                  && shown.stream().anyMatch(payment -> payment.number() == sent.sequence() + 1);
          if (!isShown && LedgerRequests.hasLanded(c, item)) {
            own.add(new Row(-cents, null));
          }
        });
    return own;
  }

  private boolean isOwn(Payment payment) {
    return payment.changeFor(c.account) < 0;
  }

  private Row rowOf(Payment payment) {
    return new Row(payment.changeFor(c.account), payment);
  }

  private long shareOf(Status.Lease status) {
    Amounts paid = status.potPaid();
    List<Integer> path = status.accounts();
    if (paid == null || (path.getFirst() != c.account && path.getLast() != c.account)) {
      return 0;
    }
    return paid.of(path.getFirst() == c.account ? Side.FIRST : Side.SECOND);
  }
}
