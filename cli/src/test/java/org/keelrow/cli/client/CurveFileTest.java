package org.keelrow.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.api.v1.CurvePrice;
import org.keelrow.api.v1.Forward;
import picocli.CommandLine;

/** A curve's other columns must not say that a price is for another period, or of another day. */
class CurveFileTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "Tenor,Month,Month,Quarter",
    "Tenor,1,1,3",
    "Granularity,M,M,Q",
    "Laufzeit,Monat,Monat,Quartal",
    "Description,C5 Mar-30,C5 Apr-30,C5 Q2-30",
    "End Date,2030-03-31,2030-04-30,2030-06-30",
    "Last Trading Day,29-Mar-30,26-Apr-30,28-Jun-30",
    "Until,31/03/2030,30/04/2030,01/07/2030"
  })
  void aQuarterIsNotReadAsItsFirstMonth(String heading, String march, String april, String quarter)
      throws IOException {
    String start = "month,%s\n2030-03-01,%s\n2030-04-01,".formatted(heading, march);
    assertThat(months(start + april)).containsExactly("2030-03", "2030-04");
    assertThatThrownBy(() -> months(start + quarter))
        .hasMessageContainingAll("Nothing was posted", "line 3", quarter, "--accept-column");
  }

  @Test
  void aFileOfQuartersAloneIsRefusedUntilItsPeriodsAreWrittenOut() throws IOException {
    assertThatThrownBy(() -> months("month,tenor\nApr-30,Quarter\nJul-30,Quarter"))
        .hasMessageContainingAll("2 bad rows", "2030-Q2", "2030-Q3");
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

  /** Each line of the file gets an index and a price. */
  private List<String> months(String lines, String... options) throws IOException {
    Path file = folder.resolve("curve.csv");
    Files.writeString(file, "index,price," + lines.replace("\n", "\nC5,100,"));
    return CurveFile.read(
            file,
            CommandLine.populateCommand(new NotationOptions(), options).notation(),
            Optional.of(Forward.Unit.DAY),
            Optional.of(LocalDate.of(2030, 3, 4)),
            Set.of())
        .getPricesList()
        .stream()
        .map(CurvePrice::getMonth)
        .toList();
  }
}
