package org.keelrow.cli.client;

import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.net.URLEncoder;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.keelrow.api.Errors;
import org.keelrow.api.v1.Book;
import org.keelrow.api.v1.BookQuery;
import org.keelrow.api.v1.EventPage;
import org.keelrow.api.v1.EventQuery;
import org.keelrow.api.v1.LedgerAccount;
import org.keelrow.api.v1.Lock;
import org.keelrow.api.v1.MoneyPage;
import org.keelrow.api.v1.MoneyQuery;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.api.v1.Profit;
import org.keelrow.api.v1.ProfitPage;
import org.keelrow.api.v1.ProfitQuery;
import org.keelrow.api.v1.RedeemFunds;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.StatementChunk;
import org.keelrow.api.v1.TransferFunds;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Screen;
import org.keelrow.cli.text.Table;
import org.keelrow.cli.text.Times;
import org.keelrow.cli.text.Words;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Where any party's money is, and how it got there. */
public final class MoneyCommands {
  private static final int CHUNK = 1 << 16;
  private static final int EVENTS_SHOWN = 50;
  private static final int EVENTS_A_PAGE = 10_000;
  private static final int FOLLOW_WAIT_MS = 30_000;

  private MoneyCommands() {}

  @Command(description = "Where is my money? The totals, and every cent that is locked")
  static void money(@Mixin Pages pages, @Mixin Session session) {
    Times times = session.times();
    MoneyPage page =
        pages.fetch(
            MoneyQuery.newBuilder().setParty(session.party()).build(), session.calls()::listMoney);
    Table locks = Table.of(">amount", "in", "why", "waiting for", "free at the latest");
    for (Lock lock : page.getLocksList()) {
      locks.row(
          Dollars.of(lock.getAmount()),
          Words.of(lock.getKind())
              + " "
              + Words.id(lock.getId())
              + (lock.getReference().isEmpty() ? "" : " of " + lock.getReference()),
          lock.getWhy(),
          lock.getWaitingFor(),
          freeAt(lock, times));
    }
    session.print(
        page,
        screen -> {
          showTotals(page.getTotals(), screen);
          screen.blank();
          screen.show(locks, "Nothing is locked.");
        });
  }

  private static String freeAt(Lock lock, Times times) {
    if (lock.getKind() == Lock.Kind.WITHDRAWN) {
      return "back already";
    }
    return lock.getBackBy() == 0 ? "not known" : times.when(lock.getBackBy());
  }

  static void showTotals(PartySummary summary, Screen screen) {
    LedgerAccount ledger = summary.getLedger();
    screen.show(
        Table.of(summary.getParty().getName(), ">", "")
            .row(
                "Free on the ledger",
                Dollars.of(ledger.getFree()),
                "the fee reserve is " + Dollars.of(summary.getFeeReserve()))
            .row(
                "Free in channels",
                Dollars.of(summary.getFree() - summary.getClosing() - summary.getHalfSigned()),
                Words.count(summary.getChannels(), "channel"))
            .row(
                "Being installed",
                Dollars.of(summary.getInstalling() + summary.getHalfSigned()),
                Words.count(summary.getInstallingLeases(), "lease"))
            .row(
                HubCommands.isHub(summary) ? "Lent" : "Collateral in leases",
                Dollars.of(summary.getLent()),
                Words.count(summary.getLeases(), "lease"))
            .row(
                "Being recovered",
                Dollars.of(summary.getRecovering()),
                Words.count(summary.getRecoveringLeases(), "lease"))
            .row("Leaving channels", Dollars.of(summary.getClosing() + summary.getOwed()))
            .row("In handed-off contracts", Dollars.of(summary.getInPots()))
            .row("Interest reserves", Dollars.of(summary.getReserved()))
            .row("Bonds", Dollars.of(ledger.getBonded())));
    if (ledger.getRedeeming() > 0) {
      screen.say("Another " + Dollars.of(ledger.getRedeeming()) + " waits to be redeemed.");
    }
    if (summary.getInDoubt() > 0) {
      screen.say(
          "Warning: another "
              + Dollars.of(summary.getInDoubt())
              + " may be locked. The node cannot tell whether a stale close paid it back.");
    }
    if (summary.getLowOnFees()) {
      screen.say(
          "Warning: the ledger account is low. It must keep "
              + Dollars.of(summary.getFeeReserve())
              + " for hand-offs, and new leases are refused when nothing more is left.");
    }
    if (summary.getUnjudgedPots() > 0) {
      screen.say(
          "The pots of "
              + Words.count(summary.getUnjudgedPots(), "handed-off lease")
              + " are not judged yet, and hold "
              + Dollars.of(summary.getPotBonds())
              + " of these bonds.");
    }
    if (summary.getAtRisk() > 0) {
      screen.say(
          Words.count(summary.getAtRisk(), "lease")
              + " did not renew, and will be moved or handed off.");
    }
  }

  @Command(description = "Print every movement of money as CSV, with running balances")
  static void statement(
      @Option(
              names = "--after",
              paramLabel = "EVENT",
              defaultValue = "0",
              description = "Start after this event")
          long after,
      @Mixin Days days,
      @Mixin Session session) {
    String party = URLEncoder.encode(session.party(), StandardCharsets.UTF_8);
    Screen screen = session.screen();
    session
        .channel()
        .get(
            "/statement.csv?party=%s&after=%d&from=%s&to=%s"
                .formatted(party, after, days.from(), days.to()),
            session.json() ? body -> showChunks(body, screen) : screen::copy);
  }

  @Command(
      description = "Show profit and loss: as it was booked, or with --by at the curve",
      footer = {
        "%nWith --by or --csv it gives what the forwards have gained at the published prices, for"
            + " today unless days are named. Without them it gives the cash that was booked, by"
            + " trade and by month, since the first day."
      })
  static void profit(
      @Mixin Days days,
      @Mixin BookCommands.Shape shape,
      @Mixin Pages pages,
      @Mixin Session session) {
    if (shape.isGiven()) {
      BookCommands.result(days, shape, session);
      return;
    }
    var query =
        ProfitQuery.newBuilder().setParty(session.party()).setFrom(days.from()).setTo(days.to());
    ProfitPage page = pages.fetch(query.build(), session.calls()::listProfit);
    Table trades = Table.of("id", "reference", "with", ">gain", ">interest", ">net", "ended (UTC)");
    for (ProfitPage.Trade trade : page.getTradesList()) {
      trades.row(
          Words.id(trade.getContract()),
          trade.getReference(),
          trade.getCounterparty().getName(),
          Dollars.change(trade.getProfit().getGain()),
          Dollars.change(trade.getProfit().getInterest()),
          Dollars.change(trade.getProfit().getNet()),
          trade.getEndedAt());
    }
    ProfitPage.Totals totals = page.getTotals();
    Table months = Table.of("booked in", ">gain", ">interest", ">fees", ">bonds lost", ">net");
    totals.getMonthsList().forEach(month -> addProfit(months, month.getMonth(), month.getProfit()));
    addProfit(months, "In all", totals.getProfit());
    Book last = session.json() ? Book.getDefaultInstance() : lastDay(days, session);
    long unbooked = last.getTotal().getRealised() - last.getTotal().getRealisedInPortfolios();
    session.print(
        page,
        screen -> {
          screen.show(trades, "No trade moved money.");
          screen.blank();
          screen.show(months);
          if (unbooked != 0) {
            screen.say(
                ("This leaves out %1$s that open forwards have realised up to %2$s, which is booked when they"
                        + " end. 'keelrow positions --as-of %2$s' gives it for each month.")
                    .formatted(Dollars.change(unbooked), last.getTo()));
          }
          if (last.getRowsCount() > 0 && !last.getResultUnknown() && days.to().isEmpty()) {
            screen.say(
                BookCommands.summary(last) + " 'keelrow profit --by index' gives its parts.");
          }
          if (totals.getContractsLeftOut() > 0) {
            screen.say(
                "This leaves out the gains of %s that ended under release 0.4.0 or before."
                    .formatted(Words.count(totals.getContractsLeftOut(), "contract")));
          }
        });
    BookCommands.requireNoDoubt(last);
  }

  /**
   * The cash of a range needs fewer events than its last day's book, so it is shown without that.
   */
  private static Book lastDay(Days days, Session session) {
    try {
      return session
          .calls()
          .getBook(BookQuery.newBuilder().setParty(session.party()).setTo(days.to()).build());
    } catch (StatusRuntimeException failure) {
      return Book.newBuilder()
          .addDoubts("What open forwards have realised is not known: " + Errors.detailOf(failure))
          .build();
    }
  }

  private static void addProfit(Table table, String name, Profit profit) {
    table.row(
        name,
        Dollars.change(profit.getGain()),
        Dollars.change(profit.getInterest()),
        Dollars.change(profit.getFees()),
        Dollars.change(profit.getBondsLost()),
        Dollars.change(profit.getNet()));
  }

  private static void showChunks(InputStream body, Screen screen) throws IOException {
    Reader csv = new InputStreamReader(body, StandardCharsets.UTF_8);
    for (CharBuffer text = CharBuffer.allocate(CHUNK); csv.read(text) >= 0; text.clear()) {
      screen.json(StatementChunk.newBuilder().setCsv(text.flip().toString()));
    }
  }

  @Command(description = "List what has happened to a party")
  static void events(
      @Option(
              names = "--after",
              paramLabel = "EVENT",
              description = "Start after this event. Default: the last 50")
          Optional<Long> after,
      @Option(names = "--follow", description = "Go on printing new events") boolean follow,
      @Mixin Session session) {
    long last = session.summary().getLastEvent();
    var query =
        EventQuery.newBuilder()
            .setParty(session.party())
            .setPageSize(EVENTS_A_PAGE)
            .setWaitMs(follow ? FOLLOW_WAIT_MS : 0);
    query.setAfter(after.orElse(Math.max(0, last - EVENTS_SHOWN)));
    Table table = Table.of(">event", "time (UTC)", "what", "of", "in", ">change", "");
    EventSubjects subjects = new EventSubjects(session);
    do {
      EventPage page =
          follow ? awaitEvents(session, query.build()) : session.calls().listEvents(query.build());
      if (page.getEventsCount() > 0) {
        session.print(page, screen -> screen.show(withEvents(table, page, subjects, session)));
        table.goOn();
      } else if (!follow) {
        session.print(page, screen -> screen.say("No events."));
        return;
      }
      query.setAfter(page.getCursor());
    } while (follow || query.getAfter() < last);
  }

  /** The cursor outlasts a restart of the node, so no event is missed or shown twice. */
  private static EventPage awaitEvents(Session session, EventQuery query) {
    for (boolean told = false; ; told = true) {
      try {
        return session.calls().listEvents(query);
      } catch (StatusRuntimeException failure) {
        if (!Errors.isTransient(Errors.codeOf(failure))) {
          throw failure;
        }
        if (!told) {
          session.screen().note("Waiting for the node: " + Errors.detailOf(failure));
        }
        LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
      }
    }
  }

  private static Table withEvents(
      Table table, EventPage page, EventSubjects subjects, Session session) {
    for (PartyEvent event : page.getEventsList()) {
      boolean moved = event.getChange() != 0;
      String place = event.hasChannel() ? "channel " + event.getChannel() : moved ? "ledger" : "";
      table.row(
          event.getNumber(),
          timeOf(event) + (event.getOrEarlier() ? " or earlier" : ""),
          Words.of(event.getKind()),
          subjects.nameOf(event),
          place,
          moved ? Dollars.change(event.getChange()) : "",
          event.hasPayment() ? noteOf(event) : textOf(event, session));
    }
    return table;
  }

  /** A portfolio's events have their main figure in their amount. */
  private static String textOf(PartyEvent event, Session session) {
    String gain = "your gain is " + Dollars.change(event.getAmount());
    return switch (event.getKind()) {
      case MARGIN_PAID -> gain;
      case CLOSED_OUT ->
          gain
              + " beyond what has been paid"
              + (event.getText().isEmpty() ? "" : "; " + event.getText());
      case MARGIN_CALL ->
          "%s; meet it by %s UTC"
              .formatted(event.getText(), session.times().clock(event.getAmount()));
      default -> event.getText();
    };
  }

  /** A ledger at edition 1 keeps no times. */
  static String timeOf(PartyEvent event) {
    return event.getTime().isEmpty()
        ? "block " + Words.number(event.getHeight())
        : Times.clock(event.getTime());
  }

  private static String noteOf(PartyEvent event) {
    PartyEvent.Payment payment = event.getPayment();
    String what =
        "%s from %s to %s"
            .formatted(
                Dollars.of(payment.getAmount()),
                payment.getFrom().getName(),
                payment.getTo().getName());
    return Stream.of(
            what,
            payment.getReference(),
            payment.getBankReference(),
            payment.getReason(),
            event.getText())
        .filter(part -> !part.isEmpty())
        .collect(Collectors.joining("; "));
  }

  @Command(description = "Pay another party from your ledger account")
  static void transfer(
      @Parameters(paramLabel = "PARTY", description = "Who is paid") String to,
      @Parameters(paramLabel = "DOLLARS", description = "How much") Dollars amount,
      @Option(
              names = "--reference",
              paramLabel = "TEXT",
              defaultValue = "",
              description = "For both ends' books, such as an invoice's number. It is not secret")
          String reference,
      @Mixin Order order) {
    order.send(
        Request.newBuilder()
            .setTransfer(
                TransferFunds.newBuilder()
                    .setTo(to)
                    .setAmount(amount.cents())
                    .setReference(reference)),
        _ -> "Paid " + Dollars.of(amount.cents()) + " to " + to + ".");
  }

  @Command(description = "Ask an issuer to pay money out of your ledger account")
  static void redeem(
      @Parameters(paramLabel = "ISSUER", description = "See 'keelrow issuer list'") String issuer,
      @Parameters(paramLabel = "DOLLARS", description = "How much") Dollars amount,
      @Option(
              names = "--reference",
              paramLabel = "TEXT",
              defaultValue = "",
              description = "For the issuer and your books. It is not secret")
          String reference,
      @Mixin Order order) {
    var asked =
        RedeemFunds.newBuilder()
            .setIssuer(issuer)
            .setAmount(amount.cents())
            .setReference(reference);
    order.send(
        Request.newBuilder().setRedeem(asked),
        done ->
            "Redemption %d holds %s for %s. 'keelrow events' will show it redeemed or returned."
                .formatted(done.getNumber(), Dollars.of(amount.cents()), issuer));
  }
}
