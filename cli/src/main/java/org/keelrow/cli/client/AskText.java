package org.keelrow.cli.client;

import static java.util.stream.Collectors.joining;

import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractAsk;
import org.keelrow.api.v1.End;
import org.keelrow.api.v1.PartyRef;
import org.keelrow.api.v1.Split;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Table;
import org.keelrow.cli.text.Times;
import org.keelrow.cli.text.Words;

/** An ask in words, with what it does to the money of the end that looks at it. */
final class AskText {
  private AskText() {}

  static void addTo(Table facts, Contract contract, ContractAsk ask, Times times) {
    String stage = ask.getNeedsDecision() ? "waits for you" : Words.of(ask.getStage());
    facts.row(
        ask.getBy() == contract.getEnd() ? "You asked" : "They ask",
        "%s; %s, expires %s (--ask=%d)"
            .formatted(what(contract, ask), stage, times.relative(ask.getExpiry()), ask.getId()));
    facts.any("  Take care", ask.getDoubt());
    if (ask.hasEffect() && ask.getStage() != ContractAsk.Stage.REJECTED) {
      addEffect(facts, contract, ask);
    }
  }

  static String what(Contract contract, ContractAsk ask) {
    if (ask.getKind() == ContractAsk.Kind.SETTLE) {
      return "settle, with your gain at "
          + Dollars.change(contract.getEnd() == End.FIRST ? ask.getGain() : -ask.getGain())
          + (contract.hasMargin() ? ", beyond what has been paid" : settlementPrice(contract, ask));
    } else if (contract.getState().getLease().isEmpty()) {
      return "open; " + ContractText.trade(contract);
    }
    String via = ask.getViaList().stream().map(PartyRef::getName).collect(joining(", "));
    return ContractText.operation(contract, ask.getOperation())
        + (via.isEmpty() ? "" : ", through " + via);
  }

  private static String settlementPrice(Contract contract, ContractAsk ask) {
    if (!ask.hasPrice()) {
      return contract.hasMarket()
          ? ", which takes all of one side's collateral or fits no single price"
          : "";
    }
    return ", which is a price of "
        + Dollars.price(ask.getPrice(), contract.getTerms().getForward().getUnit());
  }

  private static String mostLost(ContractAsk.Effect effect, boolean first, String earlier) {
    long stake = first ? effect.getStakes().getFirst() : effect.getStakes().getSecond();
    long backing = first ? effect.getCollateral().getFirst() : effect.getCollateral().getSecond();
    return backing > stake
        ? "up to %s, which includes %s that you %s on unwound lots"
            .formatted(Dollars.of(backing), Dollars.of(backing - stake), earlier)
        : "up to " + Dollars.of(stake);
  }

  /** A portfolio's stakes follow its margin, so only the limit says what it can lose. */
  private static void addStakes(Table facts, ContractAsk.Effect effect, boolean first) {
    Split stakes = effect.getStakes();
    if (effect.getGain() != 0) {
      facts.row("  It pays you", Dollars.change(effect.getGain()));
    }
    facts.row(
        "  Stakes afterwards",
        "%s from you and %s from them"
            .formatted(
                Dollars.of(first ? stakes.getFirst() : stakes.getSecond()),
                Dollars.of(first ? stakes.getSecond() : stakes.getFirst())));
  }

  private static void addEffect(Table facts, Contract contract, ContractAsk ask) {
    ContractAsk.Effect effect = ask.getEffect();
    boolean first = contract.getEnd() == End.FIRST;
    if (ask.getOperation().hasUnwind()) {
      facts.row("  Your gain on those lots", Dollars.change(effect.getGain()));
    }
    if (contract.hasMargin() && ask.getKind() != ContractAsk.Kind.SETTLE) {
      addStakes(facts, effect, first);
    } else if (ask.getKind() != ContractAsk.Kind.SETTLE) {
      facts.row("  You could then lose", mostLost(effect, first, "gained"));
      facts.row("  You could then win", mostLost(effect, !first, "lost"));
    }
    facts.row(
        "  Worth to you",
        Dollars.change(effect.getAgainstPublished())
            + (contract.getTerms().hasForward()
                ? " at the published prices, or with none at the forward's own"
                : contract.hasMargin() ? " at the curve" : " against the contract as it stands"));
    if (effect.getInterest() > 0) {
      facts.row(
          "  More interest for you",
          "up to " + Dollars.of(effect.getInterest()) + " to the hubs, until maturity");
    }
  }
}
