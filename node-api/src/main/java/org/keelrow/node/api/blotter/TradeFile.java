package org.keelrow.node.api.blotter;

import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.keelrow.api.sheet.Accepted;
import org.keelrow.api.sheet.Layout;
import org.keelrow.api.sheet.Lots;
import org.keelrow.api.sheet.Meaning;
import org.keelrow.api.sheet.Notation;
import org.keelrow.api.sheet.Numbers;
import org.keelrow.api.sheet.Period;
import org.keelrow.api.sheet.Position;
import org.keelrow.api.sheet.Reading;
import org.keelrow.api.sheet.Row;
import org.keelrow.api.sheet.Sheet;
import org.keelrow.api.sheet.SheetException;
import org.keelrow.api.sheet.Units;
import org.keelrow.api.v1.BlotterRow.State;
import org.keelrow.api.v1.BlotterUpload;
import org.keelrow.api.v1.Forward;
import org.keelrow.node.api.common.ApiError;
import org.keelrow.node.api.common.Inputs;
import org.keelrow.node.api.common.Names;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.protocol.rules.IndexNames;
import org.keelrow.protocol.rules.Labels;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.LotUnit;

/** Reads the rows of one desk's blotter. */
record TradeFile(int account, Names names, BlotterUpload upload) {
  private static final List<String> NUMERIC =
      List.of("price", "own_collateral", "their_collateral");
  private static final List<String> REQUIRED =
      List.of(
          "trade_id",
          "counterparty",
          "side",
          "index",
          "month",
          "lots",
          "unit",
          "price",
          "own_collateral",
          "their_collateral");

  private static final Layout LAYOUT =
      new Layout(
          Layout.Kind.TRADES,
          REQUIRED,
          List.of("publisher", "book", "trade_time"),
          NUMERIC,
          List.of("book", "trade_time"));

  private static final List<String> NAMING =
      List.of("trade_id", "counterparty", "side", "index", "month", "unit");

  List<Row> rows(Reading reading) {
    names.optional("publisher", upload.getPublisher());
    Optional<Numbers.Mark> mark =
        switch (upload.getDecimalMark()) {
          case DECIMAL_MARK_UNSPECIFIED -> Optional.empty();
          case POINT -> Optional.of(Numbers.Mark.POINT);
          case COMMA -> Optional.of(Numbers.Mark.COMMA);
          case UNRECOGNIZED -> throw ApiError.invalid("decimal_mark must be POINT or COMMA");
        };
    var accepted =
        new Accepted(
            new HashSet<>(upload.getAcceptLinesList()),
            new HashSet<>(upload.getAcceptColumnsList()),
            new HashSet<>(upload.getAcceptWordsList()));
    try {
      return Sheet.read(
          upload.getCsv().toByteArray(),
          LAYOUT,
          new Notation(mark, Optional.empty(), Optional.empty(), accepted),
          TradeFile::looksLikeATotal,
          reading);
    } catch (SheetException e) {
      throw ApiError.invalid(String.valueOf(e.getMessage()));
    }
  }

  /** Throws a {@link SheetException} that names the line. */
  TradeNote read(Row row) {
    Period period = row.period("month");
    String id = row.read("trade_id", TradeFile::id);
    try {
      return new TradeNote(
          Inputs.text("trade_id", id, TradeNote.MAX_LABEL),
          date(row),
          Inputs.text("book", row.optional("book"), TradeNote.MAX_LABEL),
          trade(row, period),
          row.isCancelled() ? State.CANCELLED : State.ENTERED,
          Hash.ZERO,
          "",
          0,
          0);
    } catch (ApiError | Refused refused) {
      throw problem(row, ApiError.of(refused).detail());
    }
  }

  static SheetException problem(Row row, String detail) {
    return new SheetException("line " + row.line() + ": " + detail);
  }

  /** A line of sums has only figures and perhaps a label, where a trade has its names. */
  static boolean looksLikeATotal(Row row) {
    return NAMING.stream()
            .map(row::optional)
            .allMatch(cell -> cell.isEmpty() || Sheet.saysTotal(cell))
        && (row.holdsOnly(Sheet::isFigureOrDate) || !row.holdsOnly(cell -> !Sheet.saysTotal(cell)));
  }

  /** A file that has no column for a label says nothing of it, so the saved one stays. */
  static TradeNote keepingLabels(Row row, TradeNote written, TradeNote known) {
    return written.labelled(
        row.has("trade_time") ? written.date() : known.date(),
        row.has("book") ? written.book() : known.book());
  }

  /** Nothing depends on it, so one that is no clear date is kept as it was written. */
  private static String date(Row row) {
    String written = row.optional("trade_time");
    try {
      return written.isEmpty()
          ? ""
          : row.date("trade_time", LocalDate.now(ZoneOffset.UTC)).toString();
    } catch (SheetException _) {
      return Inputs.text("trade_time", written, TradeNote.MAX_LABEL);
    }
  }

  /**
   * The ledger tells the ways to write an accent apart, so both desks take the same of those that
   * are posted.
   */
  private String index(Row row, int publisher) {
    String index = Inputs.text("index", row.text("index"), ForwardTerms.MAX_INDEX_BYTES);
    if (Labels.spellings(index).size() == 1) {
      return index;
    }
    List<String> posted =
        names.directory().fixings().series(publisher).stream()
            .map(Fixings.Series::index)
            .filter(name -> IndexNames.match(Labels.key(name), Labels.key(index)))
            .toList();
    String composed = Labels.key(index);
    return posted.stream().anyMatch(name -> IndexNames.match(name, composed))
        ? composed
        : posted.stream().findFirst().orElse(index);
  }

  private Trade trade(Row row, Period period) {
    Forward.Unit quoted = row.read("unit", Units::read);
    Lots lots = row.read("lots", text -> Lots.of(row.size(text), quoted));
    boolean buying = row.read("side", Position::isBuy);
    LotUnit unit = LotUnit.valueOf(lots.unit().name());
    long wholeLot = row.cents("price", unit.perLot());
    int publisher = publisher(row);
    Trade trade =
        new Trade(
            row.read("counterparty", this::party),
            buying,
            index(row, publisher),
            publisher,
            Inputs.period(period.toString()),
            lots.count(),
            unit,
            row.read("price", _ -> Lots.price(wholeLot, lots.unit())),
            row.cents("own_collateral", 1),
            row.cents("their_collateral", 1));
    Inputs.require(trade.peer() != account, "the counterparty is this party itself");
    trade.terms(1, Params.DEFAULT.lease(), Params.DEFAULT.blockMs());
    // A cancellation may be written as a reversal, and must count however it is written.
    if (!row.isCancelled()) {
      var position =
          new Position(buying, lots.unit(), List.of(lots.count(), lots.count() * period.months()));
      row.mustMean(Meaning.ofTrade(trade.index(), row.text("counterparty"), period, position));
    }
    return trade;
  }

  /** Anyone may post values for an index, so the publisher is never guessed. */
  private int publisher(Row row) {
    if (!row.optional("publisher").isEmpty()) {
      return row.read("publisher", this::party);
    }
    Inputs.require(
        !upload.getPublisher().isEmpty(),
        "it has no publisher; add that column, or name one for the whole file");
    return names.account("publisher", upload.getPublisher());
  }

  /** By name only: a number here is more likely a desk's own code than an account. */
  private int party(String name) {
    Integer exact = names.directory().accountNamed(name);
    Integer party =
        exact != null ? exact : names.directory().accountNamed(name.toLowerCase(Locale.ROOT));
    if (party == null) {
      throw new SheetException("is not a party in the directory");
    }
    return party;
  }

  private static String id(String text) {
    if (Numbers.hasExponent(text)) {
      throw new SheetException("was rounded by a spreadsheet; format the column as text");
    }
    return Labels.toSave(text);
  }
}
