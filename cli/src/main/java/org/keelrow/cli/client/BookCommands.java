package org.keelrow.cli.client;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.keelrow.api.Errors;
import org.keelrow.api.v1.Book;
import org.keelrow.api.v1.BookQuery;
import org.keelrow.api.v1.BookQuery.Grouping;
import org.keelrow.api.v1.BookRow;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.Position;
import org.keelrow.api.v1.Positions;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Table;
import org.keelrow.cli.text.Words;
import org.keelrow.protocol.rules.IndexNames;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A desk's forwards at the published prices, and their result. */
public final class BookCommands {
  /** What rows can be told apart by. */
  enum By {
    INDEX,
    MONTH,
    COUNTERPARTY,
    BOOK
  }

  /** The shape of a report. */
  static final class Shape {
    @Option(
        names = "--by",
        paramLabel = "WHAT",
        split = ",",
        description = "A row for each index, month, counterparty or book, or several of those")
    List<By> by = new ArrayList<>();

    @Option(names = "--csv", description = "Print those rows as CSV")
    boolean csv;

    boolean isGiven() {
      return !by.isEmpty() || csv;
    }

    BookQuery.Builder query(Session session) {
      return BookQuery.newBuilder()
          .setParty(session.party())
          .setAsCsv(csv)
          .addAllBy(
              (by.isEmpty() ? List.of(By.INDEX, By.MONTH) : by)
                  .stream().distinct().map(one -> Grouping.valueOf(one.name())).toList());
    }
  }

  private record Column(String heading, Function<BookRow, String> cell) {}

  private BookCommands() {}

  @Command(
      description = "Show your book at the curve, by index and month, with the day's result",
      footer = {
        "%nA month with no curve is valued by its index, and its signed marks are shown beside that."
            + " With no other option and no portfolio, --json prints the answer of GetPositions, and otherwise that"
            + " of GetBook."
      })
  static void positions(
      @Option(
              names = "--as-of",
              paramLabel = "YYYY-MM-DD",
              description = "As they were at the end of this day, in UTC")
          Optional<LocalDate> day,
      @Mixin Shape shape,
      @Mixin Session session) {
    boolean plain = day.isEmpty() && !shape.isGiven();
    if (plain && session.json()) {
      Optional<Positions> marked = marked(session);
      if (marked.isPresent()) {
        session.print(marked.get(), _ -> {});
        return;
      }
    }
    BookQuery query = shape.query(session).setTo(day.map(LocalDate::toString).orElse("")).build();
    Book book = session.calls().getBook(query);
    List<Column> columns = keys(query, book);
    if (query.getByList().contains(Grouping.INDEX)) {
      columns.addAll(lots(query.getByList().contains(Grouping.MONTH)));
    }
    if (plain && book.getRowsList().stream().anyMatch(BookCommands::hasNoCurve)) {
      marked(session).ifPresent(all -> columns.addAll(marks(all.getPositionsList())));
    }
    columns.addAll(gains(book));
    columns.add(new Column(">collateral", row -> Dollars.of(row.getOwnCollateral())));
    columns.add(new Column("nearest its cap", BookCommands::nearestCap));
    print(book, columns, "No open forwards.", session);
  }

  /** Empty for a party with a portfolio, which has no marks. */
  private static Optional<Positions> marked(Session session) {
    try {
      return Optional.of(session.calls().getPositions(session.query()));
    } catch (StatusRuntimeException refused) {
      if (Errors.codeOf(refused) != ErrorCode.WRONG_STATE) {
        throw refused;
      }
      return Optional.empty();
    }
  }

  /** What the forwards have gained in a range of days, whether it is booked yet or not. */
  static void result(Days days, Shape shape, Session session) {
    BookQuery query = shape.query(session).setFrom(days.from()).setTo(days.to()).build();
    Book book = session.calls().getBook(query);
    List<Column> columns = keys(query, book);
    if (!book.getResultUnknown()) {
      columns.add(new Column(">before", row -> Dollars.change(row.getBefore())));
    }
    columns.addAll(gains(book));
    print(book, columns, "No forward was open.", session);
  }

  private static List<Column> keys(BookQuery query, Book book) {
    List<Column> columns = new ArrayList<>();
    for (Grouping by : query.getByList()) {
      columns.add(
          switch (by) {
            case INDEX -> new Column("index", indexNames(book));
            case MONTH -> new Column("month", BookRow::getMonth);
            case COUNTERPARTY -> new Column("with", row -> row.getCounterparty().getName());
            default -> new Column("book", row -> row.getBook().isEmpty() ? "-" : row.getBook());
          });
    }
    return columns;
  }

  /** Names an index's publisher and unit if another row has the same index under others. */
  private static Function<BookRow, String> indexNames(Book book) {
    Function<BookRow, String> inFull =
        row ->
            "%s (%s, %s)"
                .formatted(row.getIndex(), row.getPublisher().getName(), Words.of(row.getUnit()));
    Map<String, Set<String>> sources =
        book.getRowsList().stream()
            .collect(groupingBy(row -> IndexNames.key(row.getIndex()), mapping(inFull, toSet())));
    return row ->
        row.hasPublisher()
                && sources.getOrDefault(IndexNames.key(row.getIndex()), Set.of()).size() > 1
            ? inFull.apply(row)
            : row.getIndex();
  }

  private static List<Column> lots(boolean ofOneMonth) {
    List<Column> all =
        List.of(
            new Column(">bought", row -> size(row, row.getLotsBought())),
            new Column(">at", row -> price(row, row.hasAverageBought(), row.getAverageBought())),
            new Column(">sold", row -> size(row, row.getLotsSold())),
            new Column(">at", row -> price(row, row.hasAverageSold(), row.getAverageSold())),
            new Column(">net", row -> size(row, row.getLotsBought() - row.getLotsSold())),
            new Column(">worth", row -> price(row, row.hasPrice(), row.getPrice())),
            new Column("by", BookCommands::basis));
    return ofOneMonth ? all : all.subList(0, all.size() - 2);
  }

  private static List<Column> gains(Book book) {
    boolean known = !book.getResultUnknown();
    return List.of(
        new Column(">unrealised", row -> Dollars.change(row.getUnrealised())),
        new Column(">realised", row -> Dollars.change(row.getRealised())),
        new Column(
            ">closed",
            row ->
                !known
                    ? "not known"
                    : row.getContractsClosed() == 0 ? "" : Dollars.change(row.getClosed())),
        new Column(">result", row -> known ? Dollars.change(row.getResult()) : "not known"));
  }

  private static boolean hasNoCurve(BookRow row) {
    return row.getBasis() == BookRow.Basis.NONE || row.getBasis() == BookRow.Basis.FIXINGS;
  }

  /** Without a curve, the marks are all that a desk has for a later month. */
  private static List<Column> marks(List<Position> positions) {
    Function<BookRow, Optional<Position>> marked =
        row -> positions.stream().filter(one -> hasNoCurve(row) && isOf(one, row)).findAny();
    return List.of(
        new Column(">mark", row -> marked.apply(row).map(BookCommands::mark).orElse("")),
        new Column(
            ">at the marks",
            row -> marked.apply(row).map(one -> Dollars.change(one.getUnrealised())).orElse("")));
  }

  private static boolean isOf(Position position, BookRow row) {
    Forward.Unit unit = position.hasByDay() ? Forward.Unit.DAY : position.getUnit();
    return position.getMonth().equals(row.getMonth())
        && position.getPublisher().equals(row.getPublisher())
        && unit == row.getUnit()
        && IndexNames.match(position.getIndex(), row.getIndex());
  }

  private static String mark(Position position) {
    return position.hasByDay()
        ? Dollars.price(position.getByDay().getAverageMark(), Forward.Unit.DAY)
        : Dollars.price(position.getAverageMark(), position.getUnit());
  }

  private static String size(BookRow row, double lots) {
    return !row.hasPublisher()
        ? ""
        : (lots < 0 ? "-" : "") + Words.size(Math.round(2 * Math.abs(lots)), Forward.Unit.HALF_DAY);
  }

  private static String price(BookRow row, boolean given, long cents) {
    return given ? Dollars.price(cents, row.getUnit()) : "";
  }

  private static String basis(BookRow row) {
    return switch (row.getBasis()) {
      case CURVE -> "curve of " + row.getCurveDate();
      case FIXINGS -> "fixings";
      case NONE -> "no price yet";
      default -> "";
    };
  }

  private static String nearestCap(BookRow row) {
    return row.getNearestCap().isEmpty()
        ? ""
        : row.getNearestCapPpm() / 10_000 + "% " + nearestName(row);
  }

  private static String nearestName(BookRow row) {
    return row.getNearestCapReference().isEmpty()
        ? Words.id(row.getNearestCap())
        : Words.plain(row.getNearestCapReference());
  }

  private static void print(Book book, List<Column> columns, String ifEmpty, Session session) {
    if (!book.getCsv().isEmpty() && !session.json()) {
      try {
        session.screen().copy(book.getCsvBytes().newInput());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      remarks(book).forEach(session.screen()::note);
      requireNoDoubt(book);
      return;
    }
    Table table = Table.of(columns.stream().map(Column::heading).toArray(String[]::new));
    book.getRowsList().forEach(row -> table.row(cells(columns, row).toArray()));
    if (book.getRowsCount() > 1) {
      List<String> total = cells(columns, book.getTotal());
      total.replaceAll(cell -> cell.equals("-") ? "" : cell);
      total.set(0, "In all");
      table.row(total.toArray());
    }
    session.print(
        book,
        screen -> {
          screen.show(table, ifEmpty);
          if (!book.getResultUnknown() && !table.isEmpty()) {
            screen.say(summary(book));
          }
          remarks(book).forEach(screen::say);
        });
    requireNoDoubt(book);
  }

  /** Comes after the figures are printed, so that no script takes them for certain. */
  static void requireNoDoubt(Book book) {
    if (book.getDoubtsCount() > 0) {
      throw new Failure(Failure.Exit.PARTLY, String.join("\n", book.getDoubtsList()));
    } else if (book.getResultUnknown()
        || book.getPortfoliosLeftOut() + book.getContractsInDoubt() > 0) {
      throw new Failure(
          Failure.Exit.PARTLY,
          "These figures may be wrong or incomplete. The node will say why once it is upgraded.");
    }
  }

  private static List<String> cells(List<Column> columns, BookRow row) {
    return new ArrayList<>(columns.stream().map(column -> column.cell.apply(row)).toList());
  }

  static String summary(Book book) {
    int closed = book.getTotal().getContractsClosed();
    return "The result %s is %s, before interest and fees%s."
        .formatted(
            book.getFrom().equals(book.getTo())
                ? "of " + book.getTo()
                : "from %s to %s".formatted(book.getFrom(), book.getTo()),
            Dollars.change(book.getTotal().getResult()),
            closed == 0 ? "" : ", with " + Words.count(closed, "contract") + " closed");
  }

  private static List<String> remarks(Book book) {
    List<String> remarks = new ArrayList<>();
    BookRow total = book.getTotal();
    if (total.getLowOnOwnCollateral() + total.getLowOnTheirCollateral() > 0) {
      remarks.add(
          "Warning: the published prices use over three quarters of your collateral in %s, and of the other end's in %d. The most is %d%%, in %s."
              .formatted(
                  Words.count(total.getLowOnOwnCollateral(), "contract"),
                  total.getLowOnTheirCollateral(),
                  total.getNearestCapPpm() / 10_000,
                  nearestName(total)));
    }
    return remarks;
  }
}
