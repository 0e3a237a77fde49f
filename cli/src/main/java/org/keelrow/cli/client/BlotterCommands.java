package org.keelrow.cli.client;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.sheet.Notation;
import org.keelrow.api.v1.BlotterPage;
import org.keelrow.api.v1.BlotterQuery;
import org.keelrow.api.v1.BlotterReceipt;
import org.keelrow.api.v1.BlotterRow;
import org.keelrow.api.v1.BlotterRowId;
import org.keelrow.api.v1.BlotterTotals;
import org.keelrow.api.v1.BlotterUpload;
import org.keelrow.api.v1.KeelrowGrpc.KeelrowBlockingStub;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Percent;
import org.keelrow.cli.text.Screen;
import org.keelrow.cli.text.Table;
import org.keelrow.cli.text.Words;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A desk's trades from a spreadsheet. The node reads the file and does the matching. */
@Command(name = "blotter", description = "Import a desk's trades, and see which have not matched")
public final class BlotterCommands {
  /** What fits one message of the API. */
  private static final int MAX_BYTES = 8_000_000;

  private static final int IMPORT_MINUTES = 30;
  private static final String CHECK = "See 'keelrow blotter list'.";
  private static final Duration POLL = Duration.ofMillis(500);

  /** An offer looks unmatched until it is answered, so the counts must rest for this long. */
  private static final Duration QUIET = Duration.ofSeconds(3);

  @Command(
      name = "import",
      description = "Enter a CSV file's trades. Each opens once the other side has entered it too")
  void importFile(
      @Parameters(
              paramLabel = "FILE",
              description =
                  "With the columns trade_id, counterparty, side, index, month, lots, unit, price,"
                      + " own_collateral and their_collateral")
          Path file,
      @Option(
              names = "--publisher",
              paramLabel = "PARTY",
              defaultValue = "",
              description = "Whose index values count, for rows with no publisher")
          String publisher,
      @Option(names = "--dry-run", description = "Show how the file reads, and enter nothing")
          boolean dryRun,
      @Option(names = "--skip-bad-rows", description = "Enter the good rows even if some are bad")
          boolean skipBadRows,
      @Option(
              names = "--expires-in",
              paramLabel = "TIME",
              description =
                  "How long the rows may wait to be matched, also those entered before. Default: 24h for new rows")
          Optional<Duration> lifetime,
      @Option(
              names = "--accept-rate",
              paramLabel = "PERCENT",
              description =
                  "The most for all the hubs of each unopened purchase, a year. Default: as quoted at its import")
          Optional<Percent> rate,
      @Option(
              names = "--confirm",
              paramLabel = "TRADE_ID",
              description = "Enter this trade though it looks like a slip; may be repeated")
          @Nullable List<String> confirmed,
      @Option(
              names = "--wait",
              paramLabel = "TIME",
              defaultValue = "30s",
              description = "The longest to show progress; the node goes on anyway. Default: 30s")
          Duration patience,
      @Mixin NotationOptions written,
      @Mixin Session session) {
    Notation notation = written.notation();
    var upload =
        BlotterUpload.newBuilder()
            .setParty(session.party())
            .setCsv(read(file))
            .setPublisher(publisher)
            .setLifetimeMs(lifetime.map(time -> Math.max(1, time.toMillis())).orElse(0L))
            .setDryRun(dryRun)
            .addAllAcceptLines(notation.accepted().lines())
            .addAllAcceptColumns(notation.accepted().columns())
            .addAllAcceptWords(notation.accepted().words())
            .setSkipBadRows(skipBadRows);
    rate.ifPresent(most -> upload.setAcceptRatePpm(most.ppm()));
    if (confirmed != null) {
      upload.addAllConfirmTrades(confirmed);
    }
    notation
        .mark()
        .ifPresent(mark -> upload.setDecimalMark(BlotterUpload.DecimalMark.valueOf(mark.name())));
    Function<KeelrowBlockingStub, BlotterReceipt> send =
        calls ->
            calls.withDeadlineAfter(IMPORT_MINUTES, TimeUnit.MINUTES).importBlotter(upload.build());
    BlotterReceipt receipt =
        dryRun
            ? send.apply(session.calls())
            : session.change(send, read -> read.getSaved() && read.getBad() == 0, CHECK);
    boolean skipped = receipt.getSaved() && receipt.getBad() > 0;
    if (skipped && goodRows(receipt) > 0) {
      session.screen().effects().partlyDone("The other rows are in the blotter.");
    }
    session.print(receipt, screen -> show(receipt, screen));
    String bad = Words.count(receipt.getBad(), "bad row");
    String proposal = SheetFile.proposal(receipt.getProposedWordsList());
    if (receipt.getBad() > 0 && !skipBadRows) {
      throw Failure.refused(
          "Nothing was entered. Correct the %s, or add --skip-bad-rows.%s"
              .formatted(bad, proposal));
    }
    if (receipt.getSaved() && !session.json()) {
      follow(session, patience);
    }
    if (skipped) {
      throw Failure.refused("Skipped: %s.%s".formatted(bad, proposal));
    }
  }

  private static int goodRows(BlotterReceipt receipt) {
    return receipt.getAdded()
        + receipt.getAmended()
        + receipt.getUnchanged()
        + receipt.getCancelled()
        + receipt.getStillCancelled();
  }

  @Command(description = "List the trades that have not opened as entered, and why")
  void unmatched(@Mixin Pages pages, @Mixin Session session) {
    list(true, pages, session);
    int invitations = session.summary().getInvitations();
    if (invitations > 0) {
      session
          .screen()
          .note(
              "Not in your blotter: %s from others. See 'keelrow contract list --waiting'."
                  .formatted(Words.count(invitations, "offer")));
    }
  }

  @Command(description = "List every trade that was entered")
  void list(@Mixin Pages pages, @Mixin Session session) {
    list(false, pages, session);
  }

  @Command(description = "Stop matching a trade that has not opened")
  void cancel(
      @Parameters(paramLabel = "TRADE_ID", description = "As 'keelrow blotter list' shows it")
          String id,
      @Mixin Session session) {
    var wanted = BlotterRowId.newBuilder().setParty(session.party()).setTradeId(id);
    BlotterRow row = session.change(calls -> calls.cancelBlotterRow(wanted.build()), CHECK);
    String but = row.getDetail().isEmpty() ? "" : ", but " + row.getDetail();
    session.print(row, screen -> screen.say("Cancelled" + but + "."));
  }

  private static void list(boolean unmatchedOnly, Pages pages, Session session) {
    var query = BlotterQuery.newBuilder().setParty(session.party()).setUnmatchedOnly(unmatchedOnly);
    BlotterPage page = pages.fetch(query.build(), session.calls()::listBlotter);
    Table table = Table.of("id", "with", "trade", ">hubs", "state", "why");
    for (BlotterRow row : page.getRowsList()) {
      table.row(
          row.getTradeId(),
          row.getCounterparty(),
          trade(row),
          rate(row),
          Words.of(row.getState()),
          row.getDetail());
    }
    session.print(
        page, screen -> screen.show(table, unmatchedOnly ? "Nothing is unmatched." : "No trades."));
  }

  private static ByteString read(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      byte[] bytes = in.readNBytes(MAX_BYTES + 1);
      if (bytes.length > MAX_BYTES) {
        throw Failure.refused(file + " is larger than 8 MB. Import it in parts.");
      }
      return ByteString.copyFrom(bytes);
    } catch (IOException e) {
      throw Failure.refused(file + (Files.exists(file) ? " cannot be read." : " does not exist."));
    }
  }

  private static void show(BlotterReceipt receipt, Screen screen) {
    if (receipt.getRowsCount() > 0) {
      screen.show(asRead(receipt.getRowsList()));
    }
    SheetFile.tellIgnored(receipt.getIgnoredList(), screen::note);
    receipt.getProblemsList().forEach(problem -> screen.note(problem.getDetail()));
    screen.say(
        "%s: %s new, %s amended, %s unchanged, %s%s bad."
            .formatted(
                receipt.getSaved() ? "Entered" : "Read",
                Words.number(receipt.getAdded()),
                Words.number(receipt.getAmended()),
                Words.number(receipt.getUnchanged()),
                receipt.getCancelled() == 0
                    ? ""
                    : Words.number(receipt.getCancelled()) + " cancelled, ",
                Words.number(receipt.getBad())));
    for (BlotterReceipt.Rate rate : receipt.getRatesList()) {
      screen.say(
          "The hubs get at most %s a year on %s."
              .formatted(Percent.of(rate.getRatePpm()), Words.count(rate.getRows(), "purchase")));
    }
    if (receipt.getUnpriced() > 0) {
      screen.say(
          "No path of hubs can carry %s yet."
              .formatted(Words.count(receipt.getUnpriced(), "purchase")));
    }
    if (receipt.getStillCancelled() > 0) {
      screen.say(
          "Still cancelled: %s. To enter one again, give it a new trade id."
              .formatted(Words.count(receipt.getStillCancelled(), "row")));
    }
  }

  private static Table asRead(List<BlotterRow> rows) {
    Table table =
        Table.of("id", "date", "book", "with", "trade", "publisher", ">yours", ">theirs", ">hubs");
    for (BlotterRow row : rows) {
      table.row(
          row.getTradeId(),
          row.getTradeDate(),
          row.getBook(),
          row.getCounterparty(),
          (row.getState() == BlotterRow.State.CANCELLED ? "cancelled: " : "") + trade(row),
          row.getPublisher(),
          Dollars.of(row.getOwnCollateral()),
          Dollars.of(row.getTheirCollateral()),
          rate(row));
    }
    return table;
  }

  private static String rate(BlotterRow row) {
    return row.hasAcceptRatePpm() ? Percent.of(row.getAcceptRatePpm()) : "";
  }

  private static String trade(BlotterRow row) {
    return "%s %s %s %s at %s a %s"
        .formatted(
            row.getBuying() ? "buy" : "sell",
            Words.size(row.getLots(), row.getUnit()),
            row.getIndex(),
            row.getMonth(),
            Dollars.price(row.getPrice(), row.getUnit()),
            Words.unit(row.getUnit()));
  }

  private static void follow(Session session, Duration patience) {
    Instant end = Instant.now().plus(patience);
    Instant changed = Instant.now();
    BlotterTotals totals = session.calls().getBlotterTotals(session.query());
    while (Instant.now().isBefore(end)
        && (totals.getUnderWay() > 0
            || (totals.getUnmatched() > 0 && Instant.now().isBefore(changed.plus(QUIET))))) {
      Uninterruptibles.sleepUninterruptibly(POLL);
      BlotterTotals next = session.calls().getBlotterTotals(session.query());
      if (!next.equals(totals)) {
        session.screen().note("  " + progress(next));
        changed = Instant.now();
      }
      totals = next;
    }
    String advice = totals.getUnmatched() > 0 ? " See 'keelrow blotter unmatched'." : "";
    session.screen().say("In the blotter: " + progress(totals) + "." + advice);
  }

  private static String progress(BlotterTotals totals) {
    return "%s opened, %s under way, %s unmatched"
        .formatted(
            Words.number(totals.getOpened()),
            Words.number(totals.getUnderWay()),
            Words.number(totals.getUnmatched()));
  }
}
