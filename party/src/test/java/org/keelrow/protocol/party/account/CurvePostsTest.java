package org.keelrow.protocol.party.account;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.LocalDate;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.FixingBook;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command.PostCurve;
import org.keelrow.protocol.command.Command.PostCurve.Price;
import org.keelrow.protocol.rules.Curves;
import org.keelrow.protocol.rules.Refused;

/**
 * What counts is what the publisher meant. A block takes ten minutes, and June 2030 has 20
 * weekdays.
 */
class CurvePostsTest {
  private static final int PUBLISHER = 9;
  private static final int CORRECTION = 24;
  private static final int DAY = 144;
  private static final Params PARAMS = new Params(600_000, 100, 12, 288, 100, 10, 100);
  private static final YearMonth JUNE = YearMonth.of(2030, 6);
  private static final YearMonth JULY = JUNE.plusMonths(1);
  private static final int MAY_30 = (int) LocalDate.of(2030, 5, 30).toEpochDay();
  private static final int JUNE_3 = MAY_30 + 4;

  private FixingBook book;

  CurvePostsTest() {
    book = new FixingBook();
    begin();
  }

  private void begin() {
    curve(
        MAY_30,
        cape(JUNE, 20_000),
        cape(JULY, 20_000),
        panamax(JUNE, 16_000),
        panamax(JULY, 16_000));
    pass(DAY);
  }

  @Test
  void aFileUnderTheWrongNameIsNotCorrectedUntilThatIndexIsPutBack() {
    curve(MAY_30 + 1, cape(JULY, 16_100));
    assertThatThrownBy(() -> curve(MAY_30 + 1, panamax(JULY, 16_150)))
        .hasMessageContainingAll("C5TC for 2030-07", "$16,100.00", "back to $20,000.00", "confirm");

    curve(MAY_30 + 1, panamax(JULY, 16_150), cape(JULY, 20_000));
    pass(CORRECTION);
    assertThat(counted(cape(JULY, 0))).isEqualTo(20_000_00);
  }

  @Test
  void aCorrectionThatOnlyDropsARowIsNotTakenForARepeat() {
    curve(MAY_30 + 1, cape(JUNE, 20_100), cape(JULY, 25_000), cape(JULY.plusMonths(1), 26_000));
    assertThatThrownBy(() -> curve(MAY_30 + 1, cape(JUNE, 20_100)))
        .hasMessageContainingAll("2030-07", "2030-08");

    post(MAY_30 + 1, true, List.of(cape(JUNE, 20_200)));
    pass(CORRECTION);
    assertThat(counted(cape(JULY, 0))).isEqualTo(25_000_00);
  }

  @Test
  void aDaysIndexesMayComeInSeparateFilesAndACurveThatCountsIsPastCorrecting() {
    curve(MAY_30 + 1, cape(JUNE, 21_000), cape(JULY, 21_000));
    curve(MAY_30 + 1, panamax(JUNE, 16_500), panamax(JULY, 16_500));
    curve(MAY_30 + 1, panamax(JUNE, 16_600), panamax(JULY, 16_500));
    pass(CORRECTION);
    curve(MAY_30 + 1, cape(JUNE, 21_100));
    pass(CORRECTION);
    assertThat(counted(cape(JULY, 0))).isEqualTo(21_000_00);
    assertThat(counted(panamax(JUNE, 0))).isEqualTo(16_600_00);
  }

  @Test
  void aSlipWhoseCorrectionIsTakenChangesNoPriceThatCounts() {
    List<Price> all = List.of(cape(JUNE, 0), cape(JULY, 0), panamax(JUNE, 0), panamax(JULY, 0));
    int taken = 0;
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      book = new FixingBook();
      begin();
      List<Price> right = new ArrayList<>();
      List<Long> meant = new ArrayList<>();
      for (Price month : all) {
        boolean isListed = random.nextBoolean() || (right.isEmpty() && meant.size() == 3);
        meant.add(counted(month) + (isListed ? random.nextInt(-500_00, 500_00) : 0));
        if (isListed) {
          right.add(new Price(month.index(), "day", month.month(), meant.getLast()));
        }
      }
      // One row has the wrong price, or is put under another month or index.
      List<Price> wrong = new ArrayList<>(right);
      Price row = wrong.remove(random.nextInt(wrong.size()));
      Price place = all.get(random.nextInt(all.size()));
      wrong.removeIf(it -> it.index().equals(place.index()) && it.month().equals(place.month()));
      boolean isInPlace = place.index().equals(row.index());
      wrong.add(
          new Price(
              place.index(),
              "day",
              isInPlace ? place.month() : row.month(),
              row.value() + (isInPlace ? 3_000_00 : 0)));
      post(MAY_30 + 1, true, wrong);
      try {
        post(MAY_30 + 1, false, right);
      } catch (Refused _) {
        continue;
      }
      taken++;
      pass(CORRECTION);
      assertThat(all.stream().map(this::counted)).as("seed %d", seed).isEqualTo(meant);
    }
    assertThat(taken).isGreaterThan(100);
  }

  @Test
  void aMonthThatHasBegunFollowsTheValuesThatCountThoughCurvesLeaveItOut() {
    value(JUNE_3, 21_000);
    curve(JUNE_3, cape(JULY, 20_000));
    pass(DAY);
    assertThat(counted(cape(JUNE, 0))).isEqualTo(20_000_00);

    value(JUNE_3 + 1, 39_000);
    curve(JUNE_3 + 1, cape(JULY, 20_000));
    value(JUNE_3 + 1, 23_000);
    pass(DAY);
    assertThat(counted(cape(JUNE, 0))).isEqualTo(21_000_00);

    curve(JUNE_3 + 2, cape(JULY, 20_000));
    curve(JUNE_3 + 2, cape(JULY, 20_100));
    pass(DAY);
    assertThat(counted(cape(JUNE, 0))).isEqualTo((21_000_00 + 19 * 23_000_00) / 20);
    assertThat(counted(panamax(JUNE, 0))).isEqualTo(16_000_00);
  }

  @Test
  void aValueThatHasBeenCorrectedIsNotSealedThoughItStillCounts() {
    value(JUNE_3, 21_000);
    value(JUNE_3 + 1, 25_000);
    pass(DAY);
    value(JUNE_3 + 1, 21_000);
    curve(JUNE_3 + 2, cape(JULY, 20_000));
    pass(CORRECTION);
    assertThat(counted(cape(JUNE, 0))).isEqualTo(21_000_00);
  }

  @Test
  void aCurveThatIsPostedAgainAfterSuchACorrectionNamesThePriceThatHasTheSlip() {
    value(JUNE_3, 25_000);
    pass(DAY);
    curve(JUNE_3 + 1, cape(JULY, 20_000));
    value(JUNE_3, 20_000);
    assertThatThrownBy(() -> curve(JUNE_3 + 1, cape(JULY, 20_000)))
        .hasMessageContainingAll("C5TC for 2030-06", "$25,000.00", "back to $20,000.00");
  }

  @Test
  void aPriceThatTheNodeAddedIsNoDoubtThoughANewerValueHasComeToCount() {
    value(JUNE_3, 21_000);
    pass(DAY);
    value(JUNE_3 + 1, 22_000);
    pass(CORRECTION / 2);
    curve(JUNE_3 + 1, cape(JULY, 20_000));
    pass(CORRECTION / 2);
    curve(JUNE_3 + 1, cape(JULY, 20_100));
    pass(CORRECTION);
    assertThat(counted(cape(JULY, 0))).isEqualTo(20_100_00);
  }

  @Test
  void thePriceToPutBackIsFirstTheOneThatTheSlipReplaced() {
    curve(MAY_30 + 1, cape(JULY, 25_000));
    curve(MAY_30 + 1, cape(JULY, 16_100));
    assertThatThrownBy(() -> curve(MAY_30 + 1, panamax(JULY, 16_100)))
        .hasMessageContaining("back to $25,000.00, or to the earlier $20,000.00");
  }

  @Test
  void aPriceThatThePublisherGaveStandsThroughItsDayAndAnotherIndexsCurves() {
    value(JUNE_3, 21_000);
    curve(JUNE_3, cape(JUNE, 24_000));
    pass(CORRECTION);
    curve(JUNE_3, cape(JULY, 24_000));
    curve(JUNE_3 + 1, panamax(JULY, 16_000));
    pass(CORRECTION);
    assertThat(counted(cape(JUNE, 0))).isEqualTo(24_000_00);
  }

  @Test
  void earlierCurvesSayWhichIndexesAndUnitsThereAre() {
    assertThatThrownBy(() -> curve(MAY_30 + 1, new Price("C5TC", "tonne", JULY, 20_000_00)))
        .hasMessageContaining("by the day, not by the tonne");
    assertThatThrownBy(() -> curve(MAY_30 + 1, new Price("C5CT", "day", JULY, 20_000_00)))
        .hasMessageContaining("no index called");
    assertThat(new FixingPosts(book, PUBLISHER).unitOf("c5tc")).isEqualTo("day");
  }

  private long counted(Price month) {
    Curves curves = new Curves(book, PUBLISHER);
    Curves.Seal seal = requireNonNull(curves.counted(CORRECTION));
    return requireNonNull(curves.price(seal, month.index(), "day", month.month())).value();
  }

  private static Price cape(YearMonth month, long dollars) {
    return new Price("C5TC", "day", month, 100 * dollars);
  }

  private static Price panamax(YearMonth month, long dollars) {
    return new Price("P5TC", "day", month, 100 * dollars);
  }

  private void curve(int date, Price... prices) {
    post(date, false, List.of(prices));
  }

  private void post(int date, boolean confirmed, List<Price> prices) {
    var post = new PostCurve(date, prices, confirmed, date);
    List<Item> items = new CurvePosts(book, PUBLISHER, post).items(PARAMS);
    pass(1);
    for (Item item : items) {
      var it = (Item.PostFixing) item;
      if (it.revision() > book.revision(PUBLISHER, it.index(), it.date())) {
        add(it.index(), it.date(), it.value(), it.unit());
      }
    }
  }

  private void value(int date, long dollars) {
    pass(1);
    add("C5TC", date, 100 * dollars, "day");
  }

  private void add(String index, int date, long value, String unit) {
    long revision = book.revision(PUBLISHER, index, date) + 1;
    book.add(
        new Status.Fixing(PUBLISHER, index, date, revision, value, book.height(), unit, false));
  }

  private void pass(int blocks) {
    book.reach(book.height() + blocks);
  }
}
