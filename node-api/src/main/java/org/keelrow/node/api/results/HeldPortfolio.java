package org.keelrow.node.api.results;

import org.keelrow.node.api.books.ViewMapping;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Former;
import org.keelrow.protocol.doc.Side;
import org.keelrow.rules.PortfolioState;
import org.keelrow.rules.PortfolioTerms;

/**
 * A portfolio as its record or its last event has it.
 *
 * @param contract stands for it in a row's counts
 * @param endedAt the height at which it was settled or paid, or the largest long
 * @param gain if it has ended, what this end has gained by all of it
 */
record HeldPortfolio(
    Trade contract, PortfolioTerms terms, Side side, Blob state, long endedAt, long gain) {
  static HeldPortfolio ended(Trade contract, Former.Contract former) {
    return new HeldPortfolio(
        contract,
        PortfolioTerms.of(former.params()),
        former.side(),
        former.state(),
        former.closedAt(),
        former.gain());
  }

  static HeldPortfolio of(Trade contract, ContractView view, long endedBy) {
    PortfolioTerms terms = PortfolioTerms.of(view.terms().params());
    Blob state = view.version().state();
    if (!view.version().settled() && view.phase() != ContractView.Phase.ENDED) {
      return new HeldPortfolio(contract, terms, view.side(), state, Long.MAX_VALUE, 0);
    }
    long paid = view.side().pick(1, -1) * PortfolioState.of(state).paid();
    long endedAt = view.isSettled() ? view.progressedAt() : endedBy;
    return new HeldPortfolio(
        contract, terms, view.side(), state, endedAt, paid + ViewMapping.valueOf(view, null));
  }
}
