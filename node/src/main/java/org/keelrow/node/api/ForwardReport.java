package org.keelrow.node.api;

import java.time.LocalDate;
import org.keelrow.api.v1.Contract;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.Settlement;
import org.keelrow.rules.StandardRules;

/** What the publisher's fixings mean for a forward, before it opens and while it waits. */
record ForwardReport(ForwardTerms terms, Fixings fixings) {
  /** What a person should know before agreeing to these terms. Empty if there is nothing. */
  String warning() {
    if (terms.waits() == null) {
      return "these are the old rules forward.1, which take any value in any unit, wait for none,"
          + " and pay by the last mark if there is none";
    }
    return fixings.series(terms.publisher()).isEmpty()
        ? "the publisher has posted no index yet, so the name and the unit cannot be checked"
        : StandardRules.FORWARD_2.doubt(terms.toBlob(), fixings);
  }

  void addTo(Contract.Builder shown, ContractView view) {
    if (!view.isOpened()) {
      shown.setWarning(warning());
    } else if (fixings.height() >= terms.cutOff() && !view.version().settled()) {
      Settlement settlement = terms.settlement(fixings);
      shown.setMaturity(settlement.maturity());
      settlement
          .missing()
          .forEach(day -> shown.addMissingDates(LocalDate.ofEpochDay(day).toString()));
    }
  }
}
