package org.keelrow.rules;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.protocol.chain.BlockTimes;
import org.keelrow.protocol.chain.DatedFixings;
import org.keelrow.protocol.chain.FixingBook;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.Fixings;

/** December 2025, of 100 lots at $2,000 with $30,000 from each end. A block lasts an hour. */
class MarketAndTimingTest {
  private static final int HOUR_MS = 3_600_000;
  private static final int PUBLISHER = 9;
  private static final long LEASE = 48;
  private static final StripTerms USUAL = terms("2026-01-04");

  private final FixingBook book = new FixingBook();
  private final BlockTimes times = new BlockTimes();
  private final Fixings fixings = new DatedFixings(book, times, HOUR_MS);

  MarketAndTimingTest() {
    times.add(new Status.Time(0, 0));
  }

  @Test
  void aMonthThatEndsInHolidaysIsOverOnceEachIsPosted() {
    today("2025-12-25");
    post("2025-12-24", 2_000_00);
    for (int day : List.of(25, 26, 31, 30, 29)) {
      assertThat(opensUnseen(USUAL)).as("before the %dth is a holiday", day).isTrue();
      post("2025-12-" + day, 0);
    }
    assertThat(opensUnseen(USUAL)).isFalse();
    assertThat(new Timing(USUAL, fixings).doubt()).contains("already known");
  }

  @ParameterizedTest
  @CsvSource({
    "2025-10-01, 2025-09-30, 2026-01-04, ''",
    "2025-10-01, 2025-09-30, 2025-11-18, before its last",
    "2025-10-01, 2025-09-30, 2025-12-15, before its last",
    "2025-10-01, 2025-09-30, 2026-02-03, over a week after",
    "2025-12-10, 2025-12-09, 2026-02-03, over a week after",
    "2025-10-01, 2020-01-06, 2025-12-15, before its last",
    "2025-10-01, 2020-01-06, 2026-02-03, over a week after",
    "2025-10-01, 2020-01-06, 2025-10-02, ''",
    "2026-06-01, 2020-01-06, 2026-06-02, ''"
  })
  void aCutOffMustFitItsMonthUnlessItIsARehearsal(
      String today, String latestValue, String cutOff, String doubt) {
    today(today);
    post(latestValue, 2_000_00);
    assertThat(new Timing(terms(cutOff), fixings).doubt()).contains(doubt);
    assertThat(opensUnseen(terms(cutOff))).isEqualTo(doubt.isEmpty());
  }

  @ParameterizedTest
  @CsvSource({
    "200, false",
    "1599, false",
    "1701, true",
    "2299, true",
    "2401, false",
    "20100, false"
  })
  void everyKindOfDealIsWeighedAlikeWhateverTheMark(long dollars, boolean near) {
    post("2025-09-30", 2_000_00);
    today("2025-10-01");
    Market market = Market.forPeople(USUAL, fixings);
    long price = dollars * 100;
    var mark = new StripOperation(new ForwardOperation.Mark(price), null);
    var unwind = new StripOperation(new ForwardOperation.Unwind(10, price), null);
    for (StripState now : List.of(USUAL.opening(), USUAL.opening().after(USUAL, mark))) {
      assertThat(market.has(now, mark)).isEqualTo(near);
      assertThat(market.has(now, unwind)).isEqualTo(near);
      assertThat(market.hasGain(now, now.gainAt(USUAL, _ -> price))).isEqualTo(near);
    }
  }

  @Test
  void aWholeCollateralIsNearTheMarketOnceTheIndexTakesIt() {
    post("2025-09-30", 2_600_00);
    today("2025-10-01");
    Market market = Market.forPeople(USUAL, fixings);
    assertThat(market.hasGain(USUAL.opening(), 30_000_00)).isTrue();
    assertThat(market.hasOpen()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"2026-01-01, 2026-01-04", "2027-01-09, 2027-01-10"})
  void aMonthIsKnownOnceItHasEndedThoughItsLastDatesHaveNoValue(String today, String cutOff) {
    today(today);
    post("2025-12-24", 2_000_00);

    assertThat(opensUnseen(terms(cutOff))).isFalse();
    assertThat(new Timing(terms(cutOff), fixings).doubt()).contains("already known");
  }

  @Test
  void trustOpensNothingUntilAValueIsPosted() {
    today("2025-10-01");
    for (long price : List.of(0L, 1L, 2_000_00L)) {
      assertThat(opensUnseen(terms("2026-01-04", price))).isFalse();
    }

    post("2025-09-30", 2_000_00);
    assertThat(opensUnseen(USUAL)).isTrue();
  }

  @Test
  void aFarPriceIsDoubtedThoughItsLoserHasNoCollateral() {
    today("2025-10-01");
    post("2025-09-30", 2_000_00);

    assertThat(opensUnseen(terms("2026-01-04", 2_100_00, 0))).isTrue();
    assertThat(opensUnseen(terms("2026-01-04", 20_000_00, 0))).isFalse();
  }

  private boolean opensUnseen(StripTerms terms) {
    return StandardRules.FORWARD_2.mayOpenUnseen(terms.toBlob(), fixings, LEASE);
  }

  private void today(String date) {
    book.reach(heightOf(date));
  }

  /** A value of 0 stands for a holiday. */
  private void post(String date, long value) {
    int day = (int) LocalDate.parse(date).toEpochDay();
    String unit = value == 0 ? "" : "day";
    book.add(new Status.Fixing(PUBLISHER, "C7", day, 1, value, book.height(), unit, value == 0));
  }

  private static long heightOf(String date) {
    return Duration.ofDays(LocalDate.parse(date).toEpochDay()).toHours();
  }

  private static StripTerms terms(String maturity) {
    return terms(maturity, 2_000_00);
  }

  private static StripTerms terms(String maturity, long price) {
    return terms(maturity, price, 30_000_00);
  }

  private static StripTerms terms(String maturity, long price, long buyerCollateral) {
    long cutOff = heightOf(maturity);
    PricingDates dates = PricingDates.weekdaysOf(YearMonth.of(2025, 12));
    var month =
        new ForwardTerms(
            Side.FIRST,
            "C7",
            PUBLISHER,
            dates,
            cutOff,
            100,
            LotUnit.DAY,
            price,
            1,
            buyerCollateral,
            30_000_00);
    return new StripTerms(month.with(Waits.usual(cutOff, LEASE)), List.of());
  }
}
