package org.keelrow.cli.client;

import java.util.List;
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
    Times times = session.times();
    List<Terms> months = forward.terms(times);
    for (Terms terms : months) {
      var query =
          QuoteQuery.newBuilder()
              .setParty(session.party())
              .setPeer(forward.peer())
              .setTerms(terms)
              .setRoute(route.choice());
      Quote quote = session.calls().getQuote(query.build());
      if (months.size() > 1 && !session.json()) {
        session.screen().blank();
        session.screen().say("For " + terms.getForward().getMonth() + ":");
      }
      show(quote, terms, times, session);
    }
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
        "",
        Dollars.of(quote.getInterestPerTerm()),
        Dollars.of(quote.getInterestForLife()));
    Forward asked = terms.getForward();
    Table facts =
        Table.facts()
            .any("Warning", quote.getWarning())
            .row("Maturity", times.when(quote.getMaturity()))
            .row("With late values", "by " + times.when(quote.getLatestMaturity()))
            .row(
                "Terms",
                Words.number(quote.getTerms())
                    + " of up to "
                    + times.blocks(quote.getTermBlocks())
                    + "; a hub may reprice at each renewal")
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
            ">realised",
            ">collateral",
            "nearest its cap");
    for (Position position : positions.getPositionsList()) {
      Forward.Unit unit = position.getUnit();
      table.row(
          position.getIndex(),
          position.getMonth(),
          Words.size(position.getLotsBought(), unit),
          position.hasAverageBought() ? Dollars.price(position.getAverageBought(), unit) : "",
          Words.size(position.getLotsSold(), unit),
          position.hasAverageSold() ? Dollars.price(position.getAverageSold(), unit) : "",
          (position.getNetLots() < 0 ? "-" : "")
              + Words.size(Math.abs(position.getNetLots()), unit),
          Dollars.price(position.getAverageMark(), unit),
          position.hasLatestFixing() ? Dollars.price(position.getLatestFixing(), unit) : "",
          Dollars.change(position.getUnrealised()),
          Dollars.change(position.getRealised()),
          Dollars.of(position.getOwnCollateral()),
          nearestCap(position));
    }
    session.print(positions, screen -> screen.show(table, "No open forwards."));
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
