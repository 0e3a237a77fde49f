package org.keelrow.rules;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.YearMonth;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.FixingBook;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Side;

/** The buyer is the first end. Month n has its cut-off at the height 100 n. */
class StripRulesTest {
  private static final StripRules RULES = StandardRules.STRIP;
  private static final YearMonth JANUARY = YearMonth.of(2030, 1);
  private static final int PUBLISHER = 9;
  private static final long BAND = 100_000;

  private final Blob quarter = terms(JANUARY, 3, 10, 2_000_00, 30_000_00);
  private FixingBook fixings = new FixingBook();
  private long revision;

  @Test
  void eachMonthSettlesOnItsOwnAverageWithinItsOwnShare() {
    post(0, 2_100_00);
    post(1, 9_000_00);
    post(2, 1_950_00);
    assertThat(RULES.maturity(quarter, fixings, 300)).isEqualTo(300);
    assertThat(RULES.outcome(quarter, RULES.start(quarter), fixings))
        .isEqualTo(1_000_00 + 10_000_00 - 500_00);
  }

  @Test
  void aMaturedMonthIsFreedWhileAnEarlierOneWaitsForValues() {
    Blob patient = terms(JANUARY, 3, 10, 2_000_00, 30_000_00, 290);
    post(1, 2_100_00);
    assertThat(requireNonNull(RULES.due(patient, RULES.start(patient), fixings, 200)).operation())
        .isEqualTo(unwind(10, 2_100_00, JANUARY.plusMonths(1)));
  }

  @Test
  void aMonthWithNoValueHoldsUpNoLaterOneAndPaysNothing() {
    post(1, 2_100_00);
    post(2, 2_100_00);
    Blob state = RULES.start(quarter);
    assertThat(requireNonNull(RULES.due(quarter, state, fixings, 149)).operation().size()).isZero();
    assertThat(requireNonNull(RULES.due(quarter, state, fixings, 150)).operation())
        .isEqualTo(unwind(10, 2_000_00, JANUARY));
    assertThat(RULES.maturity(quarter, fixings, 300)).isEqualTo(300);
    assertThat(RULES.outcome(quarter, state, fixings)).isEqualTo(2_000_00);
  }

  @Test
  void aMonthThatMaturedWithDatesMissingNoLongerFollowsTheIndex() {
    int first = PricingDates.weekdaysOf(JANUARY).first();
    fixings.add(new Status.Fixing(PUBLISHER, "C5", first, 0, 2_000_00, 1, "day", false));
    post(1, 1_200_00);
    fixings.reach(150);
    Blob state = RULES.start(quarter);
    assertThat(RULES.publishedValue(quarter, state, fixings)).isEqualTo(-16_000_00);
    assertThat(RULES.isFairGain(quarter, state, -18_400_00, fixings, BAND)).isTrue();
    assertThat(RULES.isFairGain(quarter, state, -18_400_01, fixings, BAND)).isFalse();
  }

  @Test
  void aMonthThatThePublisherPassedOverIsNotSettledAtItsLaterValues() {
    post(5, 1_600_00);
    fixings.reach(50);
    Blob state = RULES.start(quarter);
    assertThat(RULES.timelyValue(quarter, state, fixings)).isZero();
    assertThat(RULES.isFairGain(quarter, state, -12_000_00, fixings, BAND)).isFalse();
    assertThat(RULES.isFair(quarter, state, unwind(1, 1_600_00, JANUARY), fixings, BAND)).isFalse();
  }

  @Test
  void anUpdateActsOnOneMonthOrOnEachThatHasLots() {
    Blob state = apply(quarter, RULES.start(quarter), unwind(10, 2_100_00, JANUARY.plusMonths(1)));
    state = apply(quarter, state, unwind(4, 1_900_00, null));
    state = apply(quarter, state, mark(2_050_00, JANUARY));
    assertThat(StripState.of(state).months())
        .containsExactly(
            new StripState.Month(6, -400_00, 2_050_00),
            new StripState.Month(0, 1_000_00, 0),
            new StripState.Month(6, -400_00, 2_000_00));
    assertThat(RULES.value(quarter, state)).isEqualTo(500_00);
    assertThat(RULES.stakes(quarter, state)).isEqualTo(new Amounts(11_800_00, 12_200_00));
    Blob left = state;
    assertThatThrownBy(() -> apply(quarter, left, unwind(7, 1, JANUARY)))
        .hasMessageContaining("fewer lots");
    assertThatThrownBy(() -> apply(quarter, left, unwind(6, 1, null)))
        .hasMessageContaining("must leave a lot");
    assertThatThrownBy(() -> apply(quarter, left, mark(1, JANUARY.plusMonths(1))))
        .hasMessageContaining("no lots in 2030-02");
  }

  @Test
  void trustTakesAnUnwindOnlyNearThePriceOfEveryMonthInIt() {
    post(0, 1_000_00);
    post(1, 2_000_00);
    Blob state = RULES.start(quarter);
    assertThat(RULES.isFair(quarter, state, unwind(1, 2_000_00, null), fixings, BAND)).isFalse();
    Blob march = unwind(1, 2_000_00, JANUARY.plusMonths(2));
    assertThat(RULES.isFair(quarter, state, march, fixings, BAND)).isTrue();
  }

  @Test
  void closingEndedMonthsChangesNoPayoutAndAYearsStateFits() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 100; i++) {
      fixings = new FixingBook();
      long price = random.nextLong(1, 250_000_000);
      Blob year =
          terms(JANUARY, 12, random.nextLong(2, 128), price, random.nextLong(1, 5_000_000_000L));
      Blob state = RULES.start(year);
      for (int month = 0; month < 12; month++) {
        post(month, random.nextLong(2 * price));
        state =
            apply(year, state, unwind(1, random.nextLong(2 * price), JANUARY.plusMonths(month)));
      }
      assertThat(year.size()).isLessThan(ContractTerms.MAX_PARAMS);
      long outcome = RULES.outcome(year, state, fixings);
      for (int month = 1; month < 12; month++) {
        assertThat(state.size()).isLessThanOrEqualTo(ContractVersion.MAX_STATE);
        Amounts before = RULES.stakes(year, state);
        state =
            apply(
                year,
                state,
                requireNonNull(RULES.due(year, state, fixings, 100L * month)).operation());
        assertThat(RULES.outcome(year, state, fixings)).isEqualTo(outcome);
        assertThat(before.covers(RULES.stakes(year, state))).isTrue();
      }
      assertThat(RULES.due(year, state, fixings, 1200)).isNull();
    }
  }

  @Test
  void onlyACalendarQuarterOrYearIsAStripAndNoForwardIsOne() {
    assertThatThrownBy(() -> terms(JANUARY.plusMonths(1), 3, 1, 1, 1))
        .hasMessageContaining("calendar quarter or year");
    assertThatThrownBy(() -> RULES.start(terms(JANUARY, 1, 1, 1, 1)))
        .hasMessageContaining("single forward");
  }

  private static Blob terms(YearMonth start, int months, long lots, long price, long collateral) {
    return terms(start, months, lots, price, collateral, 150);
  }

  private static Blob terms(
      YearMonth start, int months, long lots, long price, long collateral, long longStop) {
    var dates = PricingDates.weekdaysOf(start);
    var first =
        new ForwardTerms(
            Side.FIRST,
            "C5",
            PUBLISHER,
            dates,
            100,
            lots,
            LotUnit.DAY,
            price,
            1,
            collateral,
            collateral,
            new Waits(5, longStop));
    return new StripTerms(first, LongStream.rangeClosed(2, months).mapToObj(n -> 100 * n).toList())
        .toBlob();
  }

  private static Blob apply(Blob terms, Blob state, Blob operation) {
    return RULES.apply(terms, state, Side.FIRST, operation);
  }

  private static Blob unwind(long lots, long price, @Nullable YearMonth month) {
    return new StripOperation(new ForwardOperation.Unwind(lots, price), month).toBlob();
  }

  private static Blob mark(long price, YearMonth month) {
    return new StripOperation(new ForwardOperation.Mark(price), month).toBlob();
  }

  private void post(int month, long value) {
    for (int date : PricingDates.weekdaysOf(JANUARY.plusMonths(month)).all()) {
      fixings.add(new Status.Fixing(PUBLISHER, "C5", date, ++revision, value, 1, "day", false));
    }
  }
}
