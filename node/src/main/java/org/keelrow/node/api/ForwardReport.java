package org.keelrow.node.api;

import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.stream.Stream;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.ForwardOutcome;
import org.keelrow.node.Host;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.rules.ForwardState;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.Settlement;
import org.keelrow.rules.StandardRules;

/**
 * What the publisher's fixings mean for a forward, before it opens, while it waits and once it has
 * ended.
 */
record ForwardReport(ForwardTerms terms, Fixings fixings) {
  /** What a person should know before agreeing to these terms. Empty if there is nothing. */
  String warning(int first, int second, BlockClock clock) {
    Instant lastDate = Instant.EPOCH.plus(Duration.ofDays(terms.dates().all().getLast()));
    return Stream.of(
            terms.publisher() == first || terms.publisher() == second
                ? "the publisher is one of the two ends, so it can set the payout"
                : "",
            terms.longStop() < clock.heightAt(lastDate)
                ? "it matures before its last pricing date, so the later dates will be left out"
                : "",
            doubt())
        .filter(words -> !words.isEmpty())
        .collect(joining("; "));
  }

  private String doubt() {
    if (terms.waits() == null) {
      return "these are the old rules forward.1, which take any value in any unit, wait for none,"
          + " and pay by the last mark if there is none";
    }
    return fixings.series(terms.publisher()).isEmpty()
        ? "the publisher has posted no index yet, so the name and the unit cannot be checked"
        : StandardRules.FORWARD_2.doubt(terms.toBlob(), fixings);
  }

  void addTo(Contract.Builder shown, ContractView view, Host host) {
    if (!view.isOpened()) {
      shown.setWarning(warning(view.terms().first(), view.terms().second(), BlockClock.of(host)));
    } else if (view.version().settled() || view.phase() == ContractView.Phase.ENDED) {
      addOutcome(shown, view);
    } else if (fixings.height() >= terms.cutOff()) {
      Settlement settlement = terms.settlement(fixings);
      shown.setMaturity(settlement.maturity());
      settlement
          .missing()
          .forEach(day -> shown.addMissingDates(LocalDate.ofEpochDay(day).toString()));
    }
  }

  /** The contract's value must be set. An agreed gain is stored without its price. */
  private void addOutcome(Contract.Builder shown, ContractView view) {
    ForwardState state = ForwardState.of(view.version().state());
    long buyers = view.side() == terms.buyer() ? shown.getValue() : -shown.getValue();
    if (fixings.height() >= terms.cutOff() && !view.reason().equals(ContractView.BY_AGREEMENT)) {
      Settlement settlement = terms.settlement(fixings);
      long price = settlement.average(terms.step()).orElse(terms.unpriced(state));
      if (fixings.height() >= settlement.maturity()
          && state.buyerGainAt(terms.price(), price) == buyers) {
        ForwardOutcome.Builder outcome = shown.getOutcomeBuilder().setByIndex(true).setPrice(price);
        Forward.Unit unit =
            terms.unit() == LotUnit.HALF_DAY
                ? Forward.Unit.DAY
                : Forward.Unit.valueOf(terms.unit().name());
        settlement
            .values()
            .forEach(
                (day, value) ->
                    outcome
                        .addFixingsBuilder()
                        .setDate(LocalDate.ofEpochDay(day).toString())
                        .setValue(value)
                        .setUnit(unit));
        return;
      }
    }
    if (view.version().settled()) {
      long open = buyers - state.realised();
      ForwardOutcome.Builder outcome = shown.getOutcomeBuilder();
      if (open % state.lots() == 0
          && -state.buyerCollateral() < open
          && open < state.sellerCollateral()) {
        outcome.setPrice(terms.price() + open / state.lots());
      }
    }
  }
}
