package org.keelrow.cli.client;

import io.grpc.StatusRuntimeException;
import java.util.Optional;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.Position;
import org.keelrow.api.v1.Positions;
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
            "The hubs ask %s a year, which is %s until %s matures."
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

  @Command(description = "Show open forwards by index and month, and how near each is to its cap")
  static void positions(@Mixin Session session) {
    Positions positions = session.calls().getPositions(session.query());
    Table table =
        Table.of(
            "index",
            "month",
            ">bought",
            ">at",
            ">sold",
            ">at",
            ">net",
            ">mark",
            ">fixing",
            ">unrealised",
            ">by fixings",
            ">realised",
            ">closed today",
            ">collateral",
            "nearest its cap");
    for (Position position : positions.getPositionsList()) {
      Forward.Unit unit = position.getUnit();
      Position prices = position.hasByDay() ? byDay(position.getByDay()) : position;
      Forward.Unit per = prices.getUnit();
      table.row(
          position.getIndex(),
          position.getMonth(),
          Words.size(position.getLotsBought(), unit),
          prices.hasAverageBought() ? Dollars.price(prices.getAverageBought(), per) : "",
          Words.size(position.getLotsSold(), unit),
          prices.hasAverageSold() ? Dollars.price(prices.getAverageSold(), per) : "",
          (position.getNetLots() < 0 ? "-" : "")
              + Words.size(Math.abs(position.getNetLots()), unit),
          position.getContracts() == 0 ? "" : Dollars.price(prices.getAverageMark(), per),
          prices.hasLatestFixing() ? Dollars.price(prices.getLatestFixing(), per) : "",
          Dollars.change(position.getUnrealised()),
          position.hasLatestFixing() ? Dollars.change(position.getPublishedUnrealised()) : "",
          Dollars.change(position.getRealised()),
          positions.getClosedUnknown()
              ? "not known"
              : position.getContractsClosedToday() == 0
                  ? ""
                  : Dollars.change(position.getClosedToday()),
          Dollars.of(position.getOwnCollateral()),
          position.getContracts() == 0 ? "" : nearestCap(position));
    }
    session.print(
        positions,
        screen -> {
          screen.show(table, "No open forwards.");
          positions.getPositionsList().stream()
              .filter(one -> one.getLowOnOwnCollateral() + one.getLowOnTheirCollateral() > 0)
              .forEach(one -> screen.say(lowCollateral(one)));
        });
  }

  private static String lowCollateral(Position position) {
    return "Warning: on %s %s, the fixings use over three quarters of your collateral in %s, and of the other end's in %d. The most is %d%%, in %s."
        .formatted(
            position.getIndex(),
            position.getMonth(),
            Words.count(position.getLowOnOwnCollateral(), "contract"),
            position.getLowOnTheirCollateral(),
            position.getPublishedNearestCapPpm() / 10_000,
            Words.id(position.getPublishedNearestCap()));
  }

  private static Position byDay(Position.DayPrices day) {
    var prices = Position.newBuilder().setUnit(Forward.Unit.DAY);
    if (day.hasAverageBought()) {
      prices.setAverageBought(day.getAverageBought());
    }
    if (day.hasAverageSold()) {
      prices.setAverageSold(day.getAverageSold());
    }
    if (day.hasLatestFixing()) {
      prices.setLatestFixing(day.getLatestFixing());
    }
    return prices.setAverageMark(day.getAverageMark()).build();
  }

  private static String nearestCap(Position position) {
    String nearest =
        position.getNearestCapPpm() / 10_000 + "% " + Words.id(position.getNearestCap());
    return position.getNearCap() == 0
        ? nearest
        : "%s; %d past 80%%, %d at the cap"
            .formatted(nearest, position.getNearCap(), position.getAtCap());
  }
}
