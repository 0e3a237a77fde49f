package org.keelrow.api.sheet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelrow.api.sheet.Meaning.NO_TERMS;

import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the reader cannot know is the user's to say, and what it knows is not. */
class StatedLayoutTest {
  private static final Layout LAYOUT =
      new Layout(Layout.Kind.TRADES, List.of("id", "price"), List.of("date"), List.of("price"));

  private static Row row(String heading, String cell, Optional<ZoneId> zone, String... words) {
    var notation =
        new Notation(
            Optional.empty(),
            Optional.empty(),
            zone,
            new Accepted(Set.of(), Set.of(), Set.of(words)));
    return Sheet.read(
            "id,price,%s\nT1,5,\"%s\"".formatted(heading, cell).getBytes(UTF_8), LAYOUT, notation)
        .getFirst();
  }

  private static Row row(String heading, String cell, String... words) {
    return row(heading, cell, Optional.empty(), words);
  }

  private static LocalDate date(String cell, Optional<ZoneId> zone) {
    return row("date", cell, zone).date("date", LocalDate.of(2027, 1, 9));
  }

  @ParameterizedTest
  @CsvSource({
    "2026-05-31T23:00:00.000Z,Europe/London",
    "2026-05-31 16:00:00+00,Asia/Singapore",
    "2026-05-31 11:00 PM UTC,Europe/London",
    "2026-05-31T19:00-04:00,Europe/London",
    "2026-05-31T12:00:00Z,Pacific/Auckland",
    "2026-06-01T13:00:00Z,UTC",
    "2026-06-02T00:00:30Z,America/New_York",
    "2026-06-02T01:30:00Z,America/New_York"
  })
  void anInstantWhoseDayDependsOnTheZoneNeedsThatZone(String cell, ZoneId zone) {
    assertThatThrownBy(() -> date(cell, Optional.empty()))
        .hasMessageContainingAll("line 2", "2026-06-01", "--time-zone");
    assertThat(date(cell, Optional.of(zone))).isEqualTo("2026-06-01");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2026-06-01T00:00:00Z",
        "2026-06-01T00:00:00+01:00",
        "2026-06-01 23:00",
        "2026-06-01 11:00:00 PM",
        "Mon 01 Jun 2026",
        "Monday, June 1, 2026"
      })
  void otherDatesNeedNone(String cell) {
    assertThat(date(cell, Optional.empty())).isEqualTo("2026-06-01");
  }

  @Test
  void aMidnightThatIsAnotherDayInTheStatedZoneIsAnInstantOnlyAmongOthers() {
    Optional<ZoneId> zone = Optional.of(ZoneId.of("America/New_York"));
    assertThatThrownBy(() -> date("2025-12-17T00:00:00Z", zone))
        .hasMessageContainingAll("2025-12-17 as a date", "2025-12-16 as a time");
    assertThat(date("2025-12-17T00:00:00Z\"\nT2,5,\"2025-12-17T23:58:00Z", zone))
        .isEqualTo("2025-12-16");
    assertThat(date("2025-12-17T00:00:00-05:00", zone)).isEqualTo("2025-12-17");
  }

  @ParameterizedTest
  @CsvSource({
    "Trade Type,Block,trade_type=block",
    "Product Type,Commodity Swap,product_type=commodity swap",
    "TradeReportTransType,1,tradereporttranstype=1",
    "Status,Unmatched,status=unmatched",
    "Ccy,USD/day,ccy=usd day"
  })
  void anUnknownWordIsLetInByTheOptionThatItsRefusalGives(
      String heading, String cell, String word) {
    assertThatThrownBy(() -> row(heading, cell).mustMean(NO_TERMS))
        .hasMessageContaining("--accept-word '" + word + "'");
    row(heading, cell, word).mustMean(NO_TERMS);
    row(heading, cell, heading + "=" + cell).mustMean(NO_TERMS);
    assertThatThrownBy(() -> row(heading, "Other", word, heading + "=*").mustMean(NO_TERMS))
        .hasMessageContaining("Other");
  }

  @ParameterizedTest
  @CsvSource({
    "Trade Type,Put Option",
    "Type,Buy Call",
    "Currency,EUR",
    "Strike,21000",
    "Put/Call,C",
    "Status,Terminated",
    "active,f",
    "approved,f"
  })
  void aWordThatIsKnownToSpeakAgainstItsRowCannotBeAccepted(String heading, String cell) {
    assertThatThrownBy(() -> row(heading, cell, heading + "=" + cell).text("id"))
        .hasMessageContaining(cell)
        .hasMessageNotContaining("--accept-word");
  }

  @Test
  void anAcceptedWordStillCancels() {
    assertThat(row("status", "void", "status=void").isCancelled()).isTrue();
    assertThat(row("deleted", "t", "deleted=t").isCancelled()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"deleted,f", "active,t", "Strike,NULL", "Premium,$0.00"})
  void aDatabasesNoAndNothingNeedNoOption(String heading, String cell) {
    row(heading, cell).mustMean(NO_TERMS);
    assertThat(row(heading, cell).isCancelled()).isFalse();
  }
}
