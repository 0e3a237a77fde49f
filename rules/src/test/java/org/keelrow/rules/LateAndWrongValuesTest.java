package org.keelrow.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.YearMonth;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.FixingBook;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.Refused;

/** The buyer is the first end, of 100 lots at $2,000 with $60,000 from each end. */
class LateAndWrongValuesTest {
  private static final ForwardRules OLD = StandardRules.FORWARD;
  private static final ForwardRules RULES = StandardRules.FORWARD_2;
  private static final int PUBLISHER = 9;
  private static final long LEASE = 120;
  private static final long CUT_OFF = 100;
  private static final long CORRECTION = 10;
  private static final long LONG_STOP = 460;
  private static final long BAND = 100_000;
  private static final ForwardTerms OLD_TERMS = terms("C7", LotUnit.DAY);
  private static final ForwardTerms TERMS = OLD_TERMS.with(new Waits(CORRECTION, LONG_STOP));
  private static final ForwardTerms JANUARY =
      TERMS.on(PricingDates.weekdaysOf(YearMonth.of(1970, 1)), CUT_OFF, TERMS.waits());

  /** At a price of 0, to which an index at $2,000 rounds. */
  private static final ForwardTerms COARSE =
      new ForwardTerms(
          Side.FIRST,
          "C7",
          PUBLISHER,
          JANUARY.dates(),
          CUT_OFF,
          100,
          LotUnit.DAY,
          0,
          4_000_01,
          60_000_00,
          60_000_00,
          TERMS.waits());

  private FixingBook fixings = new FixingBook();
  private long revision;

  @Test
  void promptValuesSettleItAtTheCutOff() {
    postAll(2_100_00, CUT_OFF - CORRECTION);
    assertSettles(CUT_OFF, 10_000_00);
  }

  @Test
  void withNoValueItPaysTheStakesBackWhateverTheMark() {
    assertSettles(LONG_STOP, 0);
    assertThat(RULES.awaited(TERMS.toBlob(), fixings))
        .isEqualTo("C7 has no value by the day for 1970-01-02, 1970-01-03, 1970-01-04");
  }

  @Test
  void oneValueDoesNotSettleTheMonthWhileTheOthersMayCome() {
    post(1, 2_600_00, 5);
    assertSettles(LONG_STOP, 60_000_00);
    post(2, 2_000_00, 200);
    post(3, 1_700_00, 300);
    assertSettles(300 + CORRECTION, 10_000_00);
  }

  @Test
  void aSlipInTheLastBlockCanBeCorrectedAndSoCanItsCorrection() {
    postAll(2_000_00, 5);
    post(3, 200_00, CUT_OFF - 1);
    assertSettles(CUT_OFF - 1 + CORRECTION, -60_000_00);
    post(3, 20_000_00, CUT_OFF + CORRECTION - 2);
    post(3, 2_030_00, CUT_OFF + CORRECTION);
    assertSettles(CUT_OFF + 2 * CORRECTION, 1_000_00);
  }

  @Test
  void atTheLongStopOnlyWhatHasStoodCounts() {
    post(1, 2_100_00, 5);
    post(2, 200_00, LONG_STOP - CORRECTION - 1);
    post(2, 2_500_00, LONG_STOP - 2);
    post(1, 210_00, LONG_STOP - 1);
    post(3, 2_300_00, LONG_STOP - CORRECTION);
    assertSettles(LONG_STOP, 20_000_00);
    assertThat(TERMS.settlement(fixings).missing()).containsExactly(2);
  }

  @Test
  void aHolidayIsNotWaitedForAndCanTakeBackAValue() {
    postAll(2_100_00, 5);
    post(2, 9_000_00, 6);
    holiday(2, 50);
    assertSettles(CUT_OFF, 10_000_00);
    assertThat(TERMS.settlement(fixings).values()).containsOnlyKeys(1, 3);
  }

  @Test
  void aNameMatchesWhateverItsCaseOrSpacing() {
    post("c7", "day", 1, 2_100_00, 5);
    post(" C 7", "day", 2, 2_100_00, 5);
    post("C\u00a07\t", "day", 3, 2_100_00, 5);
    post("C77", "day", 3, 9_000_00, 6);
    assertSettles(CUT_OFF, 10_000_00);
  }

  @Test
  void aValueCountsOnlyInItsUnit() {
    for (int date = 1; date <= 3; date++) {
      post("C7", "tonne", date, 24_550_00, 5);
      post("C7", "", date, 24_550_00, 6);
    }
    assertSettles(LONG_STOP, 0);
  }

  @Test
  void aHalfDaySettlesOnHalfTheDaysAverage() {
    var dates = TERMS.dates();
    var halves =
        new ForwardTerms(
            Side.FIRST,
            "C7",
            PUBLISHER,
            dates,
            CUT_OFF,
            15,
            LotUnit.HALF_DAY,
            1_000_00,
            1,
            9_000_00,
            9_000_00,
            TERMS.waits());
    postAll(2_100_00, 5);
    assertThat(RULES.doubt(halves.toBlob(), fixings)).isEmpty();
    assertThat(halves.newestFixing(fixings)).hasValue(1_050_00);
    assertThat(RULES.outcome(halves.toBlob(), halves.opening().toBlob(), fixings))
        .isEqualTo(750_00);
    assertThatThrownBy(() -> terms("C7", LotUnit.HALF_DAY)).isInstanceOf(Refused.class);
  }

  @Test
  void termsThatThePublisherDoesNotPostAreDoubtedAndNeverOpenUnseen() {
    assertThat(doubt("C5", LotUnit.DAY)).as("nothing to go by").isEmpty();
    post("C7", "tonne", 1, 24_550_00, 5);
    assertThat(doubt("c 7", LotUnit.TONNE)).isEmpty();
    assertThat(doubt("C5", LotUnit.TONNE)).isEqualTo("the publisher does not post C5; it posts C7");
    assertThat(doubt("C7", LotUnit.DAY))
        .isEqualTo("the publisher posts C7 by the tonne, not by the day");
    assertThat(opensUnseen(JANUARY)).isFalse();
  }

  @Test
  void onlyTheUsualWaitsOpenUnseen() {
    post(1, 2_000_00, 5);
    assertThat(opensUnseen(JANUARY)).isTrue();
    assertThat(OLD.mayOpenUnseen(JANUARY.with(null).toBlob(), fixings, LEASE)).isFalse();
    for (Waits odd : List.of(new Waits(2, LONG_STOP), new Waits(10, 110), new Waits(10, 99_999))) {
      assertThat(opensUnseen(JANUARY.with(odd))).isFalse();
    }
  }

  @Test
  void termsByWhichTheAskerPicksTheSettlementPriceNeverOpenUnseen() {
    post(1, 2_000_00, 5);
    assertThat(opensUnseen(JANUARY)).isTrue();
    assertThat(opensUnseen(COARSE)).as("a coarse step").isFalse();
    assertThat(opensUnseen(TERMS)).as("chosen dates").isFalse();
    post(JANUARY.dates().all().getLast(), 2_000_00, 6);
    assertThat(opensUnseen(JANUARY)).as("a month that is over").isFalse();
  }

  @Test
  void aCoarseStepDoesNotMoveTheBandAwayFromTheIndex() {
    post(1, 2_000_00, 5);
    fixings.reach(5 + CORRECTION);
    Blob params = COARSE.toBlob();
    Blob atNothing = new ForwardOperation.Unwind(1, 0).toBlob();
    assertThat(RULES.isFairGain(params, RULES.start(params), 0, fixings, BAND)).isFalse();
    assertThat(RULES.isFair(params, RULES.start(params), atNothing, fixings, BAND)).isFalse();
  }

  @Test
  void trustMovesNoMoneyAtAValueThatMayStillBeCorrected() {
    post(-1, 2_000_00, 5);
    post(0, 1_500_00, 50);
    fixings.reach(50 + CORRECTION - 1);
    assertThat(isFairGain(-50_000_00)).isFalse();
    assertThat(isFairGain(0)).as("nor at the one before it").isFalse();
    fixings.reach(50 + CORRECTION);
    assertThat(isFairGain(-50_000_00)).isTrue();
  }

  @Test
  void theOldRulesTakeNoMarkUnaskedWhileItCouldBeThePayout() {
    assertThat(takesAMark(RULES, TERMS)).isTrue();
    assertThat(takesAMark(OLD, OLD_TERMS)).isFalse();
    post(0, 2_000_00, 5);
    post("c7", "day", 1, 2_000_00, 5);
    post(2, 2_000_00, CUT_OFF);
    holiday(3, 5);
    assertThat(takesAMark(OLD, OLD_TERMS)).as("none of these counts for it").isFalse();
    post(1, 2_000_00, 6);
    assertThat(takesAMark(OLD, OLD_TERMS)).isTrue();
  }

  @Test
  void theOldRulesKnowNoUnitsHolidaysOrWaits() {
    post("C7", "tonne", 1, 2_100_00, CUT_OFF - 1);
    holiday(1, CUT_OFF - 1);
    assertThat(OLD.maturity(OLD_TERMS.toBlob(), fixings, CUT_OFF)).isEqualTo(CUT_OFF);
    assertThat(OLD.outcome(OLD_TERMS.toBlob(), marked(), fixings)).isEqualTo(10_000_00);
  }

  @Test
  void eachVersionRefusesTheOthersTerms() {
    assertThatThrownBy(() -> OLD.maturity(TERMS.toBlob())).isInstanceOf(Malformed.class);
    assertThatThrownBy(() -> RULES.start(OLD_TERMS.toBlob())).isInstanceOf(Malformed.class);
    assertThatThrownBy(() -> TERMS.with(new Waits(CORRECTION, CUT_OFF + CORRECTION - 1)))
        .isInstanceOf(Refused.class);
  }

  /** The ledger decides with the blocks before a height, and a party with any number after it. */
  @Property(tries = 300)
  void allWhoSeeItMatureAgreeAndNobodyWakesTooLate(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    fixings = new FixingBook();
    Blob params = TERMS.with(new Waits(CORRECTION, 150)).toBlob();
    long promised = 0;
    List<Long> first = List.of();
    for (long height = 60; height < 200; height++) {
      long maturity = RULES.maturity(params, fixings, height);
      if (height >= maturity) {
        List<Long> now = List.of(maturity, RULES.outcome(params, marked(), fixings));
        first = first.isEmpty() ? List.of(height, now.getLast()) : first;
        assertThat(now).isEqualTo(first);
        assertThat(maturity).isGreaterThanOrEqualTo(promised);
      } else {
        assertThat(first).isEmpty();
        promised = Math.max(promised, maturity);
      }
      int date = 1 + random.nextInt(3);
      switch (random.nextInt(40)) {
        case 0 -> holiday(date, height);
        case 1 -> post("C7", "tonne", date, 1, height);
        case 2, 3, 4 -> post(date, random.nextLong(1_500_00, 2_500_00), height);
        default -> {}
      }
    }
    assertThat(first.getFirst()).isBetween(CUT_OFF, 150L);
  }

  private void assertSettles(long maturity, long gain) {
    assertThat(RULES.maturity(TERMS.toBlob(), fixings, maturity - 1)).isEqualTo(maturity);
    assertThat(RULES.maturity(TERMS.toBlob(), fixings, LONG_STOP + 1)).isEqualTo(maturity);
    assertThat(RULES.outcome(TERMS.toBlob(), marked(), fixings)).isEqualTo(gain);
  }

  private boolean isFairGain(long gain) {
    return RULES.isFairGain(TERMS.toBlob(), TERMS.opening().toBlob(), gain, fixings, BAND);
  }

  private boolean takesAMark(ForwardRules rules, ForwardTerms terms) {
    Blob mark = new ForwardOperation.Mark(2_200_00).toBlob();
    Blob state = terms.opening().toBlob();
    return rules.isAcceptable(terms.toBlob(), state, mark, fixings, BAND)
        || rules.isFair(terms.toBlob(), state, mark, fixings, BAND);
  }

  private String doubt(String index, LotUnit unit) {
    return RULES.doubt(terms(index, unit).with(Waits.usual(CUT_OFF, LEASE)).toBlob(), fixings);
  }

  @Test
  void itIsWorthTheAverageOfWhatHasFixedAndNotTheLatestValue() {
    post(1, 2_600_00, 1);
    post(2, 2_000_00, 2);
    fixings.reach(50);
    assertWorth(TERMS, 20_000_00);
    holiday(3, 51);
    post(4, 1_500_00, 52);
    fixings.reach(90);
    assertWorth(TERMS, 30_000_00);
    // The old rules know no holiday, so only the later value shows that date 3 will get none.
    Blob old = OLD_TERMS.toBlob();
    assertThat(OLD.publishedValue(old, OLD.start(old), fixings)).isEqualTo(3_333_00);
    assertThat(OLD.timelyValue(old, OLD.start(old), fixings)).isEqualTo(30_000_00);
    for (long gain : List.of(0L, 3_333_00L)) {
      assertThat(OLD.isFairGain(old, OLD.start(old), gain, fixings, 10_000)).isFalse();
    }
  }

  @Test
  void aCoarseRoundingStepShowsInWhatItIsWorth() {
    var coarse =
        new ForwardTerms(
            Side.SECOND,
            "C7",
            PUBLISHER,
            TERMS.dates(),
            CUT_OFF,
            100,
            LotUnit.DAY,
            2_000_00,
            10_000_00,
            60_000_00,
            60_000_00,
            TERMS.waits());
    Blob state = RULES.start(coarse.toBlob());
    assertThat(RULES.publishedValue(coarse.toBlob(), state, fixings)).isEqualTo(60_000_00);
    for (long gain : List.of(0L, 60_000_00L)) {
      assertThat(RULES.isFairGain(coarse.toBlob(), state, gain, fixings, 10_000)).isFalse();
    }
  }

  /** That is what a person is shown, and trust does not settle it for nothing. */
  private void assertWorth(ForwardTerms terms, long gain) {
    ForwardRules rules = terms.waits() == null ? OLD : RULES;
    Blob state = rules.start(terms.toBlob());
    assertThat(rules.publishedValue(terms.toBlob(), state, fixings)).isEqualTo(gain);
    assertThat(rules.isFairGain(terms.toBlob(), state, gain, fixings, 10_000)).isTrue();
    assertThat(rules.isFairGain(terms.toBlob(), state, 0, fixings, 10_000)).isFalse();
  }

  private static Blob marked() {
    return TERMS.opening().after(TERMS, new ForwardOperation.Mark(1_800_00)).toBlob();
  }

  private static ForwardTerms terms(String index, LotUnit unit) {
    PricingDates dates = PricingDates.of(List.of(1, 2, 3));
    return new ForwardTerms(
        Side.FIRST, index, PUBLISHER, dates, CUT_OFF, 100, unit, 2_000_00, 1, 60_000_00, 60_000_00);
  }

  private boolean opensUnseen(ForwardTerms terms) {
    return RULES.mayOpenUnseen(terms.toBlob(), fixings, LEASE);
  }

  private void postAll(long value, long height) {
    TERMS.dates().all().forEach(date -> post(date, value, height));
  }

  private void post(int date, long value, long height) {
    post("C7", "day", date, value, height);
  }

  private void post(String index, String unit, int date, long value, long height) {
    fixings.add(new Status.Fixing(PUBLISHER, index, date, ++revision, value, height, unit, false));
  }

  private void holiday(int date, long height) {
    fixings.add(new Status.Fixing(PUBLISHER, "C7", date, ++revision, 0, height, "", true));
  }
}
