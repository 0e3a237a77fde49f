package org.keelrow.protocol.ledger;

import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.rules.Refusal;

/** When the ledger takes a {@link Item.Notice}. */
final class NoticeRules {
  private final Accounts accounts;
  private final Leases leases;
  private final Contracts contracts;

  NoticeRules(Accounts accounts, Leases leases, Contracts contracts) {
    this.accounts = accounts;
    this.leases = leases;
    this.contracts = contracts;
  }

  Plan give(int sender, Item.Notice notice, long height) {
    Refusal.INVALID.unless(
        accounts.directory().edition().hasNotices(), "the ledger's edition has no notices");
    Refusal.NOT_READY.unless(height >= notice.due().height(), "the notice is not due");
    return switch (notice) {
      case Item.ContractNotice on -> contracts.notice(sender, on, height);
      case Item.LeaseNotice on -> {
        Refusal.NOT_READY.unless(on.leftBy() == 0 || isLeft(on), "its contract may need the lease");
        yield leases.notice(sender, on, height);
      }
    };
  }

  /** Only a settlement is sure to be the latest version before a whole window has passed. */
  private boolean isLeft(Item.LeaseNotice notice) {
    Contracts.Held held = contracts.find(notice.terms().contract());
    if (held == null) {
      return false;
    }
    ContractVersion shown = held.status().shown();
    boolean inquired =
        held.status().noticed() instanceof Status.Noticed noticed
            && noticed.inquiredAt() >= notice.due().height();
    return held.status().isFrozen()
        || (shown.settled() && shown.number() >= notice.leftBy())
        || (inquired && (shown.settled() || !shown.lease().equals(notice.terms().address())));
  }
}
