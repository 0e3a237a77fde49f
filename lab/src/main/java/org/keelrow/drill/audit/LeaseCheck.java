package org.keelrow.drill.audit;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Consumer;
import org.keelrow.drill.market.Deal;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Verdict;

/** Holds a lease's signed documents against the record: its stakes, dates, interest and split. */
record LeaseCheck(Evidence evidence, LeaseBook book, Consumer<Finding> found) {
  /**
   * @param backing whether its contract's latest version names it
   */
  void check(LeasePapers lease, boolean backing) {
    Promise promise = evidence.requests().promise(lease.terms().contract());
    if (promise != null) {
      checkTerms(lease, promise, backing);
    }
    LeaseVersion.Active term = lease.term();
    if (term != null) {
      checkPrices(lease, term);
    }
    checkVerdict(lease, backing);
    Status.Lease status = evidence.ledger().lease(lease.address());
    Ending ending = book.ending(lease);
    // PortfolioCheck follows the payments of the leases that a portfolio has left.
    if (ending == null || (promise != null && promise.deal.portfolio() && !backing)) {
      return;
    }
    List<Long> gains = promise != null && backing ? evidence.possibleGains(promise) : List.of(0L);
    Amounts paid = status == null ? null : status.potPaid();
    if (paid != null || !ending.isHandOff()) {
      checkSplit(lease, paid != null ? paid.first() : ending.leftShare(), gains);
    }
  }

  /** Holds its verdict, or else its close, against the versions and the interest earned. */
  void checkVerdict(LeasePapers lease, boolean named) {
    Status.Lease status = evidence.ledger().lease(lease.address());
    Verdict verdict = status == null ? null : status.verdict();
    if (status != null
        && verdict != null
        && status.shownRank() < lease.heldRank()
        && !evidence.unshownVersions().explain(lease, named)) {
      found.accept(
          Finding.of(
              Finding.Kind.STALE_WON,
              lease.address(),
              "decided as %s on rank %s, and its first end holds %s",
              verdict,
              status.shownRank(),
              requireNonNull(lease.closed() != null ? lease.closed() : lease.term())));
    }
    Ending ending = book.ending(lease);
    LeaseVersion.Closed closed = lease.closed();
    List<Long> signed =
        verdict != null ? verdict.interest() : closed == null ? null : closed.interest();
    if (ending != null && signed != null && !signed.equals(ending.interest())) {
      wrong(lease, "its hubs are given " + signed + " cents, and have earned " + ending.interest());
    }
  }

  private void checkTerms(LeasePapers lease, Promise promise, boolean backing) {
    Deal deal = promise.deal;
    LeaseTerms terms = lease.terms();
    if (lease.firstEnd() != deal.first()
        || terms.parties().getLast() != deal.second()
        || (!deal.portfolio() && promise.allStakes().noneMatch(terms.stakes()::equals))) {
      wrong(lease, "its ends or stakes are not those of its contract");
    }
    long latest =
        (terms.nonce() == 0 ? promise.openedAt : evidence.ledger().height()) + evidence.skew();
    if (book.start(lease) < promise.askedAt - evidence.skew() || book.start(lease) > latest) {
      wrong(
          lease,
          "it earns from height "
              + book.start(lease)
              + ", and was asked for at "
              + promise.askedAt);
    }
    LeaseVersion.Closed closed = lease.closed();
    if (closed != null) {
      long earliest =
          !backing
              ? book.start(lease)
              : promise.settledAt != null ? promise.settleAskedAt : promise.askedAt;
      if (closed.asOf() < earliest - evidence.skew()
          || closed.asOf() > evidence.ledger().height() + evidence.skew()) {
        wrong(lease, "it cannot have closed at height " + closed.asOf());
      }
    }
  }

  private void checkPrices(LeasePapers lease, LeaseVersion.Active term) {
    for (int hub = 0; hub < term.loans().size(); hub++) {
      LeaseVersion.Loan loan = term.loans().get(hub);
      long roundedAway =
          book.microCents(lease, hub, term.from() - book.start(lease)) - loan.accrued();
      if (loan.ratePpm() != book.rate(lease, hub)
          || roundedAway < 0
          || roundedAway >= term.number()) {
        wrong(
            lease,
            "term " + term.number() + " has the wrong rate or interest so far for hub " + hub);
      }
    }
  }

  private void checkSplit(LeasePapers lease, long leftShare, List<Long> gains) {
    long gain = leftShare - lease.terms().stakes().first();
    if (gains.isEmpty()) {
      found.accept(
          Finding.of(
              Finding.Kind.KILLED,
              lease.terms().contract(),
              "its lease %s has paid out",
              lease.address()));
    } else if (!gains.contains(gain)) {
      long shortfall = gains.getFirst() - gain;
      found.accept(
          Finding.of(
                  Finding.Kind.WRONG,
                  "split of " + lease.address(),
                  "the first end gains %d cents, and not one of %s",
                  gain,
                  gains)
              .costing(
                  shortfall > 0 ? lease.firstEnd() : lease.terms().parties().getLast(),
                  Math.abs(shortfall)));
    }
  }

  private void wrong(LeasePapers lease, String what) {
    found.accept(Finding.of(Finding.Kind.WRONG, lease.address(), "%s", what));
  }
}
