package org.keelrow.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.api.v1.CurvePrice;
import org.keelrow.api.v1.Forward;
import picocli.CommandLine;

/** A curve's other columns must not say that a price is for another period, or of another day. */
class CurveFileTest {
  @TempDir Path folder;
  private final List<String> notes = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({
    "Tenor,Month,Month,Quarter",
    "Tenor,1,1,3",
    "Granularity,M,M,Q",
    "Laufzeit,Monat,Monat,Quartal",
    "Description,C5 Mar-30,C5 Apr-30,C5 Q2-30",
    "Days,31,30,91",
    "Days,31,30,366",
    "End Date,2030-03-31,2030-04-30,2030-06-30",
    "Last Trading Day,29-Mar-30,26-Apr-30,28-Jun-30",
    "Until,31/03/2030,30/04/2030,01/07/2030"
  })
  void aQuarterIsNotReadAsItsFirstMonth(String heading, String march, String april, String quarter)
      throws IOException {
    String start = "month,%s\n2030-03-01,%s\n2030-04-01,".formatted(heading, march);
    String any = "--accept-word=" + heading + "=*";
    assertThat(months(start + april, any)).containsExactly("2030-03", "2030-04");
    assertThatThrownBy(() -> months(start + quarter, any))
        .hasMessageContainingAll("Nothing was posted", "line 3", quarter, "--accept-column");
  }

  @Test
  void aFileOfQuartersAloneIsRefusedUntilItsPeriodsAreWrittenOut() throws IOException {
    assertThatThrownBy(() -> months("month,tenor\nApr-30,Quarter\nJul-30,Quarter"))
        .hasMessageContainingAll("2 bad rows", "2030-04 alone", "2030-07 alone");
    assertThat(months("month,tenor,end\nQ2-30,Quarter,2030-06-30")).containsExactly("2030-Q2");
  }

  @ParameterizedTest
  @CsvSource({
    "Settlement Date,2030-03-04,2030-03-01",
    "As Of,04-Mar-30,05-Mar-30",
    "Day,20300304,20290304"
  })
  void aColumnOfDatesMustNotContradictTheCurvesDate(String heading, String same, String other)
      throws IOException {
    String start = "month," + heading + "\nMar-30,";
    assertThat(months(start + same)).hasSize(1);
    assertThatThrownBy(() -> months(start + other)).hasMessageContainingAll(other, "2030-03-04");
    assertThat(months(start + other, "--accept-column", heading)).hasSize(1);
  }

  @Test
  void figuresAndKnownColumnsSayNothingOfAPeriod() throws IOException {
    assertThat(months("month,ccy,uom,previous,open interest\nApr-30,USD,day,\"1,002.10\",120"))
        .containsExactly("2030-04");
  }

  @Test
  void anAcceptedWordIsStillComparedWithItsPeriod() throws IOException {
    String accept = "--accept-word=contract_type=quarter";
    assertThat(months("month,Contract Type\nQ2-30,Quarter", accept)).containsExactly("2030-Q2");
    assertThatThrownBy(() -> months("month,Contract Type\n2030-04-01,Quarter", accept))
        .hasMessageContainingAll("does not fit", "2030-04 alone");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "C5,Apr-30,1\n,May-30,2",
        "C5,Apr-30,1\n\"\"\"\",May-30,2",
        "C5,Apr-30,1\nC5*,May-30,2",
        "C5,Apr-30,1\nlate,C5,May-30,2",
        "C5,Apr-30,1\nQuarters,,\nC5,2030-07-01,2",
        "C5,Apr-30,1\nRoute,Far month,Previous\nC5,May-30,2",
        "C5,Apr-30,1\nCode,Month 2,Close\nC5,May-30,2"
      })
  void onlyAPlainPriceOfAnotherIndexIsLeftOut(String lines) {
    assertThatThrownBy(() -> read("route,period,price\n" + lines, Set.of("C5")))
        .hasMessageContainingAll("Nothing was posted", "line 3");
  }

  @Test
  void whatIsLeftOutIsListed() throws IOException {
    String header = "route,period,price,oi\n";
    assertThat(read("Closes\n" + header + "C5,Apr-30,1,7\n" + header + "C3,BALMO,2,", Set.of("C5")))
        .hasSize(1);
    assertThat(notes)
        .containsExactly(
            "Ignored, title: 'Closes' (line 1)",
            "Ignored, oi: '7' (line 3)",
            "Ignored, other indexes: 'C3' (line 5)");
  }

  @Test
  void aColumnOfFirstDaysIsReadInOneOrder() throws IOException {
    String rest = "month\n11/01/2030\n01/02/2030\n01/03/2030";
    assertThatThrownBy(() -> months(rest, "--date-order=DAY_FIRST"))
        .hasMessageContainingAll("1 bad row", "is 2030-01-11");
    assertThatThrownBy(() -> months(rest)).hasMessageContainingAll("line 2", "ambiguous");
    assertThat(months("month\n01/02/2030\n01/03/2030")).containsExactly("2030-02", "2030-03");
    assertThat(months("month\n2/1/2030\n3/1/2030")).containsExactly("2030-02", "2030-03");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "route,period,price,PutCall~C5,Apr-30,1,0|putcall",
        "route,period,price,StrkPx~C5,Apr-30,1,21000|option",
        "route,period,price,basis~C5,Apr-30,1,WS|USD",
        "route,period,settlement~C5,Apr-30,20300426|looks like a date",
        "route,period,price~C5,Q234,1|three quarters",
        "route,period,Price ($/mt)~C5,Apr-30,1|another unit",
        "route,period,Settlement Price (USD),Price~C5,Apr-30,1,2|price: '2' is not understood",
        "Forward assessments of 1 March 2030~route,period,price~C5,Apr-30,1|another date"
      })
  void whatIsNotTheDaysDollarPriceIsRefused(String lines, String said) {
    assertThatThrownBy(() -> read(lines.replace('~', '\n'), Set.of())).hasMessageContaining(said);
  }

  @ParameterizedTest
  @ValueSource(strings = {"As of March 4th, 2030", "As of 04/03/2030", "Exported 2030-03-05"})
  void aTitleAndAHeadingThatAgreeNeedNoOption(String title) throws IOException {
    assertThat(read(title + "\nroute,period,Settlement Price (USD/day)\nC5,Apr-30,1", Set.of()))
        .map(CurvePrice::getPrice)
        .containsExactly(100L);
  }

  /** Each line of the file gets an index and a price. */
  private List<String> months(String lines, String... options) throws IOException {
    return read("index,price," + lines.replace("\n", "\nC5,100,"), Set.of(), options).stream()
        .map(CurvePrice::getMonth)
        .toList();
  }

  private List<CurvePrice> read(String text, Set<String> only, String... options)
      throws IOException {
    return CurveFile.read(
            Files.writeString(folder.resolve("curve.csv"), text),
            CommandLine.populateCommand(new NotationOptions.WithDates(), options).notation(),
            Optional.of(Forward.Unit.DAY),
            Optional.of(LocalDate.of(2030, 3, 4)),
            only,
            notes::add)
        .getPricesList();
  }
}
