package org.keelrow.protocol.party.lease;

import java.util.List;
import java.util.function.ToLongFunction;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.party.seam.ContractFacts;
import org.keelrow.protocol.party.seam.LeaseToContract;
import org.keelrow.protocol.rules.Refusal;

/** Keeps the first end from renewing a lease at a price that its owner has not accepted. */
final class RenewalPrices {
  private RenewalPrices() {}

  /** The hubs' rates in the held term, added up. */
  static long rateOf(LeaseState lease) {
    LeaseVersion.Active term = lease.active();
    return term == null ? 0 : term.loans().stream().mapToLong(LeaseVersion.Loan::ratePpm).sum();
  }

  /**
   * The most that a renewal at the hubs' present rates can cost. Until it is complete, {@link
   * LeaseInterest#owed} pays each hub its highest rate among the held term and the unfinished
   * renewals. So a draft that raises any of those costs their sum, and any other costs its own.
   */
  static long priceOf(LeaseState lease, ToLongFunction<List<Integer>> published) {
    LeaseVersion.Active term = lease.active();
    long own = 0;
    long highest = 0;
    boolean raises = false;
    for (int hub = 0; hub < lease.terms.hubs(); hub++) {
      long rate = published.applyAsLong(List.of(lease.partyAt(hub + 1)));
      long owed = term == null ? 0 : term.loans().get(hub).ratePpm();
      for (LeaseVersion.Active renewal : lease.round.unfinished()) {
        owed = Math.max(owed, renewal.loans().get(hub).ratePpm());
      }
      own += rate;
      highest += Math.max(rate, owed);
      raises |= rate > owed;
    }
    return raises ? highest : own;
  }

  /**
   * Says whether the lease may be renewed at its hubs' present rates. If not, the contract moves or
   * its owner is asked, until the renewal has to be given up.
   */
  static boolean clear(LeaseContext c, LeaseState lease, LeaseVersion.Active term) {
    ContractFacts contract = c.contractOf(lease);
    long asked = priceOf(lease, c::publishedRate);
    long paid = rateOf(lease);
    boolean allowed = asked <= paid || asked <= contract.renewalLimitPpm(paid);
    if (!contract.holds(lease.address)) {
      return allowed;
    }
    if (allowed) {
      c.port.send(new LeaseToContract.RenewalAffordable(lease.terms.contract()));
      return true;
    }
    long from = LeaseDrafts.renewAt(c, lease, term);
    long giveUp = c.margins.giveUp(from, term.deadline());
    if (c.height() >= giveUp) {
      // The hub that raised its price is then the one to hand the lease off.
      LeaseRounds.decline(
          c, lease, lease.nextRank(), Extensions.raiser(c, lease, term), Refusal.RATE_TOO_LOW);
      return false;
    }
    lease.wakeBy(Math.min(giveUp, c.height() + Math.max(c.margins.window(), (giveUp - from) / 8)));
    c.port.send(new LeaseToContract.RenewalTooDear(lease.terms.contract(), lease.address, asked));
    return false;
  }
}
