package org.keelrow.api.sheet;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import java.nio.charset.Charset;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.api.v1.Forward;

class SheetTest {
  private static final LocalDate TODAY = LocalDate.of(2027, 3, 26);

  private static List<Row> read(byte[] file) {
    return read(file, Notation.UNSTATED);
  }

  private static List<Row> read(byte[] file, Notation notation) {
    return Sheet.read(file, layout("trade_date", "value"), notation);
  }

  private static Layout layout(String name, String amount) {
    return new Layout(Layout.Kind.INSTRUCTIONS, List.of(name, amount), List.of(), List.of(amount));
  }

  private static Row first(String lines) {
    return read(("trade_date,value\n" + lines).getBytes(UTF_8)).getFirst();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Contract prices\ncontract,price\nT1,5\n",
        "Contract prices, March\nContract;Price\nT1;5\n",
        "Contract price,,\n\"contract\"\t\"price\"\nT1\t5\n",
        "contract;price\nT1;5\ncontract;price\n",
        "Contract, price, as of March\ncontract,price\nT1,5\n",
        "Contract, price\ncontract,price\nT1,5\n",
        "Contract, price\nContract;Price\nT1;5\n",
        "Marks, contract, price\nDesk: dry\n\ncontract\tprice\nT1\t5\n",
        "\"Contract, price\",\nDesk: dry,\ncontract,price\nT1,5\n",
        "\"Contract, price\";\nDesk: dry;\ncontract;price\nT1;5\n"
      })
  void aTitleThatMentionsTheColumnsIsNotTheHeader(String text) {
    List<Row> rows =
        Sheet.read(text.getBytes(UTF_8), layout("contract", "price"), Notation.UNSTATED);
    assertThat(rows.getFirst().cents("price", 1)).isEqualTo(500);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "contract,price\nT1,\ncontract,price\nT2,5\n",
        "contract,price\nT1,1,250\nprice,contract\n5,T2\n"
      })
  void aBadRowAboveASecondHeaderIsNotSkipped(String text) {
    List<Row> rows =
        Sheet.read(text.getBytes(UTF_8), layout("contract", "price"), Notation.UNSTATED);
    assertThat(rows.getFirst().optional("contract")).isEqualTo("T1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "trade_date,value\n2027-03-24,1250.5\n",
        "\uFEFFTrade Date, Value ,Note,\r\n24-Mar-2027,\"$1,250.50\",\"a\r\nb\",\r\n,,,\r\n",
        "Values, as of March\nDesk: dry\n\ntrade_date;value\n24.03.2027;1250,50\n",
        "sep=;\r\ntrade_date;value\r\n24.03.2027;1.250,50\r\n",
        "\nvalue\ttrade_date\n1\u00A0250,50\t3/24/2027 0:00\n",
        "trade_date,value\r\"March 24, 2027\",1250.500\r2027-03-25,0.5"
      })
  void spreadsheetsReadLikeCleanFiles(String text) {
    byte[] utf16 = ("\uFEFF" + text.replace("\uFEFF", "")).getBytes(UTF_16LE);
    byte[] windows = text.replace("\uFEFF", "").getBytes(Charset.forName("windows-1252"));
    for (byte[] file : List.of(text.getBytes(UTF_8), utf16, windows)) {
      Row row = read(file).getFirst();
      assertThat(row.date("trade_date", TODAY)).isEqualTo(LocalDate.of(2027, 3, 24));
      assertThat(row.cents("value", 1)).isEqualTo(125_050);
    }
  }

  @Test
  void refusesWhatHasTwoReadingsByName() {
    Row row = first("03/04/2027,\"1,250\"");
    assertThatThrownBy(() -> row.date("trade_date", TODAY))
        .hasMessageStartingWith(
            "line 2, trade_date: '03/04/2027' is ambiguous: it could be 2027-04-03 or 2027-03-04")
        .hasMessageContaining("--date-order");
    assertThatThrownBy(() -> row.cents("value", 1000))
        .hasMessageStartingWith("line 2, value: '1,250' is ambiguous: it could be 1250 or 1.25")
        .hasMessageContaining("--decimal-mark");
    assertThatThrownBy(() -> first("x,21.250").cents("value", 1)).hasMessageContaining("ambiguous");
  }

  @Test
  void twoOtherCellsShowTheOrderOfADateUnlessOneDisagrees() {
    assertThat(first("03.04.2027,1").date("trade_date", TODAY)).isEqualTo("2027-04-03");
    String days = "03/04/2027,1\n24/03/2027,1\n25/03/2027,1";
    assertThat(first(days).date("trade_date", TODAY)).isEqualTo("2027-04-03");
    assertThat(first("03/04/2027,1\n3/24/2027,1\n3/25/2027,1").date("trade_date", TODAY))
        .isEqualTo("2027-03-04");
    for (String lines : List.of(days + "\n3/24/2027,1", "03/04/2027,1\n3/24/2027,1\n3/24/2027,2")) {
      assertThatThrownBy(() -> first(lines).date("trade_date", TODAY))
          .hasMessageContainingAll("ambiguous", "has '3/24/2027'");
    }
  }

  @Test
  void twoOfTheSeparatorTheUnitAndOtherCellsShowTheDecimalMarkUnlessACellDisagrees() {
    assertThat(first("x,\"1,250\"").cents("value", 1)).isEqualTo(1250_00);
    assertThat(first("x,10.285\nx,10.310").cents("value", 1000)).isEqualTo(10_285_00);
    assertThat(first("x,950.000\nx,2000.000\nx,2100.000").cents("value", 1)).isEqualTo(950_00);
    assertThat(first("x,\"1,250\"\nx,\"9,75\"\nx,\"9,5\"").cents("value", 1000)).isEqualTo(1250_00);
    assertThatThrownBy(() -> first("x,\"2,100\"\nx,\"2,20\"").cents("value", 1))
        .hasMessageContainingAll("ambiguous", "line 3 has '2,20'");
    assertThatThrownBy(() -> first("x,\"1,250\"\nx,\"9,75\"\nx,9.75").cents("value", 1))
        .hasMessageContaining("ambiguous");
  }

  @Test
  void noOneCellChangesWhatAnotherMeans() {
    List<String> cells =
        List.of("2,100", "2.100", "2,20", "2.20", "24,5", "24.5", "1,250.50", "1.250,50", "7");
    int accepted = 0;
    for (List<String> file :
        Lists.cartesianProduct(
            List.of(",", ";", "\t"), List.of("1", "1000"), cells.subList(0, 2), cells)) {
      Set<Long> readings = new HashSet<>();
      for (String slip : cells) {
        String text =
            Stream.of(file.get(2), file.get(3), slip)
                .map(cell -> "x|\"" + cell + "\"\n")
                .collect(Collectors.joining("", "trade_date|value\n", ""))
                .replace("|", file.get(0));
        try {
          readings.add(
              read(text.getBytes(UTF_8)).getFirst().cents("value", Integer.parseInt(file.get(1))));
        } catch (SheetException refused) {
          assertThat(refused).hasMessageContaining("ambiguous");
        }
      }
      assertThat(readings).as("%s", file).hasSizeLessThan(2);
      accepted += readings.size();
    }
    assertThat(accepted).isPositive();
  }

  @Test
  void aNotationThatIsStatedHoldsForEveryCell() {
    var notation =
        new Notation(
            Optional.of(Numbers.Mark.POINT),
            Optional.of(Dates.Order.DAY_FIRST),
            Optional.empty(),
            Accepted.NOTHING);
    List<Row> rows =
        read("trade_date;value\n03/04/27;21.250\n3/24/27;2,20\n".getBytes(UTF_8), notation);
    assertThat(rows.get(0).date("trade_date", TODAY)).isEqualTo("2027-04-03");
    assertThat(rows.get(0).cents("value", 1)).isEqualTo(21_25);
    assertThatThrownBy(() -> rows.get(1).date("trade_date", TODAY))
        .hasMessageContaining("is not a date");
    assertThatThrownBy(() -> rows.get(1).cents("value", 1)).hasMessageContaining("is not a number");
  }

  @ParameterizedTest
  @ValueSource(strings = {"20270107", "07JAN2027", "20270107 9:15"})
  void readsDatesWithNoSeparators(String text) {
    assertThat(first(text + ",1").date("trade_date", TODAY)).isEqualTo("2027-01-07");
  }

  @ParameterizedTest
  @CsvSource({
    "USD/MT,TONNE",
    "$/t,TONNE",
    "US$ per tonne,TONNE",
    "$/day,DAY",
    "Per Day,DAY",
    "USD/FEU,CONTAINER"
  })
  void readsUnits(String text, Forward.Unit unit) {
    assertThat(Units.read(text)).isEqualTo(unit);
  }

  @ParameterizedTest
  @ValueSource(strings = {"27-Mar-26", "20270315", "202713", "46082"})
  void aDayIsNoMonthUnlessItIsTheFirst(String text) {
    assertThatThrownBy(() -> Dates.month(text)).hasMessageContaining("is not a month");
  }

  @Test
  void theNoiseOfADoubleIsDropped() {
    assertThat(first("x,24.550000000000001").cents("value", 1)).isEqualTo(2455);
    assertThat(first("x,1234.5599999999999").cents("value", 1)).isEqualTo(123_456);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "24.55000001",
        "1.2E+07",
        "-5",
        "0.125",
        "1,250",
        "#N/A",
        "",
        "99999999999999999999"
      })
  void refusesWhatIsNotWholeCents(String cell) {
    assertThatThrownBy(() -> first("x," + cell).cents("value", 1))
        .isInstanceOf(SheetException.class)
        .hasMessageStartingWith("line 2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-03",
        "Mrz 27",
        "Mär. 27",
        "mars-27",
        "mrt-27",
        "Mar-27",
        "MAR27",
        "March 2027",
        "03/2027",
        "2027-03-01",
        "202703",
        "1-Mar-27",
        "01-Mar-2027",
        "3/1/2027",
        "01.03.2027",
        "Mar2027"
      })
  void readsMonths(String text) {
    assertThat(Dates.month(text)).isEqualTo(YearMonth.of(2027, 3));
  }

  @ParameterizedTest
  @ValueSource(strings = {"C5\0", "C\t5", "\"C\n5\""})
  void refusesANameWithAControlCharacter(String cell) {
    assertThat(first("2027-03-24,C 5").text("value")).isEqualTo("C 5");
    assertThatThrownBy(() -> first("2027-03-24," + cell).text("value"))
        .hasMessageContaining("control character");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "x,1,\"check with desk\nx,2,\nx,3,\n",
        "x,1,\"check with desk\nx,2,\nx,3,a pipe of 12\"\n"
      })
  void refusesAQuoteThatSwallowsLaterRows(String rows) {
    assertThatThrownBy(() -> read(("trade_date,value,note\n" + rows).getBytes(UTF_8)))
        .hasMessageContaining("line 2")
        .hasMessageContaining("quote");
  }

  @ParameterizedTest
  @ValueSource(strings = {"x,1,250,", "x,7"})
  void refusesARowWhoseCellsMayHaveShifted(String line) {
    Row row = read(("trade_date,value,note\n" + line).getBytes(UTF_8)).getFirst();
    assertThatThrownBy(() -> row.cents("value", 1)).hasMessageMatching("line 2 has . cells.*");
  }

  @Test
  void refusesMoreCellsThanItWouldHold() {
    byte[] file = ("trade_date,value\n" + "a,b\n".repeat(200_000)).getBytes(UTF_8);
    assertThatThrownBy(() -> read(file)).hasMessageContaining("in parts");
  }

  @Test
  void refusesAFileWithoutItsColumns() {
    assertThatThrownBy(() -> read("date,value\n".getBytes(UTF_8)))
        .hasMessage("the header has no column trade_date");
    assertThatThrownBy(() -> read(new byte[0])).hasMessage("the file is empty");
  }
}
