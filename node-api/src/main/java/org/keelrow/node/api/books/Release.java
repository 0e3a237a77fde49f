package org.keelrow.node.api.books;

import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.keelrow.node.api.common.TermsMapping;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.party.core.Margins;
import org.keelrow.rules.StandardRules;

/**
 * What a party's money waits for, and the latest height at which it is free. A hub is repaid when
 * the lease ends. An end's stake outlives the lease, and is free only when the contract is over.
 */
record Release(String waitingFor, long backBy) {
  private static final String MATURITY = "the contract's maturity, or an agreed settlement";

  /** The money is in the account, and only its proxy is left. */
  static final Release WITHDRAWN = new Release(LeaseView.WITHDRAWN_ALONE, 0);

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
    Margins margins = new Margins(params);
    // The other end may settle at the last moment, and then neither close nor release.
    long closeOverdue = settledBy(contract, margins) + 2 * margins.stakeWait() + params.window();
    return new Release(
        lease.stage() == LeaseView.Stage.INSTALLING ? lease.waitingFor() : MATURITY,
        Math.max(
            lease.backBy(),
            margins.aloneFrom(margins.aloneFrom(closeOverdue) + margins.patience())));
  }

  /** For an end's stake in a lease that has been handed off. */
  static Release ofPot(LeaseView lease, Views views, Params params, long height) {
    ContractView contract = unsettled(lease, views);
    LeaseView backing = contract == null ? null : views.lease(contract.version().lease());
    return ofPot(lease, contract, backing, views::judgedBy, params, height);
  }

  /**
   * @param contract its contract, unless that is settled
   * @param backing the lease that the contract names now
   */
  static Release ofPot(
      LeaseView lease,
      @Nullable ContractView contract,
      @Nullable LeaseView backing,
      LongUnaryOperator judgedBy,
      Params params,
      long height) {
    if (contract != null && lacksRules(contract)) {
      return UNKNOWN;
    }
    Margins margins = new Margins(params);
    Status.Lease status = lease.status();
    boolean unjudged = status != null && status.unjudged() != null;
    long since = unjudged ? judgedBy.applyAsLong(lease.waitsFrom()) : lease.waitsFrom();
    if (status != null && status.window() != null) {
      since = Math.max(since, status.window().end());
    }
    boolean backs = contract != null && contract.version().lease().equals(lease.address());
    // A move to a later lease may be half signed, or on its way here.
    boolean mayComeToBack =
        contract != null
            && !backs
            && contract.phase() != ContractView.Phase.FROZEN
            && (backing == null || backing.terms().armBy() <= lease.terms().armBy());
    long claimBy =
        since
            + (contract == null || backs
                ? margins.patience()
                : Math.max(margins.patience(), margins.stakeWait()));
    if (contract != null && (backs || mayComeToBack)) {
      claimBy = Math.max(claimBy, settledBy(contract, margins) + margins.patience());
    }
    long due = margins.aloneFrom(claimBy);
    return new Release(
        backs
            ? MATURITY
            : (unjudged ? "the unjudged pot to be judged, and then " : "")
                + "both ends' release of the pot, or else a claim"
                + (mayComeToBack ? "; or maturity, if the contract moves to this lease" : ""),
        // It is overdue only if this node was away, or the ledger had no room.
        height <= due ? due : margins.aloneFrom(height + params.window()));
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

  /** Until then the other end is waited for. If it settles, the wait for its release follows. */
  private static long settledBy(ContractView contract, Margins margins) {
    ContractTerms terms = contract.terms();
    return StandardRules.BOOK.named(terms.rules()).latestMaturity(terms.params())
        + margins.patience();
  }
}
