package org.keelrow.node.api.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Clock;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.PostCurve;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Command.PostCurve.Price;

class CurveMappingTest {
  @Test
  void aQuarterGivesTheSamePricesOnceItsFirstMonthIsOver() {
    Map<String, Long> file = Map.of("2030-10", 20_000L, "2030-Q4", 24_000L);
    assertThat(prices("2030-10-31", file)).containsExactly(20_000L, 26_000L, 26_000L);
    assertThat(prices("2030-11-01", file)).containsExactly(26_000L, 26_000L);
  }

  @Test
  void aYearCountsThePeriodsThatAreLongOver() {
    Map<String, Long> file = Map.of("2030-Q1", 15_000L, "2030-Q2", 17_000L, "Cal-2030", 20_000L);
    assertThat(prices("2030-07-01", file)).hasSize(6).containsOnly(24_000L);
    assertThatThrownBy(() -> prices("2030-07-01", Map.of("2030-Q1", 15_000L, "2030-Q3", 1L)))
        .hasMessageContaining("is over");
  }

  @Test
  void aPeriodIsRefusedIfItsPriceHangsOnAPastMonthThatHasNone() {
    assertThatThrownBy(() -> prices("2030-11-01", Map.of("2030-11", 22_000L, "2030-Q4", 24_000L)))
        .hasMessageContaining("takes in 2030-10");
    assertThat(prices("2030-12-02", Map.of("2030-12", 22_000L, "2030-Q4", 24_000L)))
        .containsExactly(22_000L);
  }

  @Test
  void todayIsUtcsWhereverItIsTomorrow() {
    var clock = Clock.fixed(Instant.parse("2030-10-31T23:00:00Z"), ZoneId.of("Pacific/Auckland"));
    assertThat(CurveMapping.read(post("2030-11-01", Map.of("2030-12", 1L)), clock).today())
        .isEqualTo(LocalDate.of(2030, 10, 31).toEpochDay());
  }

  private static List<Long> prices(String date, Map<String, Long> file) {
    Command.PostCurve read = CurveMapping.read(post(date, file), Clock.systemUTC());
    return read.prices().stream().map(Price::value).toList();
  }

  private static PostCurve post(String date, Map<String, Long> file) {
    PostCurve.Builder post = PostCurve.newBuilder().setDate(date);
    file.forEach(
        (period, price) ->
            post.addPricesBuilder().setIndex("C5TC").setMonth(period).setPrice(price));
    return post.build();
  }
}
