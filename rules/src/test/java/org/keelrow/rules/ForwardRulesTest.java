package org.keelrow.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.YearMonth;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.keelrow.protocol.chain.FixingBook;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.Refused;

class ForwardRulesTest {
  private static final ContractRules RULES = StandardRules.BOOK.named(ForwardRules.NAME);
  private static final int PUBLISHER = 9;
  private static final String INDEX = "made-up";
  private static final long CUT_OFF = 1000;

  /** 21 weekdays. */
  private static final PricingDates DATES = PricingDates.weekdaysOf(YearMonth.of(2027, 1));

  private final FixingBook fixings = new FixingBook();

  @ParameterizedTest
  @EnumSource(Side.class)
  void settlesOnTheAverage(Side buyer) {
    ForwardTerms terms = terms(buyer, 100, 2_000_00, 60_000_00);
    for (int day = 0; day < 20; day++) {
      post(day, 1, 2_100_00 + 10_00 * day, 1);
    }
    assertThat(payout(terms, terms.opening())).containsExactly(79_500_00L, 40_500_00L);
  }

  @Test
  void roundsHalfUpSkipsGapsAndTakesTheLastRevisionBeforeTheCutOff() {
    ForwardTerms terms = terms(Side.FIRST, 50, 5_200_00, 78_000_00);
    assertThat(DATES.all()).hasSize(21);
    for (int day = 1; day < 21; day++) {
      post(day, 1, 5_146_00, 1);
    }
    post(7, 2, 5_144_50, CUT_OFF - 1);
    post(7, 3, 9_999_00, CUT_OFF);
    post(0, 1, 9_999_00, CUT_OFF);
    assertThat(terms.settlementPrice(fixings)).hasValue(5_145_93);
    assertThat(payout(terms, terms.opening())).containsExactly(75_296_50L, 80_703_50L);
  }

  @Test
  void datesThatWerePassedOverAreNotFilledInWithALaterValueThatHasNoUnit() {
    Blob terms = terms(Side.FIRST, 100, 2_000_00, 60_000_00).toBlob();
    Blob state = RULES.start(terms);
    post(0, 1, 2_000_00, 1);
    fixings.add(new Status.Fixing(PUBLISHER, INDEX, DATES.all().getLast() + 1, 1, 1_500_00, 2));
    fixings.reach(3);
    assertThat(RULES.outcome(terms, state, fixings)).isZero();
    assertThat(RULES.isFairGain(terms, state, -47_000_00, fixings, 100_000)).isFalse();
    assertThat(RULES.timelyValue(terms, state, fixings)).isZero();
  }

  @Test
  void lossStopsAtTheCollateral() {
    ForwardTerms terms = terms(Side.FIRST, 5, 72_50L * LotUnit.TONNE.perLot(), 108_750_00);
    post(0, 1, 23_60L * LotUnit.TONNE.perLot(), 1);
    assertThat(payout(terms, terms.opening())).containsExactly(0L, 217_500_00L);
  }

  @ParameterizedTest
  @EnumSource(Side.class)
  void anUnwindFreesItsShareAndTheRestGoesOn(Side buyer) {
    ForwardTerms terms = terms(buyer, 30, 15_000_00, 100_000_00);
    ForwardState rest = terms.opening().after(terms, new ForwardOperation.Unwind(10, 16_250_00));
    Amounts freed = terms.opening().stakes(terms).minus(rest.stakes(terms));
    assertThat(freed).isEqualTo(Amounts.seenBy(buyer, 45_833_33, 20_833_33));
    post(0, 1, 14_000_00, 1);
    assertThat(payout(terms, rest)).containsExactly(46_666_67L, 86_666_67L);
  }

  @Test
  void withNoFixingItSettlesAtTheLastMarkOrElseThePrice() {
    ForwardTerms terms = terms(Side.FIRST, 10, 1000, 5000);
    assertThat(payout(terms, terms.opening())).containsExactly(5000L, 5000L);
    ForwardState marked = terms.opening().after(terms, new ForwardOperation.Mark(1100));
    assertThat(payout(terms, marked)).containsExactly(6000L, 4000L);
    post(0, 1, 900, 1);
    assertThat(payout(terms, marked)).containsExactly(4000L, 6000L);
    assertThat(RULES.value(terms.toBlob(), marked.toBlob())).isEqualTo(1000);
  }

  @Test
  void marksCannotWalkAwayFromTheAgreedPrice() {
    ContractRules rules = StandardRules.FORWARD_2;
    Blob params = terms(Side.FIRST, 10, 1000, 5000).with(Waits.usual(CUT_OFF, 120)).toBlob();
    Blob up = new ForwardOperation.Mark(1100).toBlob();
    Blob marked = rules.apply(params, rules.start(params), Side.FIRST, up);
    assertThat(rules.isAcceptable(params, marked, up, fixings, 100_000)).isTrue();
    Blob further = new ForwardOperation.Mark(1101).toBlob();
    assertThat(rules.isAcceptable(params, marked, further, fixings, 100_000)).isFalse();
  }

  @Test
  void aMarkIsAcceptableWithinTheBandAroundTheLatestValueAndNotBeforeThereIsOne() {
    ForwardTerms terms = terms(Side.FIRST, 10, 1000, 5000);
    assertThat(accepts(terms, new ForwardOperation.Mark(1001))).isFalse();
    post(3, 1, 2000, 1);
    assertThat(accepts(terms, new ForwardOperation.Mark(1800))).isTrue();
    assertThat(accepts(terms, new ForwardOperation.Mark(1799))).isFalse();
    assertThat(accepts(terms, new ForwardOperation.Unwind(1, 2000))).isFalse();
    assertThat(RULES.manner(new ForwardOperation.Collateral(1, 1).toBlob()))
        .isEqualTo(ContractRules.Manner.NEGOTIATED);
  }

  @Test
  void overflowIsRefusedButNoFixingBlocksThePayout() {
    assertThatThrownBy(() -> terms(Side.FIRST, 1_000_000, In.MAX_CENTS, 1))
        .isInstanceOf(Refused.class);
    assertThatThrownBy(() -> terms(Side.FIRST, 1, 1, Long.MAX_VALUE)).isInstanceOf(Refused.class);
    ForwardTerms terms = terms(Side.FIRST, 1_000_000, 1000, 5000);
    assertThatThrownBy(() -> terms.opening().after(terms, new ForwardOperation.Mark(In.MAX_CENTS)))
        .isInstanceOf(Refused.class);
    for (int day = 0; day < 21; day++) {
      post(day, 1, In.MAX_CENTS, 1);
    }
    assertThat(payout(terms, terms.opening())).containsExactly(10_000L, 0L);
  }

  @Test
  void anUnwindMustLeaveALot() {
    ForwardTerms terms = terms(Side.FIRST, 10, 1000, 5000);
    assertThatThrownBy(() -> terms.opening().after(terms, new ForwardOperation.Unwind(10, 1000)))
        .hasMessageContaining("settle early");
  }

  @Property
  void collateralRunsOutExactlyAtTheQuotedPrices(
      @ForAll @LongRange(min = 1, max = 1000) long lots,
      @ForAll @LongRange(min = 1, max = 1_000_000) long collateral) {
    ForwardTerms terms = terms(Side.FIRST, lots, 2_000_000, collateral);
    ForwardState state = terms.opening();
    assertThat(state.gainAt(terms, state.buyerRunsOutAt(terms))).isEqualTo(-collateral);
    assertThat(state.gainAt(terms, state.buyerRunsOutAt(terms) + 1)).isGreaterThan(-collateral);
    assertThat(state.gainAt(terms, state.sellerRunsOutAt(terms))).isEqualTo(collateral);
    assertThat(state.gainAt(terms, state.sellerRunsOutAt(terms) - 1)).isLessThan(collateral);
  }

  @Property
  void theStakesCoverEveryOutcomeAfterAnyOperations(@ForAll long seed, @ForAll Side buyer) {
    SplittableRandom random = new SplittableRandom(seed);
    ForwardTerms terms = terms(buyer, 100, 1000, 1 + random.nextLong(100_000));
    ForwardState state = terms.opening();
    while (state.lots() > 1) {
      ForwardOperation operation =
          random.nextInt(3) == 0
              ? new ForwardOperation.Collateral(random.nextLong(9999), 1 + random.nextLong(9999))
              : new ForwardOperation.Unwind(
                  random.nextLong(1, state.lots()), random.nextLong(3000));
      state = state.after(terms, operation);
      Amounts stakes = RULES.stakes(terms.toBlob(), state.toBlob());
      assertThat(state.gainAt(terms, 0)).isBetween(-stakes.first(), stakes.second());
      assertThat(state.gainAt(terms, In.MAX_CENTS)).isBetween(-stakes.first(), stakes.second());
    }
  }

  @Property(tries = 5000, seed = "1")
  void damagedInputIsOnlyEverRefused(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    ForwardTerms terms = terms(Side.FIRST, 100, 1000, 5000);
    List<Blob> input =
        List.of(
            terms.toBlob(), terms.opening().toBlob(), new ForwardOperation.Unwind(9, 1).toBlob());
    byte[] victim = input.get(random.nextInt(3)).bytes();
    victim[random.nextInt(victim.length)] = (byte) random.nextInt();
    try {
      Blob next = RULES.apply(input.get(0), input.get(1), Side.FIRST, input.get(2));
      assertThat(RULES.stakes(input.get(0), next).total()).isBetween(1L, LeaseTerms.MAX_TOTAL);
    } catch (Refused | Malformed refusal) {
      assertThat(refusal).message().isNotBlank();
    }
  }

  private static ForwardTerms terms(Side buyer, long lots, long price, long collateral) {
    return new ForwardTerms(
        buyer,
        INDEX,
        PUBLISHER,
        DATES,
        CUT_OFF,
        lots,
        LotUnit.DAY,
        price,
        1,
        collateral,
        collateral);
  }

  private void post(int day, long revision, long value, long height) {
    fixings.add(new Status.Fixing(PUBLISHER, INDEX, DATES.all().get(day), revision, value, height));
  }

  private boolean accepts(ForwardTerms terms, ForwardOperation operation) {
    return RULES.isAcceptable(
        terms.toBlob(), RULES.start(terms.toBlob()), operation.toBlob(), fixings, 100_000);
  }

  /** What the backing lease pays the buyer and the seller at maturity. */
  private List<Long> payout(ForwardTerms terms, ForwardState state) {
    long gain = RULES.outcome(terms.toBlob(), state.toBlob(), fixings);
    Amounts paid = RULES.stakes(terms.toBlob(), state.toBlob()).plus(new Amounts(gain, -gain));
    return List.of(paid.of(terms.buyer()), paid.of(terms.buyer().other()));
  }

  @Test
  void onlyWhatKeepsNearThePublishedPriceIsFair() {
    ForwardTerms terms = terms(Side.FIRST, 10, 1000, 5000);
    Blob params = terms.toBlob();
    Blob state = terms.opening().toBlob();
    Predicate<ForwardOperation> fair =
        asked -> RULES.isFair(params, state, asked.toBlob(), fixings, 100_000);
    LongPredicate fairGain = gain -> RULES.isFairGain(params, state, gain, fixings, 100_000);
    assertThat(fair)
        .accepts(new ForwardOperation.Unwind(5, 1100), new ForwardOperation.Collateral(9000, 9000))
        .rejects(new ForwardOperation.Unwind(5, 1101), new ForwardOperation.Collateral(5000, 0));
    assertThat(fairGain).accepts(-1000, 0, 1000).rejects(-1001, 1001);
    // The seller has now lost all that it put up, and more would be lost at once.
    post(3, 1, 2000, 1);
    assertThat(fair).rejects(new ForwardOperation.Collateral(5000, 9000));
    assertThat(fairGain).accepts(5000).rejects(0, 4999);
  }
}
