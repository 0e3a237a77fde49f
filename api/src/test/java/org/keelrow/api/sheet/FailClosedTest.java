package org.keelrow.api.sheet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.api.v1.Forward;

/** What is in doubt is refused, and nothing else in the file can lift the doubt. */
class FailClosedTest {
  private static final LocalDate TODAY = LocalDate.of(2027, 1, 9);
  private static final Layout LAYOUT =
      new Layout(Layout.Kind.TRADES, List.of("id", "price"), List.of("what"), List.of("price"));

  private static List<Row> rows(byte[] file) {
    return Sheet.read(file, LAYOUT, Notation.UNSTATED);
  }

  private static List<Row> rows(String text) {
    return rows(text.getBytes(UTF_8));
  }

  private static List<Row> accepting(String text, Set<Long> lines, String... columns) {
    var accepted = new Accepted(lines, Set.of(columns), Set.of());
    return Sheet.read(
        text.getBytes(UTF_8),
        LAYOUT,
        new Notation(Optional.empty(), Optional.empty(), Optional.empty(), accepted));
  }

  private static Row dated(String cell, Dates.Order order) {
    var notation =
        new Notation(Optional.empty(), Optional.of(order), Optional.empty(), Accepted.NOTHING);
    return Sheet.read(("id,price\n" + cell + ",5").getBytes(UTF_8), LAYOUT, notation).getFirst();
  }

  private static void assertBad(Row row, String... said) {
    assertThatThrownBy(() -> row.text("id"))
        .isInstanceOf(SheetException.class)
        .hasMessageContainingAll(said);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Client cancelled",
        "Cancel and replace",
        "DO NOT BOOK",
        "Booked in error",
        "Duplicate",
        "Cancelada",
        "TradeCancelled",
        "Price in EUR",
        "EUR24.55",
        "at 24€/mt",
        "S$ 24",
        "Put option, strike 25"
      })
  void noWordsAroundItOrAfterItLiftADoubt(String doubt) {
    List<String> others =
        List.of("", "not", "Live trades", "Prices in USD;", "Booked 2027-01-07", "so ".repeat(200));
    for (List<String> around : Lists.cartesianProduct(others, others)) {
      String text = "\"%s %s %s\"".formatted(around.get(0), doubt, around.get(1));
      String captions = text + "\n" + around.get(1) + "\n";
      assertBad(
          rows("id,price,Broker Notes\nT1,5," + text).getFirst(),
          "line 2, broker_notes",
          "--accept-line 2");
      assertBad(rows(captions + "id,price\nT1,5").getFirst(), "on line 1", "--accept-line");
      assertBad(rows("id,price\n" + captions + "T1,5").getLast(), "on line 2", "--accept-line");
      assertBad(rows("id,price\nT1,5\n" + captions).getFirst(), "on line 3", "--accept-line");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Agreed by phone",
        "Per call with Ann",
        "Europe desk",
        "US$ 24.55",
        "U.S.$",
        "Avoid Cancun",
        "Annual hedge",
        "3fa9dead01-7cad4"
      })
  void anOrdinaryRemarkOrTitleRaisesNoDoubt(String text) {
    assertThat(rows(text + "\nid,price,note\nT1,5," + text).getFirst().text("id")).isEqualTo("T1");
  }

  @Test
  void aYesSaysWhatItsHeadingSays() {
    List<Row> rows = rows("id,price,Do not book\nT1,5,x\nT2,5,no");
    assertBad(rows.get(0), "may be cancelled");
    assertThat(rows.get(1).text("id")).isEqualTo("T2");
  }

  @Test
  void theUserLiftsADoubtForOneRowOrOneColumn() {
    String text = "id,price,My Note,other\nT1,5,not cancelled,\nT2,5,cancelled,\nT3,5,,void";
    assertThat(accepting(text, Set.of(2L)).get(0).text("id")).isEqualTo("T1");
    assertBad(accepting(text, Set.of(2L)).get(1), "--accept-line 3", "--accept-column 'my_note'");
    assertThat(accepting(text, Set.of(), "My Note").get(1).text("id")).isEqualTo("T2");
    assertBad(accepting(text, Set.of(), "my_note").get(2), "other");
    assertThatThrownBy(() -> accepting(text, Set.of(), "note"))
        .hasMessageContaining("no column 'note'");
  }

  @Test
  void whatAKnownColumnSaysCannotBeAcceptedAway() {
    List<Row> rows =
        accepting(
            "id,price,status,ccy\nT1,5,void,USD\nT2,5,live,EUR", Set.of(2L, 3L), "status", "ccy");
    assertThat(rows.get(0).isCancelled()).isTrue();
    assertBad(rows.get(1), "is not USD");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Cancelled trades",
        ",,VOIDED DEALS (2)",
        "Status: Cancelled",
        "All prices in EUR",
        ",,Currency:,EUR"
      })
  void acceptingALaterCaptionFreesOnlyTheRowsUnderIt(String caption) {
    String text = "id,price,a,b\nT1,5,,\n" + caption + "\nT2,5,,\nLive trades in USD\nT3,5,,";
    assertThat(rows(text).getFirst().text("id")).isEqualTo("T1");
    assertBad(rows(text).getLast(), "on line 3", "--accept-line 5");
    List<Row> rows = accepting(text, Set.of(5L));
    assertBad(rows.get(2), "line 4", "on line 3");
    assertThat(rows.get(3).text("id")).isEqualTo("T3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"FFA-7 (reversal)", "void", "EUR", "Put", "a,id,price,b", ";;;;id;price;;;;"})
  void textThatOthersWroteStopsNothing(String text) {
    for (String column : List.of("what", "counterparty", "index")) {
      assertThat(rows("id,price,%s\nT1,5,\"%s\"\nT2,5,x".formatted(column, text)))
          .map(row -> row.text("id"))
          .containsExactly("T1", "T2");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {",", ";", "\t"})
  void twoStrayQuotesNeverJoinRows(String separator) {
    List<String> strays = List.of("\",T,b,5,c", "a,T,\",5,c", "a,T,b,5,\"");
    for (List<String> pair : Lists.cartesianProduct(strays, strays)) {
      String text = ("a,id,b,price,c\n" + String.join("\n", pair) + "\n").replace(",", separator);
      assertThatThrownBy(() -> rows(text), "%s", text).hasMessageContainingAll("line 2", "quote");
    }
  }

  @Test
  void aRemarkOfSeveralLinesThatLooksLikeARowCanBeAccepted() {
    assertThat(accepting("id,price,note\nT1,5,\"Ann, Bo\nand Cy, by phone\"", Set.of(2L)))
        .map(row -> row.text("id"))
        .containsExactly("T1");
  }

  @Test
  void mixedEncodingsAreRefusedByLine() {
    String start = "id,price,note\nLørenzen-17,5,\n";
    String added = "T2,5,as it was agreed by phone with José\n";
    for (byte[] first : List.of(start.getBytes(UTF_8), start.getBytes(UTF_16))) {
      assertThatThrownBy(() -> rows(Bytes.concat(first, added.getBytes(ISO_8859_1))))
          .hasMessageContainingAll("mixes encodings", "line 3 has bytes");
    }
    assertThat(rows((start + added).getBytes(ISO_8859_1)).getFirst().text("id"))
        .isEqualTo("Lørenzen-17");
  }

  @ParameterizedTest
  @CsvSource({
    "25-Dec-01,YEAR_FIRST",
    "25DEC01,YEAR_FIRST",
    "01-Dec-25,DAY_FIRST",
    "Dec-01-25,MONTH_FIRST"
  })
  void aStatedOrderHoldsForAMonthsNameToo(String cell, Dates.Order order) {
    assertThat(dated(cell, order).date("id", TODAY)).isEqualTo("2025-12-01");
  }

  @Test
  void datesThatSeemToStartWithTheirYearNeedTheirOrderStated() {
    assertThatThrownBy(
            () -> rows("id,price\n25-Dec-01,5\n25-Dec-02,5").getFirst().date("id", TODAY))
        .hasMessageContaining("--date-order");
    assertThatThrownBy(() -> dated("25-Dec-01", Dates.Order.MONTH_FIRST).date("id", TODAY))
        .hasMessageContaining("is not a date");
    assertThat(rows("id,price\n01-Dec-25,5\n30-Dec-25,5\n31-Dec-25,5").getFirst().date("id", TODAY))
        .isEqualTo("2025-12-01");
  }

  @ParameterizedTest
  @CsvSource({
    "quantity,30 t,30000 t",
    "Quantity (MT),30,30000",
    "lots,30 days,30 kt",
    "lots,30000 lots,30 lots",
    "lots,30000,30",
    "Qty (kt),30000,30",
    "Volume in tonnes,30,30000",
    "Size,30 bbl,30",
    "'Qty,Qty Unit','30,MT','30,lots'"
  })
  void aSizeIsComparedInItsStatedUnit(String heading, String other, String same) {
    var position = new Position(true, Forward.Unit.TONNE, List.of(30L));
    String start = "id,price," + heading + "\nT1,5,";
    var meaning = Meaning.ofTrade("C5", "bob", null, position);
    rows(start + same).getFirst().mustMean(meaning);
    assertThatThrownBy(() -> rows(start + other).getFirst().mustMean(meaning))
        .hasMessageContaining("does not fit");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Total (EUR),9",
        "All in EUR\nTotal,9",
        "Total (EUR),9\nT2,5",
        "Total: EUR 9\nT2,5"
      })
  void aLineOfTotalsIsACaption(String end) {
    byte[] file = ("id,price\nT1,5\n" + end).getBytes(UTF_8);
    assertBad(
        Sheet.read(
                file,
                LAYOUT,
                Notation.UNSTATED,
                row -> row.optional("id").startsWith("Total"),
                new Reading())
            .getFirst(),
        "EUR");
  }

  @ParameterizedTest
  @CsvSource({
    "Trade Rate Ccy,EUR",
    "TradeRef,in EUR",
    "Price Feed,EUR",
    "Route Rate Ccy,EUR",
    "Route Px Ccy,EUR",
    "Broker Quote Currency,EUR",
    "Desk Collateral Ccy,EUR",
    "Rejected By,Ann"
  })
  void aHeadingIsNotHarmlessForAPartOfItsWords(String heading, String cell) {
    assertBad(rows("id,price," + heading + "\nT1,5," + cell).getFirst(), cell);
  }

  @Test
  void aMessageNamesAllThatItsAdviceWouldAccept() {
    assertBad(
        rows("Cancelled trades\nErrors excepted\nid,price\nT1,5").getFirst(),
        "Cancelled trades",
        "Errors excepted");
    assertBad(rows("id,price,a,b\nT1,5,no errors,in EUR").getFirst(), "no errors", "in EUR");
  }

  @Test
  void oneDaysDateIsAmbiguousIfItWouldBeRecentWithItsYearFirst() {

    assertThatThrownBy(
            () -> rows("id,price\n27-Jan-08,5\n27-Jan-08,6").getFirst().date("id", TODAY))
        .hasMessageContainingAll("line 2", "2008-01-27", "2027-01-08", "--date-order");
    assertThat(dated("27-Jan-08", Dates.Order.DAY_FIRST).date("id", TODAY)).isEqualTo("2008-01-27");
    assertThat(dated("27-Jan-08", Dates.Order.YEAR_FIRST).date("id", TODAY))
        .isEqualTo("2027-01-08");
  }

  @Test
  void oneDaysDateIsNotTakenForARecentOneThatItMayNotBe() {
    assertThatThrownBy(
            () -> rows("id,price\n25-Dec-26,5\n25-Dec-26 10:00,5").getLast().date("id", TODAY))
        .hasMessageContainingAll("2025-12-26", "2026-12-25", "--date-order");
    assertThatThrownBy(() -> rows("id,price\n08-Jan-27,5").getFirst().date("id", TODAY))
        .hasMessageContainingAll("2008-01-27", "2027-01-08", "--date-order");
    assertThat(rows("id,price\n07-Jan-27,5\n08-Jan-27,5").getLast().date("id", TODAY))
        .isEqualTo("2027-01-08");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "26-Nov-10",
        "27-Jun-08",
        "25-Dec-01,5\n26-Jan-01,5\n26-Dec-01",
        "26-Nov-10,5\n62-Nov-11"
      })
  void aDateThatMakesSenseWithItsYearFirstNeedsItsOrderStated(String lines) {
    assertThatThrownBy(() -> rows("id,price\n" + lines + ",5").getFirst().date("id", TODAY))
        .hasMessageContaining("--date-order");
  }

  @Test
  void aTotalThatSeemsToCancelStillSpeaksForAllRowsByItsOtherCells() {
    Function<String, Row> above =
        end ->
            Sheet.read(
                    ("id,price,cancelled\nT1,5,0\n" + end).getBytes(UTF_8),
                    LAYOUT,
                    Notation.UNSTATED,
                    row -> row.optional("id").startsWith("Total"),
                    new Reading())
                .getFirst();
    assertBad(above.apply("Total (EUR),9,1"), "EUR");
    assertThat(above.apply("Total-7,,cancelled").text("id")).isEqualTo("T1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"price,ref", "Preis,Nummer", "Nummer 1,Preis 1"})
  void aSecondHeaderIsOneWhateverItCallsItsColumns(String header) {
    assertBad(rows("id,price\n1,5\n" + header + "\n6,2").getLast(), "another header, on line 3");
  }

  @ParameterizedTest
  @CsvSource({"tbc,yes", "tbc,cancelled", "new,cancelled"})
  void aPlaceholderDoesNotHideTheCancellationUnderIt(String id, String cell) {
    assertThat(rows("id,price,cancelled\n" + id + ",tbc,no\nT1,5," + cell).getLast().isCancelled())
        .isTrue();
  }
}
