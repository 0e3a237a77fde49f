package org.keelrow.protocol.ledger;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.rules.Refusal;

/**
 * Sees that no item acts twice. Anyone can send a copy of a transaction until it expires, so each
 * item is for one state of its object, which never comes back once the item has acted.
 */
final class Repeats {
  private Repeats() {}

  static void refuse(State state, Item item) {
    if (state.edition().itemsActOnce()) {
      Refusal.ALREADY_DONE.unless(isForNow(state, item), "it is for another state of the ledger");
    } else {
      Refusal.INVALID.unless(!namesAVersion(item), "the ledger's edition has no such item");
    }
  }

  private static boolean isForNow(State state, Item item) {
    return switch (item) {
      // A thaw's floor is above every version that was signed before it.
      case Item.ClaimContract claim ->
          claim.version() != null
              || (state.contracts.find(claim.terms().address()) instanceof Contracts.Held held
                  ? claim.floor() >= held.status().floor()
                      && claim.floor() <= held.status().shown().number()
                  : claim.floor() == 0);
      // Each ends in a freeze, or else a height is kept that is no earlier than its own.
      case Item.ContractNotice _ -> true;
      // It hands off once. One that could not is taken again only when it can.
      case Item.LeaseNotice _ -> true;
      case Item.ProveProxy proof ->
          proof.version() == state.channels.get(proof.channel()).status().shown();
      // Either could act before a fast hand-off's pot can be claimed, and then claim that too.
      case Item.ClaimLease claim ->
          !(state.leases.find(claim.terms().address()) instanceof Leases.Held held)
              || held.status().shown() == null
              || rankOf(claim.version()) > held.status().shownRank();
      case Item.ClaimPot claim -> {
        Status.Lease lease = state.leases.get(claim.lease()).status();
        yield lease.window() == null
            || lease.isBeingJudged()
            || rankOf(claim.version()) == LeaseVersion.CLOSED_RANK;
      }
      // These name a count, a revision or a total, which their own rules compare and raise.
      case Item.Transfer _, Item.Redeem _, Item.Endorse _, Item.WithdrawAlone _ -> true;
      case Item.Publish _, Item.PostFixing _, Item.Deposit _, Item.Withdraw _ -> true;
      // These name something that is made, closed or paid only once. A thaw names its freeze.
      case Item.Register _, Item.OpenChannel _, Item.ClaimChannel _, Item.ThawContract _ -> true;
      case Item.PayProxy _, Item.ReleasePot _, Item.CollectPot _ -> true;
      // A pot ends in a verdict, or goes back and bars another fast hand-off.
      case Item.HandOff _, Item.FastHandOff _, Item.ShortHandOff _ -> true;
    };
  }

  private static boolean namesAVersion(Item item) {
    return (item instanceof Item.ClaimContract claim && claim.floor() > 0)
        || (item instanceof Item.ProveProxy proof && proof.version() > 0);
  }

  private static long rankOf(@Nullable SignedLease signed) {
    return signed == null ? 0 : signed.version().rank();
  }
}
