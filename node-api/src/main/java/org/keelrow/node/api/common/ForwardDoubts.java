package org.keelrow.node.api.common;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.Market;
import org.keelrow.rules.OpenDoubts;
import org.keelrow.rules.StripOperation;
import org.keelrow.rules.StripState;
import org.keelrow.rules.StripTerms;

/**
 * Why a deal in a forward needs a person's yes, in words, or else the empty text. The end that asks
 * and the end that approves are told the same. Each method throws if the rules refuse the deal.
 */
public record ForwardDoubts(StripTerms terms, Fixings fixings) {
  public String ofAsk(ContractView view, Step step) {
    if (view.version().lease().isZero()) {
      return ofOpen();
    } else if (step.kind() == Step.Kind.SETTLE) {
      return ofSettlement(view, step.gain());
    }
    return step.isPathOnly() ? "" : ofUpdate(view, step.operation());
  }

  public String ofOpen() {
    return Stream.concat(
            Stream.of(unless(market().hasOpen(), terms.opening())),
            OpenDoubts.of(terms, fixings).stream())
        .filter(words -> !words.isEmpty())
        .collect(joining("; "));
  }

  public String ofSettlement(ContractView view, long gain) {
    StripState now = StripState.of(TermsMapping.stateOf(view));
    return unless(market().hasGain(now, gain), now);
  }

  public String ofUpdate(ContractView view, Blob operation) {
    StripState now = StripState.of(TermsMapping.stateOf(view));
    return unless(market().has(now, StripOperation.of(operation)), now);
  }

  private Market market() {
    return Market.forPeople(terms, fixings);
  }

  private String unless(boolean near, StripState now) {
    if (near) {
      return "";
    }
    ForwardTerms first = terms.first();
    OptionalLong curve = market().curvePrice(null);
    OptionalLong index = curve.isPresent() ? curve : first.newestFixing(fixings);
    if (index.isEmpty()) {
      return "it is far from the market: the index has no value yet, and the contract's price is "
          + quoted(first.price());
    }
    List<Long> prices = market().settlementPrices(now);
    return "it is far from the market: the %s is at "
            .formatted(curve.isPresent() ? "curve" : "index")
        + quoted(index.getAsLong())
        + (prices.equals(List.of(index.getAsLong()))
            ? ""
            : Stream.of(prices.getFirst(), prices.getLast())
                .distinct()
                .map(this::quoted)
                .collect(
                    joining(
                        " to ",
                        curve.isPresent() && terms.isStrip()
                            ? " on average, and its months are worth "
                            : ", but with its other values, or without any that may still be corrected, it would settle at ",
                        "")));
  }

  /** As a desk quotes a lot's price: for one day, tonne or container. */
  private String quoted(long price) {
    LotUnit unit = terms.first().unit();
    var dollars = BigDecimal.valueOf(price * unit.parts(), unit == LotUnit.TONNE ? 5 : 2);
    return String.format(Locale.ROOT, "$%,.2f", dollars);
  }
}
