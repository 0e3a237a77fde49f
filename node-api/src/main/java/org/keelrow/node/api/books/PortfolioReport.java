package org.keelrow.node.api.books;

import java.time.LocalDate;
import java.util.Map;
import java.util.OptionalLong;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.PortfolioMargin;
import org.keelrow.node.api.common.PortfolioMapping;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.Curves;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.protocol.rules.Margin;
import org.keelrow.rules.Lots;
import org.keelrow.rules.PortfolioDoubts;
import org.keelrow.rules.PortfolioOperation;
import org.keelrow.rules.PortfolioPrices;
import org.keelrow.rules.PortfolioState;
import org.keelrow.rules.PortfolioTerms;

/** How one end's portfolio stands, by the same rules that the ledger pays by. */
public final class PortfolioReport {
  private final ContractView view;
  private final PortfolioTerms terms;
  private final Fixings fixings;
  private final PortfolioState state;
  private final long height;
  private final Margin margin;

  /** Turns the first end's amounts into this end's. */
  private final long sign;

  public PortfolioReport(ContractView view, PortfolioTerms terms, Fixings fixings) {
    this.view = view;
    this.terms = terms;
    this.fixings = fixings;
    state = view.isOpened() ? PortfolioState.of(view.version().state()) : terms.opening();
    height =
        view.version().settled()
            ? Math.min(view.progressedAt(), fixings.height())
            : fixings.height();
    margin = terms.rules().margin(view.terms().params(), state.toBlob(), fixings, height);
    sign = view.side().pick(1, -1);
  }

  /** What this end has gained by all payments, and by the last payout or the present value. */
  public long gain() {
    long last = isOver() ? ViewMapping.valueOf(view, null) : sign * state.within(margin.value());
    return sign * state.paid() + last;
  }

  void addTo(Contract.Builder shown, int blockMs) {
    shown.setValue(gain()).setMargin(margin());
    if (!view.isOpened()) {
      shown.setWarning(doubts().ofOpen(PortfolioMapping.usualDay(blockMs)));
    } else if (hasMatured() && (!isOver() || paidByItsRules())) {
      shown.setMaturity(margin.maturity());
    }
  }

  String doubtOf(Step step, int blockMs) {
    if (!view.isOpened()) {
      return doubts().ofOpen(PortfolioMapping.usualDay(blockMs));
    } else if (step.kind() == Step.Kind.SETTLE) {
      return doubtOfSettlement(step.gain());
    }
    return step.isPathOnly()
        ? ""
        : doubts().ofOrder(PortfolioOperation.of(step.operation()).order());
  }

  String doubtOfSettlement(long firstsGain) {
    return doubts().ofSettlement(state, firstsGain);
  }

  PortfolioDoubts doubts() {
    return new PortfolioDoubts(terms, fixings);
  }

  private boolean isOver() {
    return view.version().settled() || view.phase() == ContractView.Phase.ENDED;
  }

  private boolean wasClosedOut() {
    return margin.closedOut() && paidByItsRules();
  }

  /** Curves go on after its ends have agreed on another gain, and then tell nothing. */
  private boolean paidByItsRules() {
    return ViewMapping.valueOf(view, null) == sign * state.within(margin.value());
  }

  private boolean hasMatured() {
    return margin.maturity() <= height;
  }

  private PortfolioMargin.Builder margin() {
    Side own = view.side();

    PortfolioMargin.Builder shown =
        PortfolioMargin.newBuilder()
            .setValue(sign * margin.value())
            .setPaid(sign * state.paid())
            .setRequired(margin.required())
            .setTarget(margin.target())
            .setOwnStake(state.stakes().of(own))
            .setTheirStake(state.stakes().of(own.other()))
            .setLimit(view.limit())
            .setLimitUsed(terms.rules().atRisk(view.terms().params(), state.toBlob(), own));
    addMonths(shown);
    if (!view.isOpened()) {
      return shown;
    }
    if (margin.call() instanceof Margin.Call call && (!isOver() || wasClosedOut())) {
      shown
          .setClosedOut(margin.closedOut())
          .getCallBuilder()
          .setHeight(call.at())
          .setOwnShortfall(call.shortfalls().of(own))
          .setTheirShortfall(call.shortfalls().of(own.other()))
          .setMeetBy(call.meetBy())
          .setClosing(margin.isClosing());
    }
    if (!isOver() && !hasMatured() && !margin.isClosing()) {
      // A margin step pays the value as far as the stakes go, and the new stakes make up the rest.
      long unpaid = margin.value() - state.within(margin.value());
      shown.setNextStake(Math.max(0, margin.target() - sign * unpaid)).setBlocked(view.blocked());
      (margin.call() != null
              ? OptionalLong.of(0)
              : new PortfolioPrices(terms, fixings).callMovePpm(state, margin.curve(), height))
          .ifPresent(shown::setCallMovePpm);
    }
    return shown;
  }

  private void addMonths(PortfolioMargin.Builder shown) {
    if (new Curves(fixings, terms.publisher()).latest(seal -> seal.height() <= margin.curve())
        instanceof Curves.Seal curve) {
      shown.setCurveDate(LocalDate.ofEpochDay(curve.date()).toString());
    }
    PortfolioPrices prices = new PortfolioPrices(terms, fixings);
    long at = Math.min(height, margin.maturity());
    for (Map.Entry<Lots.Slot, Long> held : state.lots().bySlot().entrySet()) {
      Lots.Slot slot = held.getKey();
      PortfolioTerms.Index index = terms.indexes().get(slot.index());
      shown
          .addMonthsBuilder()
          .setIndex(index.name())
          .setUnit(Forward.Unit.valueOf(index.unit().name()))
          .setMonth(terms.firstMonth().plusMonths(slot.month()).toString())
          .setLots(sign * held.getValue())
          .setPrice(prices.price(slot, margin.curve(), at).orElse(0))
          .setMatured(prices.hasMatured(slot, at));
    }
  }
}
