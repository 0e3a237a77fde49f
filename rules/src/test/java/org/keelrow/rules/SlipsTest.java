package org.keelrow.rules;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.time.YearMonth;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.FixingBook;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.AskEffect;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.Curves;

/** What a publisher may still correct makes no deal look better than it did before. */
class SlipsTest {
  private static final int PUBLISHER = 9;
  private static final long LEASE = 48;
  private static final long CORRECTION = LEASE / 12;
  private static final long CUT_OFF = 10_000;
  private static final long TENTH = 100_000;
  private static final long PRICE = 20_000_00;
  private static final YearMonth JULY = YearMonth.of(2030, 7);
  private static final int JANUARY_7 = (int) LocalDate.of(2030, 1, 7).toEpochDay();

  private FixingBook book = new FixingBook();
  private long revision;

  @Test
  void aSlipInAMonthsFirstCurveSettlesNothingUnseen() {
    value(JANUARY_7, PRICE);
    pass(CORRECTION);
    curve(JANUARY_7, 29_000_00);
    StripTerms terms = bought(100, PRICE, 1);

    assertThat(new Market(terms, book, TENTH).hasGain(terms.opening(), 900_000_00)).isFalse();
    pass(CORRECTION);
    assertThat(new Market(terms, book, TENTH).hasGain(terms.opening(), 900_000_00)).isTrue();
  }

  @Test
  void aSettlementCountsAgainstTheCurveThatCountsAndTheNewest() {
    curve(JANUARY_7, PRICE);
    pass(CORRECTION);
    curve(JANUARY_7 + 1, 22_000_00);

    AskEffect effect = effect(bought(500, PRICE, 1), settlement(950_000_00));
    assertThat(effect.gainOf(Side.SECOND)).isEqualTo(-950_000_00);
    assertThat(effect.gainOf(Side.FIRST)).isEqualTo(-50_000_00);
  }

  @Test
  void aSlipInOneMonthHidesNoMoveInAnother() {
    curve(JANUARY_7, PRICE, PRICE, PRICE);
    pass(CORRECTION);
    curve(JANUARY_7 + 1, PRICE + 1_000_00, PRICE - 1_000_00);

    assertThat(effect(bought(100, PRICE, 3), settlement(0)).gainOf(Side.SECOND))
        .isEqualTo(-100_000_00);
  }

  @Test
  void aTokenOpensNeitherAtASlipNorWhileEveryValueIsAHoliday() {
    value(JANUARY_7, PRICE);
    pass(CORRECTION);
    value(JANUARY_7 + 1, 29_000_00);
    assertThat(opensAgainstTheBuyer(29_000_00)).isTrue();
    assertThat(opensAgainstTheBuyer(PRICE)).isFalse();

    for (int date : List.of(JANUARY_7, JANUARY_7 + 1)) {
      book.add(new Status.Fixing(PUBLISHER, "C5TC", date, ++revision, 0, book.height(), "", true));
    }
    pass(CORRECTION);
    assertThat(opensAgainstTheBuyer(29_000_00)).isTrue();
    curve(JANUARY_7 + 1, PRICE);
    assertThat(opensAgainstTheBuyer(PRICE)).isFalse();
  }

  @Test
  void noSlipLowersWhatADealCountsForOrLetsItPassUnseen() {
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      book = new FixingBook();
      int today = random.nextBoolean() ? JANUARY_7 : Curves.dateOf(JULY) + 2;
      for (int n = random.nextInt(4); n > 0; n--) {
        publish(random, today++, 5);
        pass(CORRECTION);
      }
      StripTerms terms = bought(100, near(random, 5), random.nextBoolean() ? 1 : 3);
      long price = near(random, 30);
      long gain = terms.opening().gainAt(terms, _ -> price);
      Blob unwind = new ForwardOperation.Unwind(40, price).toBlob();
      Step step =
          random.nextBoolean()
              ? settlement(gain)
              : new Step(Side.FIRST, 1, Step.Kind.APPLY, unwind, 0, Hash.ZERO);
      AskEffect before = effect(terms, step);
      boolean wasFair = isFair(terms, step);

      publish(random, today - random.nextInt(2), 30);
      pass(random.nextLong(CORRECTION));
      for (Side end : Side.values()) {
        assertThat(effect(terms, step).gainOf(end))
            .as("seed %d", seed)
            .isLessThanOrEqualTo(before.gainOf(end));
      }
      assertThat(wasFair || !isFair(terms, step)).as("seed %d", seed).isTrue();
    }
  }

  private void publish(Random random, int date, int percent) {
    if (random.nextBoolean()) {
      value(date, near(random, percent));
    } else {
      curve(date, random.longs(1 + random.nextInt(3)).map(_ -> near(random, percent)).toArray());
    }
  }

  private static long near(Random random, int percent) {
    return PRICE + PRICE / 100 * random.nextInt(-percent, percent + 1);
  }

  private boolean isFair(StripTerms terms, Step step) {
    Blob state = terms.opening().toBlob();
    return step.kind() == Step.Kind.SETTLE
        ? rules(terms).isFairGain(terms.toBlob(), state, step.gain(), book, TENTH)
        : rules(terms).isFair(terms.toBlob(), state, step.operation(), book, TENTH);
  }

  private boolean opensAgainstTheBuyer(long price) {
    return new Market(bought(100, price, 1), book, TENTH).isOpenAgainst(Side.FIRST);
  }

  private AskEffect effect(StripTerms terms, Step step) {
    Hash lease = new Hash(1, 0, 0, 0);
    var version = new ContractVersion(Hash.ZERO, 1, 0, lease, false, 0, terms.opening().toBlob());
    return AskEffect.of(rules(terms), terms.toBlob(), version, step, book);
  }

  private static ContractRules rules(StripTerms terms) {
    return StandardRules.BOOK.named(terms.rules());
  }

  private static Step settlement(long gain) {
    return new Step(Side.FIRST, 1, Step.Kind.SETTLE, Blob.EMPTY, gain, Hash.ZERO);
  }

  private static StripTerms bought(long lots, long price, int months) {
    long collateral = lots * months * 10_000_00;
    var july =
        new ForwardTerms(
            Side.FIRST,
            "C5TC",
            PUBLISHER,
            PricingDates.weekdaysOf(JULY),
            CUT_OFF,
            lots,
            LotUnit.DAY,
            price,
            1,
            collateral,
            collateral,
            Waits.usual(CUT_OFF, LEASE));
    return new StripTerms(july, List.of(CUT_OFF + 1, CUT_OFF + 2).subList(0, months - 1));
  }

  private void curve(int date, long... fromJuly) {
    for (int n = 0; n < fromJuly.length; n++) {
      post("C5TC/F", Curves.dateOf(JULY.plusMonths(n)), fromJuly[n], "day/F");
    }
    post(Curves.SEAL, Curves.SEAL_DATE, date, Curves.SEAL_UNIT);
  }

  private void value(int date, long cents) {
    post("C5TC", date, cents, "day");
  }

  private void post(String name, int date, long value, String unit) {
    pass(1);
    book.add(
        new Status.Fixing(PUBLISHER, name, date, ++revision, value, book.height(), unit, false));
  }

  private void pass(long blocks) {
    book.reach(book.height() + blocks);
  }
}
