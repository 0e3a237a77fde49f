package org.keelrow.cli.client;

import com.google.common.collect.Lists;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.Curve;
import org.keelrow.api.v1.CurveList;
import org.keelrow.api.v1.CurvePrice;
import org.keelrow.api.v1.CurveQuery;
import org.keelrow.api.v1.FixingPage;
import org.keelrow.api.v1.FixingQuery;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.IndexValue;
import org.keelrow.api.v1.PostCurve;
import org.keelrow.api.v1.Request;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Table;
import org.keelrow.cli.text.Words;
import org.keelrow.protocol.command.Command.PostFixings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Index values and forward curves on the ledger. */
@Command(name = "fixings", description = "Post and show index values and forward curves")
public final class FixingCommands {
  @Command(
      description = "Post a CSV file's values. A new value for a date revises the old one",
      footer = {
        "%nA file of over 5,000 values is checked whole, for slips and for its price, and"
            + " then posted in parts. It may have 10,000 values of one index. If the account is"
            + " spent meanwhile, or the ledger does not take a later part, the command exits"
            + " with 5."
      })
  void post(
      @Parameters(
              paramLabel = "FILE",
              description =
                  "With the columns index, date, value (dollars, or holiday) and perhaps unit")
          Path file,
      @Option(
              names = "--unit",
              paramLabel = "UNIT",
              description = "For rows with none: day, tonne or container")
          Optional<Forward.Unit> unit,
      @Option(names = "--dry-run", description = "Show how the file reads, and post nothing")
          boolean dryRun,
      @Option(
              names = "--confirm",
              description =
                  "Even a value that doubles or halves, a future date, or a new spelling or unit")
          boolean confirm,
      @Mixin NotationOptions.WithDates written,
      @Mixin Order order) {
    if (!dryRun) {
      order.resume();
    }
    Session session = order.session();
    List<IndexValue> values =
        FixingsFile.read(file, written.notation(), unit, session.screen()::note);
    if (dryRun) {
      Table table = Table.of("index", "date", "unit", ">value of a lot");
      values.forEach(
          value -> table.row(value.getIndex(), value.getDate(), unitOf(value), lotOf(value)));
      session.print(
          FixingPage.newBuilder().addAllFixings(values),
          screen -> screen.show(table, "The file has no values."));
      return;
    }
    List<List<IndexValue>> parts = Lists.partition(values, PostFixings.MAX_VALUES);
    boolean checked = parts.size() > 1;
    if (checked) {
      check(order, values, confirm);
    }
    for (int part = 0; part < parts.size(); part++) {
      var request = Request.newBuilder();
      // A part by itself can look like a slip although the whole does not.
      request.getPostFixingsBuilder().addAllValues(parts.get(part)).setConfirm(confirm || checked);
      order.execute(request, "/" + part);
    }
    if (!session.json()) {
      session
          .screen()
          .say(
              "The ledger has the file's %s. Any that it had already cost nothing."
                  .formatted(Words.count(values.size(), "value")));
    }
  }

  /** Returns only if no value looks like a slip, and the account can pay for them all. */
  private static void check(Order order, List<IndexValue> values, boolean confirm) {
    List<List<IndexValue>> slices = FixingsFile.inWholeIndexes(values);
    long cost = 0;
    for (int slice = 0; slice < slices.size(); slice++) {
      var request = Request.newBuilder();
      var check = request.getCheckFixingsBuilder().setCostBefore(cost);
      check.getPostBuilder().addAllValues(slices.get(slice)).setConfirm(confirm);
      cost = order.check(request, "/c" + slice).getNumber();
    }
  }

  @Command(description = "List the latest value for each date")
  void list(
      @Option(
              names = "--index",
              paramLabel = "NAME",
              defaultValue = "",
              description = "Only this index")
          String index,
      @Option(
              names = "--publisher",
              paramLabel = "PARTY",
              defaultValue = "",
              description = "Only this publisher")
          String publisher,
      @Option(
              names = "--from",
              paramLabel = "YYYY-MM-DD",
              defaultValue = "",
              description = "The first date")
          String from,
      @Option(
              names = "--to",
              paramLabel = "YYYY-MM-DD",
              defaultValue = "",
              description = "The last date")
          String to,
      @Mixin Pages pages,
      @Mixin Session session) {
    var query =
        FixingQuery.newBuilder()
            .setIndex(index)
            .setPublisher(publisher)
            .setFrom(from)
            .setTo(to)
            .build();
    FixingPage page = pages.fetch(query, session.ofAnyNode().calls()::listFixings);
    Table table = Table.of("publisher", "index", "date", "unit", ">value of a lot", "posted");
    for (IndexValue value : page.getFixingsList()) {
      table.row(
          value.getPublisher().getName(),
          value.getIndex(),
          value.getDate(),
          unitOf(value),
          lotOf(value),
          session.times().when(value.getHeight()));
    }
    session.print(page, screen -> screen.show(table, "No values."));
  }

  @Command(
      name = "post-curve",
      description =
          "Post and seal one day's forward prices, from a CSV file as exchanges list them",
      footer = {
        "%nA row may be for a month, a quarter or a year. The months of a longer period that no"
            + " shorter one gives share one price, at which the whole has its own on average. A"
            + " second curve of the same date corrects the first."
      })
  void postCurve(
      @Parameters(
              paramLabel = "FILE",
              description = "With the columns index, month, price and perhaps unit and date")
          Path file,
      @Option(
              names = "--date",
              paramLabel = "YYYY-MM-DD",
              description = "The day whose prices these are, if the file does not say")
          Optional<LocalDate> date,
      @Option(
              names = "--unit",
              paramLabel = "UNIT",
              description = "For rows with none: day, tonne or container")
          Optional<Forward.Unit> unit,
      @Option(
              names = "--index",
              paramLabel = "NAME",
              split = ",",
              description = "Take only these indexes from the file")
          @Nullable Set<String> only,
      @Option(names = "--dry-run", description = "Show how the file reads, and post nothing")
          boolean dryRun,
      @Option(
              names = "--confirm",
              description =
                  "Even a price that doubles or halves, an index or unit that is not posted, or a correction that leaves out a changed price")
          boolean confirm,
      @Mixin NotationOptions.WithDates written,
      @Mixin Order order) {
    if (!dryRun) {
      order.resume();
    }
    Session session = order.session();
    Set<String> wanted = only == null ? Set.of() : only;
    PostCurve.Builder curve =
        CurveFile.read(file, written.notation(), unit, date, wanted, session.screen()::note);
    if (dryRun) {
      Table table = Table.of("index", "month", ">price", "for one", "of");
      curve.getPricesList().forEach(price -> addPrice(table, price, curve.getDate()));
      session.print(curve, screen -> screen.show(table));
      return;
    }
    order.execute(Request.newBuilder().setPostCurve(curve.setConfirm(confirm)), "/0");
    if (!session.json()) {
      session
          .screen()
          .say(
              "The curve of %s is sealed, with the file's %s."
                  .formatted(curve.getDate(), Words.count(curve.getPricesCount(), "price")));
    }
  }

  @Command(description = "Show the forward curves: the newest, or those of an earlier day")
  void curve(
      @Option(
              names = "--index",
              paramLabel = "NAME",
              defaultValue = "",
              description = "Only this index")
          String index,
      @Option(
              names = "--publisher",
              paramLabel = "PARTY",
              defaultValue = "",
              description = "Only this publisher")
          String publisher,
      @Option(
              names = "--as-of",
              paramLabel = "YYYY-MM-DD",
              description = "The latest curve of this date or before")
          Optional<LocalDate> date,
      @Mixin Session session) {
    var query = CurveQuery.newBuilder().setIndex(index).setPublisher(publisher);
    date.ifPresent(day -> query.setDate(day.toString()));
    CurveList curves = session.ofAnyNode().calls().getCurves(query.build());
    session.print(
        curves,
        screen -> {
          if (curves.getCurvesCount() == 0) {
            screen.say("No curve.");
          }
          for (Curve curve : curves.getCurvesList()) {
            Table table = Table.of("index", "month", ">price", "for one", "of");
            curve.getPricesList().forEach(price -> addPrice(table, price, price.getDate()));
            screen.say(
                "The curve of %s by %s, sealed %s%s."
                    .formatted(
                        curve.getDate(),
                        curve.getPublisher().getName(),
                        session.times().when(curve.getHeight()),
                        curve.getCounts() ? "" : "; it may still be corrected"));
            screen.show(table);
            screen.blank();
          }
        });
  }

  private static void addPrice(Table table, CurvePrice price, String date) {
    Forward.Unit unit = price.getUnit();
    table.row(
        price.getIndex(),
        price.getMonth(),
        Dollars.price(price.getPrice(), unit),
        Words.of(unit),
        date);
  }

  private static String unitOf(IndexValue value) {
    return value.hasUnit() ? Words.of(value.getUnit()) : "";
  }

  private static String lotOf(IndexValue value) {
    return value.getHoliday() ? "holiday" : Dollars.of(value.getValue());
  }
}
