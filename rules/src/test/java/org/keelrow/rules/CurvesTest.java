package org.keelrow.rules;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.time.YearMonth;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.FixingBook;
import org.keelrow.protocol.chain.FixingsOfDay;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.Curves;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.rules.MonthValue.Basis;

/** What a curve makes a month worth. June 2030 has 20 weekdays, and a correction takes 4 blocks. */
class CurvesTest {
  private static final int PUBLISHER = 9;
  private static final long LEASE = 48;
  private static final long CUT_OFF = 10_000;
  private static final long TENTH = 100_000;
  private static final YearMonth JUNE = YearMonth.of(2030, 6);
  private static final ForwardTerms BOUGHT = month(JUNE, 24_000_00);

  private final FixingBook book = new FixingBook();
  private long revision;

  CurvesTest() {
    value("2030-01-07", 14_000_00);
    pass(4);
  }

  @Test
  void withNoCurveAMonthGoesByItsIndex() {
    assertThat(MonthValue.of(BOUGHT, book).basis()).isEqualTo(Basis.INDEX);
    assertThat(worth()).isEqualTo(14_000_00);
    assertThat(opensUnseen(24_000_00)).isFalse();
    assertThat(opensUnseen(14_000_00)).isTrue();
  }

  @Test
  void manyDealsOfAMonthAreWeighedAlikeAndItsPricesAreReadOnce() {
    curve("2030-01-07", 24_000_00);
    pass(4);
    Fixings unpublished = new FixingBook();
    for (Fixings fixings : List.of(book, unpublished)) {
      KnownMonths known = new KnownMonths(fixings);
      for (YearMonth month : List.of(JUNE, JUNE.plusYears(1))) {
        for (long price : List.of(24_000_00L, 0L, 14_000_00L, 28_000_00L, 90_000_00L)) {
          var terms = new StripTerms(month(month, price), List.of());
          assertThat(Market.forPeople(terms, known).settlementPrices(terms.opening()))
              .isEqualTo(Market.forPeople(terms, fixings).settlementPrices(terms.opening()));
          assertThat(OpenDoubts.of(terms, known)).isEqualTo(OpenDoubts.of(terms, fixings));
        }
      }
    }

    KnownMonths known = new KnownMonths(book);
    assertThat(Market.forPeople(new StripTerms(BOUGHT, List.of()), known).hasOpen()).isTrue();
    curve("2030-01-08", 90_000_00);
    var next = new StripTerms(month(JUNE, 24_100_00), List.of());
    assertThat(Market.forPeople(next, known).hasOpen()).isTrue();
    assertThat(Market.forPeople(next, book).hasOpen()).isFalse();
  }

  @Test
  void aMonthsPricingDatesAreItsWeekdays() {
    for (YearMonth month = JUNE; month.getYear() < 2060; month = month.plusMonths(1)) {
      assertThat(PricingDates.weekdaysOf(month).all())
          .isEqualTo(
              month
                  .atDay(1)
                  .datesUntil(month.plusMonths(1).atDay(1))
                  .filter(day -> day.getDayOfWeek().getValue() <= 5)
                  .map(day -> (int) day.toEpochDay())
                  .toList());
    }
  }

  @Test
  void aTradeAtTheCurveGainsNothingAndRaisesNoDoubt() {
    curve("2030-01-07", 24_000_00);
    pass(4);
    Blob terms = BOUGHT.toBlob();
    Blob state = BOUGHT.opening().toBlob();

    assertThat(StandardRules.FORWARD_2.publishedValue(terms, state, book)).isZero();
    assertThat(StandardRules.FORWARD_2.timelyValue(terms, state, book)).isZero();
    assertThat(new PublishedPrice(BOUGHT).price(book)).hasValue(24_000_00);
    assertThat(opensUnseen(24_000_00)).isTrue();
    assertThat(opensUnseen(14_000_00)).isFalse();
    assertThat(market(14_000_00).isOpenAgainst(Side.SECOND)).isTrue();
    assertThat(market(24_000_00).isOpenAgainst(Side.FIRST)).isFalse();
    assertThat(market(24_000_00).hasMark(25_000_00, null)).isTrue();
    assertThat(market(24_000_00).hasMark(14_000_00, null)).isFalse();
  }

  @Test
  void trustTakesAnIndexWithNoValueOnlyWhereTheCurvePricesEachMonth() {
    FixingBook bare = new FixingBook();
    YearMonth april = YearMonth.of(2030, 4);
    var strip = new StripTerms(month(april, 24_000_00), List.of(CUT_OFF + 1, CUT_OFF + 2));
    for (int n = 0; n < 3; n++) {
      assertThat(
              StandardRules.BOOK.named(StripRules.NAME).mayOpenUnseen(strip.toBlob(), bare, LEASE))
          .isFalse();
      int first = Curves.dateOf(april.plusMonths(n));
      bare.add(new Status.Fixing(PUBLISHER, "C5TC/F", first, n, 24_000_00, n, "day/F", false));
      bare.add(new Status.Fixing(PUBLISHER, "CURVE", 0, n, day("2030-01-07"), n, "/F", false));
    }
    assertThat(StandardRules.BOOK.named(StripRules.NAME).mayOpenUnseen(strip.toBlob(), bare, LEASE))
        .isTrue();
  }

  @Test
  void pricesCountForNothingUntilTheyAreSealed() {
    price(JUNE, 24_000_00);
    assertThat(worth()).isEqualTo(14_000_00);
    seal("2030-01-07");
    price(JUNE, 26_000_00);
    assertThat(worth()).isEqualTo(24_000_00);
  }

  @Test
  void aSlipInACurveOpensNothingUnseenAndNeverCountsIfItIsCorrected() {
    curve("2030-01-07", 24_000_00);
    pass(4);
    curve("2030-01-08", 42_000_00);
    assertThat(opensUnseen(42_000_00)).isFalse();

    curve("2030-01-08", 24_200_00);
    pass(3);
    assertThat(new Pricing(BOUGHT, book).expected()).isEqualTo(24_000_00);
    pass(1);
    assertThat(new Pricing(BOUGHT, book).expected()).isEqualTo(24_200_00);
  }

  @Test
  void aMonthThatHasBegunIsWorthExactlyItsPriceUntilLaterValuesCome() {
    value("2030-06-03", 20_000_01);
    post("C5TC", day("2030-06-04"), 0, "");
    value("2030-06-05", 21_000_00);
    curve("2030-06-05", 24_000_07);
    assertThat(worth()).isEqualTo(24_000_07);

    // The other 17 days had to average $24,411.84. This one is $1,900 above that, of 19 in all.
    value("2030-06-06", 26_311_84);
    assertThat(worth()).isEqualTo(24_100_07);
  }

  @Test
  void aMonthThatIsAllPostedIsWorthItsAverageAndThenMatures() {
    curve("2030-05-31", 24_000_00);
    BOUGHT.dates().all().forEach(date -> post("C5TC", date, 20_000_00, "day"));
    assertThat(worth()).isEqualTo(20_000_00);
    assertThat(MonthValue.of(BOUGHT, book).basis()).isEqualTo(Basis.INDEX);
    book.reach(CUT_OFF);
    assertThat(MonthValue.of(BOUGHT, book).basis()).isEqualTo(Basis.FINAL);
  }

  @Test
  void aPriceThatIsLeftOutStandsUntilTheIndexHasBeenPostedTwentyTimes() {
    curve("2030-01-07", 24_000_00);
    seal("2030-01-08");
    for (int later = 1; later <= 20; later++) {
      assertThat(MonthValue.of(BOUGHT, book).curveDate()).hasValue(day("2030-01-07"));
      post("C5TC", day("2030-01-07") + later, 15_000_00, "day");
    }
    assertThat(worth()).isEqualTo(15_000_00);
  }

  @Test
  void nothingSettlesOnACurve() {
    price(JUNE, 30_000_00);
    seal("2030-01-07");
    book.reach(2 * CUT_OFF);

    assertThat(book.series(PUBLISHER)).containsExactly(new Fixings.Series("C5TC", "day"));
    assertThat(StandardRules.FORWARD_2.outcome(BOUGHT.toBlob(), BOUGHT.opening().toBlob(), book))
        .isZero();
  }

  @Test
  void anEarlierDayHasItsOwnCurveThoughThatCameLate() {
    curve("2030-01-07", 24_000_00);
    long endOfTheEighth = book.height();
    curve("2030-01-08", 25_000_00);
    curve("2030-01-09", 26_000_00);

    Fixings eighth = new FixingsOfDay(book, day("2030-01-08"), endOfTheEighth);
    assertThat(MonthValue.of(BOUGHT, eighth).price()).isEqualTo(OptionalLong.of(25_000_00));
  }

  @Test
  void eachMonthOfAStripIsMarkedNearItsOwnPrice() {
    YearMonth april = YearMonth.of(2030, 4);
    price(april, 18_000_00);
    price(april.plusMonths(1), 24_000_00);
    curve("2030-01-07", 30_000_00);
    pass(4);
    var strip = new StripTerms(month(april, 24_000_00), List.of(CUT_OFF + 1, CUT_OFF + 2));
    Market market = new Market(strip, book, TENTH);

    assertThat(market.hasOpen()).isTrue();
    assertThat(market.hasMark(24_000_00, null)).isTrue();
    assertThat(market.hasMark(30_000_00, JUNE)).isTrue();
    assertThat(market.hasMark(24_000_00, JUNE)).isFalse();
  }

  private long worth() {
    return MonthValue.of(BOUGHT, book).price().orElseThrow();
  }

  private boolean opensUnseen(long price) {
    return StandardRules.FORWARD_2.mayOpenUnseen(month(JUNE, price).toBlob(), book, LEASE)
        && market(price).hasOpen();
  }

  private Market market(long price) {
    return new Market(new StripTerms(month(JUNE, price), List.of()), book, TENTH);
  }

  private void curve(String date, long june) {
    price(JUNE, june);
    seal(date);
  }

  private void price(YearMonth month, long cents) {
    post("c5tc/F", Curves.dateOf(month), cents, "day/F");
  }

  private void seal(String date) {
    post(Curves.SEAL, Curves.SEAL_DATE, day(date), Curves.SEAL_UNIT);
  }

  private void value(String date, long cents) {
    post("C5TC", day(date), cents, "day");
  }

  /** In a block of its own. With no unit it is a holiday. */
  private void post(String name, int date, long value, String unit) {
    pass(1);
    book.add(
        new Status.Fixing(
            PUBLISHER, name, date, ++revision, value, book.height(), unit, unit.isEmpty()));
  }

  private void pass(int blocks) {
    book.reach(book.height() + blocks);
  }

  private static int day(String date) {
    return (int) LocalDate.parse(date).toEpochDay();
  }

  private static ForwardTerms month(YearMonth month, long price) {
    return new ForwardTerms(
        Side.FIRST,
        "C5TC",
        PUBLISHER,
        PricingDates.weekdaysOf(month),
        CUT_OFF,
        30,
        LotUnit.DAY,
        price,
        1,
        900_000_00,
        900_000_00,
        Waits.usual(CUT_OFF, LEASE));
  }
}
