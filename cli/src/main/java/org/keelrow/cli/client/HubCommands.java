package org.keelrow.cli.client;

import java.util.Optional;
import org.keelrow.api.v1.Calendar;
import org.keelrow.api.v1.HubOffer;
import org.keelrow.api.v1.InterestReport;
import org.keelrow.api.v1.PartyPolicy;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.api.v1.PublishProfile;
import org.keelrow.api.v1.Request;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Percent;
import org.keelrow.cli.text.Table;
import org.keelrow.cli.text.Times;
import org.keelrow.cli.text.Words;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A hub operator's day. */
@Command(name = "hub", description = "A hub's capital, interest, deadlines and rate")
public final class HubCommands {
  @Command(description = "Show capital that is free, lent, being installed and being recovered")
  void capital(@Mixin Session session) {
    PartySummary summary = session.summary();
    session.print(summary, screen -> MoneyCommands.showTotals(summary, screen));
  }

  @Command(description = "Show interest by neighbour and by day")
  void interest(@Mixin Session session) {
    InterestReport report = session.calls().getInterest(session.query());
    while (!report.getComplete()) {
      report = session.calls().getInterest(session.query());
    }
    Table neighbours = Table.of("neighbour", ">received", ">passed on", ">net");
    report
        .getByNeighbourList()
        .forEach(
            line ->
                addLine(
                    neighbours, line.getNeighbour().getName(), line.getEarned(), line.getPaid()));
    addLine(neighbours, "In all", report.getEarned(), report.getPaid());
    Table days = Table.of("day (UTC)", ">received", ">passed on", ">net");
    report
        .getByDayList()
        .forEach(
            line ->
                addLine(days, line.getBegan().split("T", 2)[0], line.getEarned(), line.getPaid()));
    session.print(
        report,
        screen -> {
          screen.show(neighbours);
          screen.blank();
          screen.show(days, "Interest moves at each renewal and when a lease ends. None has yet.");
        });
  }

  private static void addLine(Table table, String name, long received, long paid) {
    table.row(name, Dollars.of(received), Dollars.of(paid), Dollars.of(received - paid));
  }

  @Command(description = "Show deadlines against what the ledger can clear")
  void calendar(@Mixin Session session) {
    Times times = session.times();
    Calendar calendar = session.calls().getCalendar(session.query());
    Table table = Table.of("from (UTC)", "", ">due", ">due by then", ">the ledger can clear");
    for (Calendar.Span span : calendar.getSpansList()) {
      table.row(
          times.clock(span.getFrom()),
          times.relative(span.getFrom()),
          Words.number(span.getDue()),
          Words.number(span.getDueByEnd()),
          Words.number(span.getClearableByEnd()));
    }
    session.print(
        calendar,
        screen -> {
          screen.show(table, "No deadlines.");
          screen.say(
              calendar.getClearable()
                  ? "Every lease could be handed off by its deadline."
                  : "Warning: the ledger could not take every hand-off in time.");
        });
  }

  @Command(description = "Show or change the rate and sizes that the hub offers")
  void offer(
      @Option(
              names = "--rate",
              paramLabel = "PERCENT",
              description = "A year, such as 8%%. It applies from each lease's next renewal")
          Optional<Percent> rate,
      @Option(names = "--unusual-rate", description = "Allow a rate under 0.5%% or over 25%%")
          boolean unusual,
      @Option(names = "--least", paramLabel = "DOLLARS", description = "The smallest lease")
          Optional<Dollars> least,
      @Option(names = "--most", paramLabel = "DOLLARS", description = "The largest lease")
          Optional<Dollars> most,
      @Option(names = "--withdraw", description = "Stop being listed as a hub") boolean withdraw,
      @Mixin Order order) {
    if (!unusual && rate.isPresent() && rate.get().isUnusualRate()) {
      throw Failure.usage(
          Percent.of(rate.get().ppm()) + " a year is unusual. If you mean it, add --unusual-rate.");
    }
    var offer = HubOffer.newBuilder();
    rate.ifPresent(given -> offer.setRatePpm(given.ppm()));
    least.ifPresent(given -> offer.setLeast(given.cents()));
    most.ifPresent(given -> offer.setMost(given.cents()));
    var publish = PublishProfile.newBuilder().setWithdrawOffer(withdraw);
    if (rate.isPresent() || least.isPresent() || most.isPresent()) {
      publish.setOffer(offer);
    }
    Session session = order.session();
    if (withdraw || publish.hasOffer()) {
      order.send(Request.newBuilder().setPublish(publish), _ -> offerOf(session.summary()));
    } else {
      PartySummary summary = session.summary();
      session.print(summary.getOffer(), screen -> screen.say(offerOf(summary)));
    }
  }

  private static String offerOf(PartySummary summary) {
    return summary.getParty().getName()
        + (summary.hasOffer()
            ? " lends " + describe(summary.getOffer()) + "."
            : " is not listed as a hub.");
  }

  static String describe(HubOffer offer) {
    return "%s to %s at %s a year"
        .formatted(
            Dollars.of(offer.getLeast()),
            Dollars.of(offer.getMost()),
            Percent.of(offer.getRatePpm()));
  }

  /** A hub that drains is no longer listed. */
  static boolean isHub(PartySummary summary) {
    return summary.hasOffer() || summary.getPolicy().getDraining();
  }

  @Command(
      description = "Leave in good order: withdraw the offer, and move or hand off every lease")
  void drain(
      @Option(
              names = "--stop",
              description =
                  "End the drain, so as to lend again. Leases that it has declined still leave")
          boolean stop,
      @Mixin Order order) {
    Session session = order.session();
    PartySummary before = session.summary();
    // While it is listed, quotes and paths would go on naming a hub that refuses them.
    boolean unlist = !stop && order.choose("listed", () -> before.hasOffer() ? 1 : 0) == 1;
    if (unlist) {
      var publish = PublishProfile.newBuilder().setWithdrawOffer(true);
      order.execute(Request.newBuilder().setPublish(publish), "/unlist");
    }
    order.send(
        Request.newBuilder().setSetPolicy(PartyPolicy.newBuilder().setDraining(!stop)),
        _ -> {
          if (stop) {
            return stopped(before);
          }
          return "Draining %s. 'keelrow hub capital' shows what is left.%s"
              .formatted(
                  Words.count(before.getLeases(), "lease"),
                  unlist && before.hasOffer()
                      ? " The offer of " + describe(before.getOffer()) + " is withdrawn."
                      : "");
        });
  }

  /** A drain declines every lease at once, and the others on each path have acted on that. */
  static String stopped(PartySummary before) {
    String leaving =
        before.getPolicy().getDraining() && before.getLeases() > 0
            ? " %s will still leave, since a decline cannot be taken back."
                .formatted(Words.count(before.getLeases(), "lease"))
            : "";
    return "Stopped."
        + leaving
        + (before.hasOffer()
            ? " It takes new leases again."
            : " It takes and renews no lease until 'keelrow hub offer' lists it again.");
  }
}
