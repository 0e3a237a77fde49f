package org.keelrow.api.sheet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.LocalDate;
import java.time.YearMonth;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.api.sheet.Layout.Kind;
import org.keelrow.api.v1.Forward;

/** What the columns that a file is not read by do to their rows. */
class GuardsTest {
  private static final Period MARCH = new Period(YearMonth.of(2027, 3), 1);
  private static final Meaning PURCHASE =
      Meaning.ofTrade("C5", "bob", MARCH, new Position(true, Forward.Unit.TONNE, List.of(100L)));

  private static List<Row> rows(Kind kind, String text) {
    var layout = new Layout(kind, List.of("id", "price"), List.of(), List.of("price"));
    var vessels = new Accepted(Set.of(), Set.of(), Set.of("size=capesize"));
    return Sheet.read(
        text.getBytes(UTF_8),
        layout,
        new Notation(Optional.empty(), Optional.empty(), Optional.empty(), vessels));
  }

  private static Row row(Kind kind, String heading, String cell) {
    return rows(kind, "id,%s,price\nT1,%s,5\n".formatted(heading, cell)).getFirst();
  }

  @ParameterizedTest
  @CsvSource({
    "Transaction Type,Cancel",
    "Action type,Cancelled",
    "Action type,EROR",
    "TradeReportTransType,Cancel",
    "Event,Cancelled",
    "'status,status','live,void'"
  })
  void aCancellationCancelsATradeAndRefusesAnythingElse(String heading, String cell) {
    assertThat(row(Kind.TRADES, heading, cell).isCancelled()).isTrue();
    assertThat(row(Kind.TRADES, heading, cell).cents("price", 1)).isEqualTo(500);
    assertThatThrownBy(() -> row(Kind.INSTRUCTIONS, heading, cell).text("id"))
        .hasMessageContaining("cancelled");
  }

  @ParameterizedTest
  @CsvSource({
    "Xyz,Cancelled,New",
    "'',CXL,x",
    "Comment,Cancelled by broker,Replaces T0",
    "'note,note','a,void','a,b'",
    "Action type,TERM,NEWT",
    "Last Transaction,C,N",
    "Transaction Type,Novation,New trade",
    "currency,EUR,USD",
    "Denomination,GBP,USD",
    "Basis,€/mt,$/mt",
    "Right,Put,-",
    "Approved,No,ann",
    "Comment,Cancelled - duplicate,Agreed by phone",
    "Comment,CANCELLED (wrong price),Deadweight 180k",
    "Notes,Booked in error; voided,Put through by Ann",
    "Notes,Trade has been cancelled,Fee waived",
    "Notes,pls cancel,pls confirm",
    "Cxl Date,2027-01-07,-",
    "Void Reason,duplicate,n/a",
    "Delete Ind,Y,N",
    "Reversed,Y,N",
    "Terminated?,TRUE,FALSE"
  })
  void aCellThatSpeaksAgainstItsRowRefusesItInEveryKindOfFile(
      String heading, String against, String usual) {
    for (Kind kind : Kind.values()) {
      assertThatThrownBy(() -> row(kind, heading, against).text("id"))
          .hasMessageStartingWith("line 2, ");
      assertThat(row(kind, heading, usual).text("id")).isEqualTo("T1");
    }
  }

  @Test
  void aCellThatACancelledRowMayHaveStillRefusesALiveOne() {
    List<Row> rows =
        rows(Kind.TRADES, "id,price,status,note\nT1,5,void,busted\nT2,5,live,busted\n");
    assertThat(rows.get(0).text("id")).isEqualTo("T1");
    assertThatThrownBy(() -> rows.get(1).text("id")).hasMessageContaining("busted");
  }

  @Test
  void onlyAPriceMayBeSettled() {
    row(Kind.INSTRUCTIONS, "status", "Settled").mustMean(Meaning.NO_TERMS);
    assertThatThrownBy(() -> row(Kind.TRADES, "status", "Settled").mustMean(Meaning.NO_TERMS))
        .hasMessageContaining("Settled");
  }

  @ParameterizedTest
  @CsvSource({
    "lots,10,100",
    "lots,some,100.0",
    "lots,-100,100",
    "Quantity,10000,100000",
    "Size,10,Capesize",
    "unit,day,USD/MT",
    "unit,EUR/MT,t",
    "Buy/Sell,S,B",
    "Action,Sell,New",
    "Qty,10 lots,100 lots",
    "Quantity,10kt,100000 MT",
    "Qty,10.000,100",
    "Qty,half,100kt",
    "UoM,WS,lots",
    "Price Unit,cents/mt,USD",
    "Direction,Seller,Buyer",
    "Transaction Type,Sale,Purchase"
  })
  void aCellThatStatesAnotherSideUnitOrSizeRefusesTheRow(
      String heading, String other, String same) {
    var position = new Position(true, Forward.Unit.TONNE, List.of(100L));
    var meaning = Meaning.ofTrade("C5", "bob", null, position);
    row(Kind.INSTRUCTIONS, heading, same).mustMean(meaning);
    assertThatThrownBy(() -> row(Kind.INSTRUCTIONS, heading, other).mustMean(meaning))
        .hasMessageContaining("'" + other + "'");
  }

  @ParameterizedTest
  @CsvSource({
    "start_date,2027-03-22,2027-03-01",
    "Pricing From,2027-03-31,2027-03-01",
    "end_date,2027-03-20,2027-03-31",
    "To,2027-03-01,2027-03-31",
    "von,2027-03-22,2027-03-01",
    "Last Trading Day,2027-03-19,2027-03-24"
  })
  void aPartOfAMonthIsNotTakenForTheWhole(String heading, String part, String whole) {
    var price = Meaning.ofCurvePrice("C5", MARCH, LocalDate.of(2027, 1, 8), Forward.Unit.TONNE);
    for (Meaning meaning : List.of(PURCHASE, price)) {
      row(Kind.TRADES, heading, whole).mustMean(meaning);
      assertThatThrownBy(() -> row(Kind.TRADES, heading, part).mustMean(meaning))
          .hasMessageContaining(part);
    }
  }

  @ParameterizedTest
  @CsvSource({"from", "End Date"})
  void aRunningMonthsPriceDoesNotBeginOrEndOnTheCurvesDay(String heading) {
    var price = Meaning.ofCurvePrice("C5", MARCH, LocalDate.of(2027, 3, 9), Forward.Unit.TONNE);
    row(Kind.INSTRUCTIONS, "Calendar Date", "2027-03-09").mustMean(price);
    assertThatThrownBy(() -> row(Kind.INSTRUCTIONS, heading, "2027-03-09").mustMean(price))
        .hasMessageContaining("does not fit");
  }

  @ParameterizedTest
  @CsvSource({
    "start,2027-03-22,does not fit",
    "end,2027-03-12,does not fit",
    "start,2027-03-02,--accept-word",
    "end,2027-03-25,--accept-word"
  })
  void onlyABoundThatHolidaysCouldExplainMayBeAcceptedAsAWord(
      String heading, String date, String said) {
    assertThatThrownBy(() -> row(Kind.TRADES, heading, date).mustMean(PURCHASE))
        .hasMessageContaining(said);
  }

  @Test
  void aMonthMayBeGivenByItsFirstAndLastWeekdays() {
    var august = Meaning.ofTrade("C5", "bob", new Period(YearMonth.of(2026, 8), 1), null);
    row(Kind.TRADES, "start", "2026-08-03").mustMean(august);
    row(Kind.TRADES, "end", "2026-10-30")
        .mustMean(Meaning.ofTrade("C5", "bob", new Period(YearMonth.of(2026, 10), 1), null));
    assertThatThrownBy(() -> row(Kind.TRADES, "start", "2026-08-04").mustMean(august))
        .hasMessageContaining("2026-08-04");
  }

  @ParameterizedTest
  @CsvSource({
    "active,'',x",
    "approved,-,✓",
    "Include?,NULL,yes",
    "approved,n/a,Y",
    "cancel_request,confirmed,''",
    "termination,agreed,none",
    "unwind,done,n/a",
    "event_type,settled,new",
    "type,Settled,Cash-settled swap",
    "buyer,bob,''",
    "novated_from,bob,''",
    "Counterparty Name,ann,bob",
    "seller,ann,bob",
    "Broker Notes,subs,agreed by phone"
  })
  void whatACellSaysGoesByItsHeading(String heading, String against, String usual) {
    row(Kind.TRADES, heading, usual).mustMean(PURCHASE);
    assertThatThrownBy(
            () -> {
              row(Kind.TRADES, heading, against).text("id");
              row(Kind.TRADES, heading, against).mustMean(PURCHASE);
            })
        .hasMessageStartingWith("line 2, ");
  }

  @Test
  void aRowThatIsCancelledNeedsNoTick() {
    Row row = row(Kind.TRADES, "status,active", "void,");
    assertThat(row.text("id")).isEqualTo("T1");
    assertThat(row.isCancelled()).isTrue();
  }

  @Test
  void aColumnThatIsReadMustNotBeRepeated() {
    assertThatThrownBy(() -> row(Kind.TRADES, "Price", "6"))
        .hasMessage("the header has two columns called price");
  }

  @ParameterizedTest
  @CsvSource({
    "Brokerage Ccy,GBP",
    "Reporting Currency,NOK",
    "Region,EUR",
    "Trader,SEK",
    "Transaction Type,Block",
    "Transaction Type,Bilateral",
    "Txn Type,B"
  })
  void aCellThatIsAboutSomethingElsePasses(String heading, String cell) {
    assertThat(row(Kind.TRADES, heading, cell).text("id")).isEqualTo("T1");
  }

  @Test
  void anotherHeaderHoldsForTheRowsUnderIt() {
    List<Row> rows =
        rows(Kind.TRADES, "id,price,book\n1,5,a\nprice,id,book\n2,6,a\nID,Price,Book\n3,7,a\n");
    assertThat(rows.get(0).text("id")).isEqualTo("1");
    assertThatThrownBy(() -> rows.get(2).text("id")).hasMessageContainingAll("line 4", "line 3");
    assertThat(rows.get(3).text("id")).isEqualTo("3");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "id,price,confirmed|false",
        "replaced by,price,cancelled,id|false",
        "ID,Price,Cancelled|true",
        "id,price,cancelled,reason|true"
      })
  void underAnotherHeaderARowCancelsOnlyByColumnsThatStayed(String header, boolean cancels) {
    List<Row> rows = rows(Kind.TRADES, "id,price,cancelled\nT1,5,no\n" + header + "\nT2,6,yes\n");
    assertThat(rows.getLast().isCancelled()).isEqualTo(cancels);
  }

  @Test
  void aTitleHoldsForAllRowsButDoesNotStopACancellation() {
    String table = "\nid,price,status\nT1,5,\nT2,5,void\n";
    List<Row> rows =
        rows(Kind.TRADES, "Cancelled trades report, 7 January\nNew York desk\nBuy" + table);
    assertThatThrownBy(() -> rows.get(0).text("id")).hasMessageContaining("line 1");
    assertThat(rows.get(1).text("id")).isEqualTo("T2");
  }
}
