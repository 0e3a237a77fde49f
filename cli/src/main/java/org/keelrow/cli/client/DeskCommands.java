package org.keelrow.cli.client;

import io.grpc.StatusRuntimeException;
import java.util.Optional;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.Quote;
import org.keelrow.api.v1.QuoteQuery;
import org.keelrow.api.v1.Terms;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Percent;
import org.keelrow.cli.text.Table;
import org.keelrow.cli.text.Times;
import org.keelrow.cli.text.Words;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** A freight desk's questions. */
public final class DeskCommands {

  private DeskCommands() {}

  @Command(description = "Say what a forward would cost, before anything is signed")
  static void quote(
      @Mixin ForwardOptions forward, @Mixin RouteOptions route, @Mixin Session session) {
    Terms terms = forward.terms(session);
    show(fetch(session, forward.peer(), terms, route, false), terms, session.times(), session);
  }

  /**
   * Says what someone who opens without a quote should still know. Returns the hubs' rate, or that
   * of an earlier quote if it was lower.
   */
  static Optional<Percent> noteQuote(
      Session session, String peer, Terms terms, RouteOptions route) {
    Quote quote;
    try {
      quote = fetch(session, peer, terms, route, true);
    } catch (StatusRuntimeException _) {
      // The open says what is wrong, or is a repeat of one that has already ended.
      return Optional.empty();
    }
    if (!session.json()) {
      note(quote, terms, session);
    }
    return Optional.of(new Percent(quote.getAcceptRatePpm()));
  }

  private static void note(Quote quote, Terms terms, Session session) {
    if (!quote.getWarning().isEmpty()) {
      session.screen().note("Warning: " + quote.getWarning() + ".");
    }
    session
        .screen()
        .note(
            terms.hasPortfolio()
                ? "The hubs ask %s a year on both stakes, which grow with the margin."
                    .formatted(Percent.of(rateOf(quote)))
                : "The hubs ask %s a year, which is %s until %s matures."
                    .formatted(
                        Percent.of(rateOf(quote)),
                        Dollars.of(quote.getInterestForLife()),
                        terms.getForward().getMonth()));
  }

  private static Quote fetch(
      Session session, String peer, Terms terms, RouteOptions route, boolean keepEarlier) {
    var query = QuoteQuery.newBuilder().setParty(session.party()).setPeer(peer).setTerms(terms);
    return session
        .calls()
        .getQuote(query.setKeepEarlier(keepEarlier).setRoute(route.choice()).build());
  }

  private static long rateOf(Quote quote) {
    return quote.getPathList().stream().mapToLong(Quote.Hub::getRatePpm).sum();
  }

  private static void show(Quote quote, Terms terms, Times times, Session session) {
    Table hubs = Table.of("hub", ">rate", ">each term", ">whole life");
    for (Quote.Hub hub : quote.getPathList()) {
      hubs.row(
          hub.getHub().getName(),
          Percent.of(hub.getRatePpm()),
          Dollars.of(hub.getInterestPerTerm()),
          Dollars.of(hub.getInterestForLife()));
    }
    hubs.row(
        "Interest in all",
        Percent.of(rateOf(quote)),
        Dollars.of(quote.getInterestPerTerm()),
        Dollars.of(quote.getInterestForLife()));
    Forward asked = terms.getForward();
    Table facts =
        Table.facts()
            .any("Warning", quote.getWarning())
            .row("Price", Dollars.price(asked.getPrice(), asked.getUnit()))
            .any("Curve", quote.hasCurve() ? Dollars.price(quote.getCurve(), asked.getUnit()) : "")
            .any("Index", quote.hasIndex() ? Dollars.price(quote.getIndex(), asked.getUnit()) : "")
            .row("Maturity", times.when(quote.getMaturity()))
            .row("At the latest", times.when(quote.getLatestMaturity()))
            .row(
                "Terms",
                Words.number(quote.getTerms())
                    + " of up to "
                    + times.blocks(quote.getTermBlocks())
                    + "; a later rise in price needs your consent")
            .row(
                "Interest reserve",
                "%s, locked to cover %s; what is not earned comes back"
                    .formatted(
                        Dollars.of(quote.getInterestReserve()),
                        times.blocks(Math.max(quote.getMandateBlocks(), quote.getTermBlocks()))))
            .row(
                "A hand-off costs",
                "%s at most, and a bond of %s that comes back"
                    .formatted(
                        Dollars.of(quote.getHandOffFees()), Dollars.of(quote.getHandOffBond())))
            .row(
                "Buyer's collateral",
                Dollars.of(asked.getBuyerCollateral())
                    + ", "
                    + ContractText.runsOut(quote.getBuyerRunsOutAt(), asked.getUnit()))
            .row(
                "Seller's collateral",
                Dollars.of(asked.getSellerCollateral())
                    + ", "
                    + ContractText.runsOut(quote.getSellerRunsOutAt(), asked.getUnit()));
    session.print(
        quote,
        screen -> {
          screen.show(hubs);
          screen.blank();
          screen.show(facts);
        });
  }
}
