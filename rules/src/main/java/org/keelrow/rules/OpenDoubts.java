package org.keelrow.rules;

import java.util.List;
import java.util.stream.Stream;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.Fixings;

/** What makes an open need a person's yes, whatever the band. Trust approves none of it. */
public final class OpenDoubts {
  private OpenDoubts() {}

  public static List<String> of(StripTerms terms, Fixings fixings) {
    Market market = Market.forPeople(terms, fixings);
    return Stream.of(
            Stream.of(Side.values()).anyMatch(market::isPricePastTheBand) && market.hasOpen()
                ? "its price is far from the market, to the loss of a side with no collateral"
                : "",
            terms.first().price() == 0 ? "its price is 0" : "",
            new Timing(terms, fixings).doubt(),
            StandardRules.BOOK.named(terms.rules()).doubt(terms.toBlob(), fixings))
        .filter(words -> !words.isEmpty())
        .toList();
  }
}
