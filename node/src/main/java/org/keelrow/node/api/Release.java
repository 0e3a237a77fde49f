package org.keelrow.node.api;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.party.Views;
import org.keelrow.rules.StandardRules;

/**
 * What a party's money waits for, and the latest height at which it is free. A hub is repaid when
 * the lease ends. An end's stake outlives the lease, and is free only when the contract is over.
 */
record Release(String waitingFor, long backBy) {
  private static final String MATURITY = "the contract's maturity, or an agreed settlement";

  /** Without its rules, the node cannot tell when a contract matures. */
  private static final Release UNKNOWN = new Release("the jar with the contract's rules", 0);

  /** For the money in a lease's proxies. */
  static Release of(LeaseView lease, Views views, Params params) {
    if (lease.stage() == LeaseView.Stage.ACTIVE && isHub(lease)) {
      return new Release("the term's end, unless this hub renews it", lease.backBy());
    }
    boolean running =
        switch (lease.stage()) {
          case INSTALLING, ACTIVE, LEAVING -> true;
          case RECOVERING, ENDED -> false;
        };
    ContractView contract = running && !isHub(lease) ? unsettled(lease, views) : null;
    if (contract == null) {
      return new Release(lease.waitingFor(), lease.backBy());
    }
    if (lacksRules(contract)) {
      return UNKNOWN;
    }
    return new Release(
        lease.stage() == LeaseView.Stage.INSTALLING ? lease.waitingFor() : MATURITY,
        Math.max(lease.backBy(), aloneFrom(maturity(contract), params)));
  }

  /** For an end's stake in a lease that has been handed off. */
  static Release ofPot(LeaseView lease, Views views, Params params, long height) {
    ContractView contract = unsettled(lease, views);
    if (contract != null && lacksRules(contract)) {
      return UNKNOWN;
    }
    return contract != null && contract.version().lease().equals(lease.address())
        ? new Release(MATURITY, aloneFrom(Math.max(height, maturity(contract)), params))
        : new Release(
            (lease.status() != null && lease.status().unjudged() != null
                    ? "the unjudged pot to be judged, and then "
                    : "")
                + "both ends' release of the pot, or else a claim",
            aloneFrom(height, params));
  }

  static boolean isHub(LeaseView lease) {
    return lease.position() > 0 && lease.position() <= lease.terms().hubs();
  }

  private static @Nullable ContractView unsettled(LeaseView lease, Views views) {
    ContractView contract = views.contract(lease.terms().contract());
    return contract == null
            || contract.version().settled()
            || contract.phase() == ContractView.Phase.FAILED
        ? null
        : contract;
  }

  private static boolean lacksRules(ContractView contract) {
    return TermsMapping.rulesIfKnown(contract.terms()) == null;
  }

  private static long maturity(ContractView contract) {
    ContractTerms terms = contract.terms();
    return StandardRules.BOOK.named(terms.rules()).latestMaturity(terms.params());
  }

  /** Alone, an end needs a hand-off's window and then a claim's. */
  private static long aloneFrom(long height, Params params) {
    return height + (Params.LONGEST_WINDOWS + 1L) * params.window();
  }
}
