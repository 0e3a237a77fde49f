package org.keelrow.cli.client;

import com.google.common.collect.Lists;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.keelrow.api.v1.FixingPage;
import org.keelrow.api.v1.FixingQuery;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.IndexValue;
import org.keelrow.api.v1.Request;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Table;
import org.keelrow.cli.text.Words;
import org.keelrow.protocol.command.Command.PostFixings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Index values on the ledger. */
@Command(name = "fixings", description = "Post and list index values")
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
    List<IndexValue> values = FixingsFile.read(file, written.notation(), unit);
    Session session = order.session();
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

  private static String unitOf(IndexValue value) {
    return value.hasUnit() ? Words.of(value.getUnit()) : "";
  }

  private static String lotOf(IndexValue value) {
    return value.getHoliday() ? "holiday" : Dollars.of(value.getValue());
  }
}
