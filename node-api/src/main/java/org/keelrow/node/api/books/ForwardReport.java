package org.keelrow.node.api.books;

import static java.util.stream.Collectors.joining;

import java.time.LocalDate;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractAsk;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.ForwardOutcome;
import org.keelrow.api.v1.ForwardPosition;
import org.keelrow.node.api.common.ForwardMapping;
import org.keelrow.node.api.common.TermsMapping;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.rules.Curves;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.Market;
import org.keelrow.rules.MonthValue;
import org.keelrow.rules.Settlement;
import org.keelrow.rules.StandardRules;
import org.keelrow.rules.StripState;
import org.keelrow.rules.StripTerms;
import org.keelrow.rules.Timing;

/**
 * What the publisher's fixings mean for a forward, before it opens, while it waits and once it has
 * ended.
 */
public record ForwardReport(StripTerms strip, Fixings fixings) {
  /** What a person should know before agreeing to these terms. Empty if there is nothing. */
  public String warning(int first, int second) {
    ForwardTerms terms = strip.first();
    return Stream.of(
            terms.publisher() == first || terms.publisher() == second
                ? "the publisher is one of the two ends, so it can set the payout"
                : "",
            new Timing(strip, fixings).misfit(),
            terms.step() > 1
                ? "the average is rounded to a multiple of %s a lot"
                    .formatted(Amounts.dollars(terms.step()))
                : "",
            doubt())
        .filter(words -> !words.isEmpty())
        .collect(joining("; "));
  }

  private String doubt() {
    ForwardTerms terms = strip.first();
    if (terms.waits() == null) {
      return "these are the old rules forward.1, which take any value in any unit, wait for none,"
          + " and pay by the last mark if there is none";
    }
    return fixings.series(terms.publisher()).isEmpty()
        ? "the publisher has posted no index yet, so the name and the unit cannot be checked"
        : StandardRules.BOOK.named(strip.rules()).doubt(strip.toBlob(), fixings);
  }

  /** The contract's value must be set. */
  void addTo(Contract.Builder shown, ContractView view) {
    StripState state = StripState.of(TermsMapping.stateOf(view));
    shown.setBuyerRunsOutAt(state.whole().buyerRunsOutAt(strip.first()));
    shown.setSellerRunsOutAt(state.whole().sellerRunsOutAt(strip.first()));
    if (!view.isOpened()) {
      shown.setWarning(warning(view.terms().first(), view.terms().second()));
      return;
    }
    if (strip.isStrip()) {
      boolean settled = view.isSettled();
      addMonths(
          shown.getStateBuilder().getForwardBuilder(),
          state,
          settled,
          settled ? view.progressedAt() : fixings.height());
    }
    addMarket(shown, state);
    if (view.version().settled() || view.phase() == ContractView.Phase.ENDED) {
      addOutcome(shown, view, state);
      return;
    }
    for (ContractAsk.Builder ask : shown.getAsksBuilderList()) {
      if (ask.getKind() == ContractAsk.Kind.SETTLE) {
        long buyers = strip.first().buyer().pick(ask.getGain(), -ask.getGain());
        agreedPrice(state, buyers, fixings.height()).ifPresent(ask::setPrice);
      }
    }
    shown.setCutByCap(
        cut(
            view,
            state,
            month ->
                strip.isStrip() ? finalPrice(month, state).orElse(month.mark()) : month.mark()));
    addCurve(shown, view, state);
    if (strip.isStrip()) {
      long gain = state.gainAt(strip, month -> finalPrice(month, state).orElse(month.mark()));
      shown.setValue(view.side().pick(gain, -gain));
    }
    for (StripState.Holding month : state.holdings(strip)) {
      if (fixings.height() >= month.terms().cutOff()) {
        Settlement settlement = month.terms().settlement(fixings);
        shown.setMaturity(Math.max(shown.getMaturity(), settlement.maturity()));
        settlement.missing().stream()
            .filter(_ -> month.lots() > 0)
            .forEach(day -> shown.addMissingDates(LocalDate.ofEpochDay(day).toString()));
      }
    }
  }

  private void addCurve(Contract.Builder shown, ContractView view, StripState state) {
    if (new Curves(fixings, strip.first().publisher()).newest() == null) {
      return;
    }
    long buyers = 0;
    long lots = 0;
    double worth = 0;
    long usedPpm = 0;
    int date = Integer.MAX_VALUE;
    boolean priced = false;
    for (StripState.Holding month : state.holdings(strip)) {
      buyers += month.realised();
      if (month.lots() > 0) {
        MonthValue value = MonthValue.of(month.terms(), fixings);
        long price = value.priceOf(month.terms(), month.terms().price(), month.mark());
        buyers += month.openGainAt(price);
        lots += month.lots();
        worth += (double) price * month.lots();
        usedPpm = Math.max(usedPpm, month.usedPpmAt(price));
        date = Math.min(date, value.curveDate().orElse(date));
        priced =
            priced || value.basis() == MonthValue.Basis.CURVE || month.terms().hasValues(fixings);
      }
    }
    if (priced) {
      shown
          .getAtCurveBuilder()
          .setPrice(Math.round(worth / lots))
          .setValue(view.side() == strip.first().buyer() ? buyers : -buyers)
          .setDate(date == Integer.MAX_VALUE ? "" : LocalDate.ofEpochDay(date).toString())
          .setCapUsedPpm(usedPpm);
    }
  }

  long cutAtCurve(ContractView view) {
    return cut(
        view,
        StripState.of(view.version().state()),
        month ->
            MonthValue.of(month.terms(), fixings)
                .priceOf(month.terms(), month.terms().price(), month.mark()));
  }

  /** What the caps take from this end's gain on the lots that are left, at each month's price. */
  private long cut(ContractView view, StripState state, ToLongFunction<StripState.Holding> price) {
    long buyers =
        state.holdings(strip).stream()
            .filter(month -> month.lots() > 0)
            .mapToLong(month -> month.cutAt(price.applyAsLong(month)))
            .sum();
    return view.side() == strip.first().buyer() ? buyers : -buyers;
  }

  private void addMarket(Contract.Builder shown, StripState state) {
    if (state.months().stream().allMatch(month -> month.lots() == 0)) {
      return;
    }
    Market market = Market.forPeople(strip, fixings);
    shown.getMarketBuilder().setLow(market.lowestMark()).setHigh(market.highestMark());
    strip.first().newestFixing(fixings).ifPresent(shown.getMarketBuilder()::setIndex);
  }

  /** The index prices only the months that have matured by that height. */
  private void addMonths(
      ForwardPosition.Builder position, StripState state, boolean ended, long height) {
    position.addAllMonths(ForwardMapping.months(strip, state));
    for (int n = 0; n < strip.length(); n++) {
      ForwardTerms month = strip.month(n);
      ForwardPosition.Month.Builder shown = position.getMonthsBuilder(n);
      boolean matured = hadMatured(month, height);
      boolean waits = !ended && fixings.height() >= month.cutOff();
      shown.setMaturity(matured || waits ? month.settlement(fixings).maturity() : month.cutOff());
      if (matured) {
        shown.setOutcome(byIndex(month, state));
      }
    }
  }

  /** An agreed gain is stored without its price. */
  private void addOutcome(Contract.Builder shown, ContractView view, StripState state) {
    ForwardTerms terms = strip.first();
    if (!view.reason().equals(ContractView.BY_AGREEMENT)
        && state.holdings(strip).stream()
            .allMatch(month -> month.lots() == 0 || hasMatured(month.terms()))
        && state.gainAt(strip, month -> byIndex(month.terms(), state).getPrice())
            == view.side().pick(shown.getValue(), -shown.getValue())) {
      shown.setCutByCap(cut(view, state, month -> byIndex(month.terms(), state).getPrice()));
      shown.setOutcome(
          strip.isStrip()
              ? ForwardOutcome.newBuilder().setByIndex(true).build()
              : byIndex(terms, state));
    } else if (view.isSettled()) {
      long buyers = view.side() == terms.buyer() ? shown.getValue() : -shown.getValue();
      agreedPrice(state, buyers, view.progressedAt())
          .ifPresent(shown.getOutcomeBuilder()::setPrice);
    }
  }

  /** The price of the lots that were open at that height. A matured month had its own. */
  private OptionalLong agreedPrice(StripState state, long buyersGain, long height) {
    long open = buyersGain;
    long lots = 0;
    long buyers = 0;
    long sellers = 0;
    for (StripState.Holding month : state.holdings(strip)) {
      open -= month.realised();
      if (strip.isStrip() && hadMatured(month.terms(), height)) {
        open -= month.openGainAt(byIndex(month.terms(), state).getPrice());
      } else {
        lots += month.lots();
        buyers += month.buyerCollateral();
        sellers += month.sellerCollateral();
      }
    }
    return lots > 0 && open % lots == 0 && -buyers < open && open < sellers
        ? OptionalLong.of(strip.first().price() + open / lots)
        : OptionalLong.empty();
  }

  /** The price that the index has given a month, if it has matured. */
  OptionalLong finalPrice(StripState.Holding month, StripState state) {
    return hasMatured(month.terms())
        ? OptionalLong.of(byIndex(month.terms(), state).getPrice())
        : OptionalLong.empty();
  }

  private boolean hasMatured(ForwardTerms month) {
    return hadMatured(month, fixings.height());
  }

  private boolean hadMatured(ForwardTerms month, long height) {
    return height >= month.cutOff() && height >= month.settlement(fixings).maturity();
  }

  private ForwardOutcome byIndex(ForwardTerms month, StripState state) {
    Settlement settlement = month.settlement(fixings);
    ForwardOutcome.Builder outcome =
        ForwardOutcome.newBuilder()
            .setByIndex(true)
            .setPrice(settlement.average(month.step()).orElse(month.unpriced(state.whole())));
    Forward.Unit unit =
        month.unit() == LotUnit.HALF_DAY
            ? Forward.Unit.DAY
            : Forward.Unit.valueOf(month.unit().name());
    settlement
        .values()
        .forEach(
            (day, value) ->
                outcome
                    .addFixingsBuilder()
                    .setDate(LocalDate.ofEpochDay(day).toString())
                    .setValue(value)
                    .setUnit(unit));
    return outcome.build();
  }
}
