package org.keelrow.cli.client;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.time.YearMonth;
import java.util.stream.Stream;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.Portfolio;
import org.keelrow.api.v1.PortfolioMargin;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Percent;
import org.keelrow.cli.text.Table;
import org.keelrow.cli.text.Times;
import org.keelrow.cli.text.Words;
import org.keelrow.protocol.rules.IndexNames;

/** Portfolios in words, as one of their ends sees them. */
final class PortfolioText {
  private PortfolioText() {}

  static String indexes(Portfolio terms) {
    return terms.getIndexesList().stream().map(Portfolio.Index::getName).collect(joining(", "));
  }

  static Forward.Unit unitOf(Contract contract, String index) {
    Portfolio terms = contract.getTerms().getPortfolio();
    return terms.getIndexesList().stream()
        .filter(one -> IndexNames.match(index, one.getName()))
        .map(Portfolio.Index::getUnit)
        .findFirst()
        .orElseThrow(
            () ->
                Failure.refused(
                    "The portfolio has no index %s. It has %s.".formatted(index, indexes(terms))));
  }

  /** By the book as it stands, if that has a figure, and otherwise by the terms. */
  static String timeOff(Portfolio terms, PortfolioMargin margin, Times times) {
    long move = margin.hasCallMovePpm() ? margin.getCallMovePpm() : terms.getCallMovePpm();
    String cause =
        move < 1000
            ? "any curve"
            : "a move of about %s %s"
                .formatted(
                    Percent.of(move / 1000 * 1000),
                    margin.hasCallMovePpm() ? "from the present prices" : "in all prices");
    return ("each end can safely be off for less than %s at a time. No top-up is signed meanwhile, so if"
            + " it is off for longer, %s may close the portfolio at the curve")
        .formatted(times.blocks(terms.getGraceBlocks()), cause);
  }

  static String order(Contract contract, Portfolio.Order order) {
    String waiver = "waive the margin until the next curve";
    if (!order.hasTrade()) {
      return order.getTopUp()
          ? "pay out the value, and bring both stakes to their targets"
          : order.getWaive() ? waiver : "go on at the latest curve";
    }
    Portfolio.Trade trade = order.getTrade();
    Forward.Unit unit = unitOf(contract, trade.getIndex());
    return "you %s %s of %s for %s at %s a %s%s%s"
        .formatted(
            trade.getBuyer() == contract.getEnd() ? "buy" : "sell",
            Words.lots(trade.getLots(), unit) + (trade.getMonths() > 1 ? " a month" : ""),
            trade.getIndex(),
            span(trade.getMonth(), trade.getMonths()),
            Dollars.price(trade.getPrice(), unit),
            Words.unit(unit),
            trade.getId().isEmpty() ? "" : " (" + trade.getId() + ")",
            order.getWaive() ? ", and " + waiver : "");
  }

  private static boolean isOver(Contract contract) {
    return contract.getState().getSettled() || contract.getPhase() == Contract.Phase.ENDED;
  }

  /** Empty once it has no position. */
  static Table months(Contract contract) {
    Table table = Table.of("index", "month", ">net lots", ">worth", "");
    if (isOver(contract) || contract.getMargin().getClosedOut()) {
      return table;
    }
    for (PortfolioMargin.Month month : contract.getMargin().getMonthsList()) {
      table.row(
          month.getIndex(),
          month.getMonth(),
          (month.getLots() < 0 ? "-" : "") + Words.size(Math.abs(month.getLots()), month.getUnit()),
          Dollars.price(month.getPrice(), month.getUnit()),
          month.getMatured() ? "final" : "");
    }
    return table;
  }

  static void addTo(Table facts, Contract contract, Times times) {
    Portfolio terms = contract.getTerms().getPortfolio();
    facts.row("Publisher", terms.getPublisher());
    for (Portfolio.Index index : terms.getIndexesList()) {
      facts.row(
          "Index",
          "%s by the %s, on a margin of %s"
              .formatted(
                  index.getName(), Words.of(index.getUnit()), Percent.of(index.getMarginPpm())));
    }
    facts.row(
        "Months",
        "%s; the first cut-off is %s"
            .formatted(
                span(terms.getFirstMonth(), terms.getMonths()),
                times.when(terms.getFirstCutOff())));
    facts.row(
        "Each stake follows",
        "%s times the margin, and is at least %s"
            .formatted(
                BigDecimal.valueOf(terms.getCushionPpm(), 6).stripTrailingZeros().toPlainString(),
                Dollars.of(terms.getLeastStake())));
    facts.row("Rules", terms.getRules());
    facts
        .row("Time off", timeOff(terms, contract.getMargin(), times))
        .any("Warning", contract.getWarning());
    if (contract.getState().hasPortfolio()) {
      addMargin(facts, contract, times);
    }
  }

  private static void addMargin(Table facts, Contract contract, Times times) {
    PortfolioMargin margin = contract.getMargin();
    facts.row("Paid so far", Dollars.change(margin.getPaid()));

    if (margin.hasCall()) {
      facts.row("Margin call", call(margin, times));
    }
    if (isOver(contract)) {
      return;
    }
    facts.row(
        "Value not yet paid",
        Dollars.change(margin.getValue()) + " by the curve of " + margin.getCurveDate());
    facts.row(
        "Margin",
        "%s, for a target of %s"
            .formatted(Dollars.of(margin.getRequired()), Dollars.of(margin.getTarget())));
    facts.row(
        "Stakes",
        "%s from you and %s from %s"
            .formatted(
                Dollars.of(margin.getOwnStake()),
                Dollars.of(margin.getTheirStake()),
                ContractText.peer(contract)));
    facts.row(
        "Your limit",
        "%s, of which %s is used"
            .formatted(
                Dollars.of(margin.getLimit()), Dollars.of(Math.max(0, margin.getLimitUsed()))));
    if (margin.getNextStake() > 0) {
      facts.row(
          "The next move needs",
          Dollars.of(margin.getNextStake()) + " free in your channel, beside your stake");
    }
    facts.any("The top-up waits", margin.getBlocked());
  }

  private static String call(PortfolioMargin margin, Times times) {
    PortfolioMargin.Call call = margin.getCall();
    String why =
        Stream.of(
                call.getOwnShortfall() > 0
                    ? "you were short by " + Dollars.of(call.getOwnShortfall())
                    : "",
                call.getTheirShortfall() > 0
                    ? "they were short by " + Dollars.of(call.getTheirShortfall())
                    : "")
            .filter(words -> !words.isEmpty())
            .reduce((own, theirs) -> own + ", and " + theirs)
            .orElse("its last step was at a curve 30 days ago");
    if (margin.getClosedOut()) {
      return why + ", so it was closed out";
    }
    return call.getClosing()
        ? why + "; it is too late to meet it, and the portfolio is closing"
        : "%s; unless it is met, the first curve from %s UTC closes the portfolio"
            .formatted(why, times.clock(call.getMeetBy()));
  }

  private static String span(String first, int months) {
    return months == 1 ? first : first + " to " + YearMonth.parse(first).plusMonths(months - 1L);
  }
}
