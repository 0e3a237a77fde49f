package org.keelrow.cli.client;

import com.google.protobuf.ByteString;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.Base64;
import java.util.List;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractAsk;
import org.keelrow.api.v1.End;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.ForwardOutcome;
import org.keelrow.api.v1.ForwardPosition;
import org.keelrow.api.v1.IndexValue;
import org.keelrow.api.v1.Operation;
import org.keelrow.api.v1.Split;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Percent;
import org.keelrow.cli.text.Table;
import org.keelrow.cli.text.Times;
import org.keelrow.cli.text.Words;
import org.keelrow.rules.ForwardState;
import org.keelrow.rules.PricingDates;

/** Contracts in words, as one of their ends sees them. */
final class ContractText {
  private ContractText() {}

  static boolean isBuyer(Contract contract) {
    return contract.getTerms().getForward().getBuyer() == contract.getEnd();
  }

  /** What is left of a forward or, before it has opened, what it would start as. */
  static ForwardPosition position(Contract contract) {
    Forward terms = contract.getTerms().getForward();
    return contract.getState().hasForward()
        ? contract.getState().getForward()
        : ForwardPosition.newBuilder()
            .setLots(terms.getLots() * (1 + terms.getLaterCutOffsCount()))
            .setMark(terms.getPrice())
            .setBuyerCollateral(terms.getBuyerCollateral())
            .setSellerCollateral(terms.getSellerCollateral())
            .build();
  }

  /**
   * What the first end gains, by the forward's rules. A strip's matured month keeps its own price.
   */
  static long firstsGainAt(Contract contract, long price) {
    Forward terms = contract.getTerms().getForward();
    ForwardPosition now = position(contract);
    long buyers = now.getMonthsCount() == 0 ? buyersGainAt(terms, now, price) : 0;
    for (ForwardPosition.Month month : now.getMonthsList()) {
      long own = month.hasOutcome() ? month.getOutcome().getPrice() : price;
      buyers += buyersGainAt(terms, month.getPosition(), own);
    }
    return terms.getBuyer() == End.FIRST ? buyers : -buyers;
  }

  private static long buyersGainAt(Forward terms, ForwardPosition now, long price) {
    return now.getRealised()
        + ForwardState.payoff(
            price - terms.getPrice(),
            now.getLots(),
            now.getBuyerCollateral(),
            now.getSellerCollateral());
  }

  /** A lot's price by the curve or, with none, by the last mark. */
  static long worth(Contract contract) {
    return contract.hasAtCurve() ? contract.getAtCurve().getPrice() : position(contract).getMark();
  }

  private static boolean isByFixings(Contract contract) {
    return contract.hasAtCurve() && contract.getAtCurve().getDate().isEmpty();
  }

  static Table list(List<Contract> contracts) {
    Table table =
        Table.of(
            "id",
            "reference",
            "with",
            "side",
            ">lots",
            "index",
            "month",
            ">price",
            ">curve or mark",
            ">gain",
            "phase");
    for (Contract contract : contracts) {
      String id = Words.id(contract.getId());
      String gain = valueOf(contract);
      boolean waits = contract.getAsksList().stream().anyMatch(ContractAsk::getNeedsDecision);
      String phase = Words.of(contract.getPhase()) + (waits ? ", waits for you" : "");
      if (!contract.getTerms().hasForward()) {
        table.row(
            id,
            contract.getReference(),
            peer(contract),
            "",
            "",
            rules(contract),
            "",
            "",
            "",
            gain,
            phase);
        continue;
      }
      Forward terms = contract.getTerms().getForward();
      ForwardPosition now = position(contract);
      table.row(
          id,
          contract.getReference(),
          peer(contract),
          isBuyer(contract) ? "buy" : "sell",
          Words.size(now.getLots(), terms.getUnit()),
          terms.getIndex(),
          terms.getMonth(),
          Dollars.price(terms.getPrice(), terms.getUnit()),
          Dollars.price(worth(contract), terms.getUnit()),
          gain,
          phase);
    }
    return table;
  }

  static Table facts(Contract contract, Times times) {
    Table facts =
        Table.facts().row("Contract", contract.getId()).any("Reference", contract.getReference());
    facts.row(
        "With",
        peer(contract)
            + (contract.getEnd() == End.FIRST ? "; you pay" : ", who pays")
            + " the hubs' interest");
    facts.row("Phase", Words.of(contract.getPhase())).any("Reason", contract.getReason());
    facts.row(
        "Version",
        contract.getState().getVersion()
            + (contract.getPending() ? ", and a later one is pending" : ""));
    if (contract.getTerms().hasForward()) {
      addForward(facts, contract, times);
    } else if (contract.getTerms().hasPortfolio()) {
      PortfolioText.addTo(facts, contract, times);
    } else {
      facts.row("Rules", rules(contract));
      facts.any("Parameters", base64(contract.getTerms().getRaw().getParams()));
      facts.any("State", base64(contract.getState().getRaw()));
      facts.row("Collateral", collateral(contract));
    }
    facts.row(
        contract.getState().getSettled() || contract.getPhase() == Contract.Phase.ENDED
            ? "Your gain"
            : contract.hasAtCurve() || contract.hasMargin()
                ? "Gain at the " + (isByFixings(contract) ? "fixings" : "curve")
                : contract.getTerms().hasForward() ? "Gain at the mark" : "Gain if settled now",
        valueOf(contract));
    contract.getRemarksList().forEach(remark -> facts.row("Note", remark));
    if (contract.hasAcceptedRatePpm()) {
      facts.row(
          "Hubs' price", "you accepted " + Percent.of(contract.getAcceptedRatePpm()) + " a year");
    }
    if (contract.hasAskedRatePpm()) {
      facts.row(
          "Hubs ask",
          Percent.of(contract.getAskedRatePpm())
              + " a year; without 'contract accept-rate' the lease is handed off");
    }
    facts.row("Maturity", times.when(contract.getMaturity()));
    if (contract.getPhase() == Contract.Phase.ENDED) {
      facts.row(
          "Paid to you",
          Dollars.of(contract.getPayout()) + (contract.getPayoutInDoubt() ? ", or nothing" : ""));
    }
    if (contract.hasDispute()) {
      facts.row("Dispute", LeaseText.dispute(contract.getDispute(), times));
    }
    for (ContractAsk ask : contract.getAsksList()) {
      AskText.addTo(facts, contract, ask, times);
    }
    return facts;
  }

  private static void addForward(Table facts, Contract contract, Times times) {
    Forward terms = contract.getTerms().getForward();
    ForwardPosition now = position(contract);
    boolean buyer = isBuyer(contract);
    facts.row("Terms", trade(contract));
    facts.any("Warning", contract.getWarning());
    facts.row("Publisher", terms.getPublisher());
    facts.row("Pricing dates", dates(terms));
    if (terms.getStep() > 1) {
      facts.row(
          "Average rounded to", "a multiple of " + Dollars.price(terms.getStep(), terms.getUnit()));
    }
    facts.row(
        "Rules",
        terms.getRules()
            + (terms.getLongStop() == 0
                ? "; with no published value the last mark sets the payout"
                : "; a value counts after %s, and the %slong-stop for missing dates is %s"
                    .formatted(
                        times.blocks(terms.getCorrectionBlocks()),
                        StripText.isStrip(contract) ? "first month's " : "",
                        times.when(terms.getLongStop()))));
    facts.any("Missing dates", String.join(", ", contract.getMissingDatesList()));
    StripText.addMonths(facts, contract, times);
    if (contract.hasOutcome()) {
      addOutcome(facts, contract.getOutcome(), terms.getUnit());
      return;
    }
    facts.row(
        "Position",
        Words.lots(now.getLots(), terms.getUnit())
            + (contract.hasAtCurve()
                ? ", worth %s by the %s"
                    .formatted(
                        Dollars.price(contract.getAtCurve().getPrice(), terms.getUnit()),
                        isByFixings(contract)
                            ? "fixings"
                            : "curve of " + contract.getAtCurve().getDate())
                : ", marked at " + Dollars.price(now.getMark(), terms.getUnit())));
    facts.row(
        "Buyer's collateral",
        Dollars.of(now.getBuyerCollateral())
            + ", "
            + runsOut(contract.getBuyerRunsOutAt(), terms.getUnit()));
    facts.row(
        "Seller's collateral",
        Dollars.of(now.getSellerCollateral())
            + ", "
            + runsOut(contract.getSellerRunsOutAt(), terms.getUnit()));
    if (now.getRealised() != 0) {
      facts.row("Gain on unwinds", Dollars.change(buyer ? now.getRealised() : -now.getRealised()));
    }
  }

  private static void addOutcome(Table facts, ForwardOutcome outcome, Forward.Unit unit) {
    if (outcome.getByIndex() && !outcome.hasPrice()) {
      facts.row("Settled at", "each month's own average");
      return;
    }
    String price =
        outcome.hasPrice()
            ? Dollars.price(outcome.getPrice(), unit)
            : "a gain that no single price gives";
    facts.row(
        "Settled at",
        price
            + (outcome.getByIndex()
                ? ", from " + Words.count(outcome.getFixingsCount(), "fixing")
                : ", by agreement"));
    for (IndexValue fixing : outcome.getFixingsList()) {
      facts.row(
          "Fixing of " + fixing.getDate(), Dollars.price(fixing.getValue(), fixing.getUnit()));
    }
  }

  /** Every date is named unless they are the usual ones, since the choice can decide the payout. */
  private static String dates(Forward terms) {
    if (terms.getLaterCutOffsCount() > 0) {
      return "the weekdays of each month, which settles on its own average";
    }
    List<String> weekdays =
        PricingDates.weekdaysOf(YearMonth.parse(terms.getMonth())).all().stream()
            .map(day -> LocalDate.ofEpochDay(day).toString())
            .toList();
    return weekdays.equals(terms.getDatesList())
        ? "the %d weekdays of %s".formatted(weekdays.size(), terms.getMonth())
        : "only " + String.join(", ", terms.getDatesList());
  }

  static String runsOut(long price, Forward.Unit unit) {
    return price < 0 ? "never runs out" : "runs out at " + Dollars.price(price, unit);
  }

  static String operation(Contract contract, Operation operation) {
    Forward.Unit unit = contract.getTerms().getForward().getUnit();
    return switch (operation.getKindCase()) {
      case MARK ->
          "mark at "
              + Dollars.price(operation.getMark(), unit)
              + StripText.scope(contract, operation);
      case UNWIND ->
          "unwind %s at %s"
                  .formatted(
                      Words.lots(operation.getUnwind().getLots(), unit),
                      Dollars.price(operation.getUnwind().getPrice(), unit))
              + StripText.scope(contract, operation);
      case COLLATERAL ->
          "collateral of %s from the buyer and %s from the seller"
              .formatted(
                  Dollars.of(operation.getCollateral().getBuyer()),
                  Dollars.of(operation.getCollateral().getSeller()));
      case PAY -> "pay " + Dollars.of(operation.getPay());
      case PORTFOLIO -> PortfolioText.order(contract, operation.getPortfolio());
      case RAW -> "the operation " + base64(operation.getRaw()) + " of " + rules(contract);
      case KIND_NOT_SET -> "move to another path";
    };
  }

  static String trade(Contract contract) {
    if (!contract.getTerms().hasForward()) {
      return rules(contract);
    }
    Forward terms = contract.getTerms().getForward();
    return "you %s %s of %s for %s at %s a %s"
        .formatted(
            isBuyer(contract) ? "buy" : "sell",
            Words.lots(terms.getLots(), terms.getUnit())
                + (StripText.isStrip(contract) ? " a month" : ""),
            terms.getIndex(),
            terms.getMonth(),
            Dollars.price(terms.getPrice(), terms.getUnit()),
            Words.unit(terms.getUnit()));
  }

  private static String collateral(Contract contract) {
    Split stakes = contract.getStakes();
    boolean first = contract.getEnd() == End.FIRST;
    return "%s from you and %s from %s"
        .formatted(
            Dollars.of(first ? stakes.getFirst() : stakes.getSecond()),
            Dollars.of(first ? stakes.getSecond() : stakes.getFirst()),
            peer(contract));
  }

  private static String base64(ByteString bytes) {
    return Base64.getEncoder().encodeToString(bytes.toByteArray());
  }

  private static String rules(Contract contract) {
    if (contract.getTerms().hasPortfolio()) {
      return "portfolio of " + PortfolioText.indexes(contract.getTerms().getPortfolio());
    }
    return contract.getTerms().hasBalance()
        ? "running balance"
        : contract.getTerms().getRaw().getRules();
  }

  static String label(Contract contract) {
    return contract.getReference().isEmpty()
        ? Words.id(contract.getId())
        : Words.plain(contract.getReference());
  }

  static String peer(Contract contract) {
    return (contract.getEnd() == End.FIRST ? contract.getSecond() : contract.getFirst()).getName();
  }

  /** A node that knows the maturity knows the value, though one of 0.7.0 leaves out a 0. */
  private static String valueOf(Contract contract) {
    if (contract.hasAtCurve()) {
      return Dollars.change(contract.getAtCurve().getValue());
    }
    return contract.hasValue() || contract.hasMaturity()
        ? Dollars.change(contract.getValue())
        : "not known";
  }
}
