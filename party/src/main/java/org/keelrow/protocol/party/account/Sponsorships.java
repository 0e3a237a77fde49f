package org.keelrow.protocol.party.account;

import java.util.List;
import org.keelrow.protocol.chain.Item;

/**
 * The items that register and fund a key. The ledger does not show who registered one, and another
 * sponsor may have got there first. So the funds go as a transfer, whose sequence number shows
 * whether this party paid. Until the key has an account, that transfer names the sponsor's own.
 */
final class Sponsorships {
  private Sponsorships() {}

  static List<Item> items(AccountContext c, Item.Register asked) {
    Item unfunded = new Item.Register(asked.key(), asked.profile(), asked.consent(), 0);
    return asked.funds() == 0
        ? List.of(unfunded)
        : List.of(
            unfunded, new Item.Transfer(c.self.balance().transfers(), c.account, asked.funds()));
  }

  /** What to send now, of a request's items that are left. Any other request sends them all. */
  static List<Item> due(AccountContext c, List<Item> items, List<Item> left) {
    if (items.getFirst() instanceof Item.Register registration
        && items.getLast() instanceof Item.Transfer funds) {
      Integer account = c.directory.accountWithKey(registration.key());
      return List.of(
          account == null
              ? registration
              : new Item.Transfer(funds.sequence(), account, funds.amount()));
    }
    return left;
  }
}
