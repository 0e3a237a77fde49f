package org.keelrow.protocol.party.account;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.LedgerCharges;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.seam.PotCredited;

/**
 * Turns a new balance into events: one for each pot that paid, one for all else that arrived, and
 * one for each payment of the party's own. The last of those has the fees and bonds.
 */
final class BalanceRows {
  private final AccountContext c;
  private Status.@Nullable Balance unbooked;

  /** This end's shares of the pots that have newly paid, by lease. */
  private final Map<Hash, Long> shares = new LinkedHashMap<>();

  /** What the party's requests had yet to pay when the balance came. */
  private Map<Item, Long> unpaid = Map.of();

  BalanceRows(AccountContext c) {
    this.c = c;
  }

  /** Comes before the channels take the block's statuses. */
  void onStatus(Status.Balance balance, List<Status> block) {
    if (unbooked == null) {
      if (balance.equals(c.self.balance())) {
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

  /** Comes after they have, since only a channel shows that a deposit has landed. */
  void book() {
    Status.Balance balance = unbooked;
    if (balance == null) {
      return;
    }
    unbooked = null;
    Status.Balance before = c.self.balance();
    c.self.onLedger(balance);
    long free = before.free();
    for (Map.Entry<Hash, Long> pot : shares.entrySet()) {
      free += pot.getValue();
      c.port.send(new PotCredited(pot.getKey(), pot.getValue(), free));
    }
    shares.clear();

    LedgerCharges charges = LedgerCharges.between(before, balance);
    List<Long> changes = new ArrayList<>();
    unpaid.forEach(
        (item, cents) -> {
          if (LedgerRequests.hasLanded(c, item)) {
            changes.add(-cents);
          }
        });
    long charged = charges.bonds() - charges.fees();
    long arrived = balance.free() - free - charged - changes.stream().mapToLong(x -> x).sum();
    boolean untold = free == before.free() || !charges.equals(LedgerCharges.NONE);
    if (arrived != 0 || (changes.isEmpty() && untold)) {
      changes.addFirst(arrived);
    }
    for (int i = 0; i < changes.size(); i++) {
      boolean last = i == changes.size() - 1;
      long change = changes.get(i) + (last ? charged : 0);
      free += change;
      c.journal.money(
          Event.Kind.LEDGER_BALANCE,
          Hash.ZERO,
          Event.LEDGER,
          change,
          0,
          free,
          last ? charges.text() : "");
    }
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
