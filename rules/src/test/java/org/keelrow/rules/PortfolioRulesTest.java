package org.keelrow.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.lang.reflect.Proxy;
import java.time.YearMonth;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.keelrow.protocol.chain.FixingBook;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.Curves;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.protocol.rules.LeasePayment;
import org.keelrow.protocol.rules.Margin;
import org.keelrow.protocol.rules.MarginRules;
import org.keelrow.protocol.rules.MarginRules.Footing;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.protocol.rules.RuleBook;
import org.opentest4j.AssertionFailedError;

class PortfolioRulesTest {
  private static final int PUBLISHER = 9;
  private static final long DAY = 24;
  private static final long PRICE = 20_000_00;
  private static final long LEAST = 1_000_00;
  private static final YearMonth JUNE = YearMonth.of(2030, 6);
  private static final PortfolioRules RULES = StandardRules.PORTFOLIO;
  private static final PortfolioTerms TERMS =
      new PortfolioTerms(
          PUBLISHER,
          List.of(
              new PortfolioTerms.Index("C5TC", LotUnit.DAY, 200_000),
              new PortfolioTerms.Index("P5TC", LotUnit.DAY, 200_000)),
          JUNE,
          3,
          1000,
          DAY,
          1_500_000,
          LEAST,
          10,
          1);
  private static final Blob PARAMS = TERMS.toBlob();

  private final FixingBook book = new FixingBook();
  private Blob state = RULES.start(PARAMS);
  private long revision;
  private long leases;

  PortfolioRulesTest() {
    book.reach(10);
    post("C5TC/F", Curves.dateOf(JUNE.plusMonths(1)), PRICE, "day/F");
    curve(10, PRICE);
    book.reach(14);
  }

  @Test
  void aTradeRaisesTheStakesOnlyIfAnEndWouldBeShort() {
    assertThat(carryOut(trade(0, 10, PRICE)).stakes()).isEqualTo(both(60_000_00));
    assertThat(carryOut(trade(0, 5, PRICE)).stakes()).isNull();
    assertThat(carryOut(trade(0, 1, PRICE)).stakes()).isEqualTo(both(96_000_00));
  }

  @Test
  void aSpreadNeedsTheMarginOfItsLargerSide() {
    carryOut(trade(0, 10, PRICE));
    carryOut(trade(1, -12, PRICE));
    assertThat(margin().required()).isEqualTo(48_000_00);
  }

  @Test
  void aFlatBookPaysItsGainAndKeepsTheLeastStake() {
    carryOut(trade(0, 10, PRICE));
    carryOut(trade(0, -10, PRICE + 10_00));
    assertThat(due(Footing.ON_HUBS)).containsExactly(PortfolioOrder.MARGIN_STEP);

    assertThat(carryOut(PortfolioOrder.MARGIN_STEP).payment())
        .extracting(LeasePayment::gain)
        .isEqualTo(100_00L);
    assertThat(RULES.stakes(PARAMS, state)).isEqualTo(both(LEAST));
    assertThat(RULES.atRisk(PARAMS, state, Side.SECOND)).isEqualTo(LEAST + 100_00);
    assertThat(due(Footing.ON_HUBS)).isEmpty();
  }

  @Test
  void anUnmetCallClosesOutAtTheFirstCurveThatIsSealedAfterItsSixteenHours() {
    carryOut(trade(0, 10, PRICE));
    curve(30, PRICE * 85 / 100);
    book.reach(33);
    assertThat(margin().call()).isNull();
    book.reach(34);
    assertThat(margin().call()).isEqualTo(new Margin.Call(34, new Amounts(4_000_00, 0), 50, 0));

    curve(49, PRICE);
    book.reach(53);
    assertThat(margin().isClosing()).isFalse();
    assertThat(due(Footing.ON_HUBS))
        .containsExactly(PortfolioOrder.REFRESH, PortfolioOrder.MARGIN_STEP);
    curve(54, PRICE / 100);
    assertThatThrownBy(() -> carryOut(PortfolioOrder.WAIVER)).hasMessageContaining("closing");
    curve(57, PRICE * 90 / 100);
    book.reach(60);
    assertThat(margin().maturity()).isEqualTo(61);
    curve(61, PRICE * 2);
    book.reach(99);
    assertThat(margin().closedOut()).isTrue();
    assertThat(margin().maturity()).isEqualTo(61);
    assertThat(RULES.outcome(PARAMS, state, book)).isEqualTo(-20_000_00);
  }

  @Test
  void theSecondVersionClosesOutOnlyAtACurveThatHasItsIndex() {
    carryOut(trade(0, 10, PRICE));
    curve(30, PRICE * 85 / 100);
    book.reach(54);
    post("P5TC/F", Curves.dateOf(JUNE), PRICE, "day/F");
    post(Curves.SEAL, Curves.SEAL_DATE, 1, Curves.SEAL_UNIT);
    book.reach(99);
    assertThat(margin().maturity()).isEqualTo(58);
    assertThat(underTheSecond().isClosing()).isTrue();
    assertThat(underTheSecond().maturity()).isGreaterThan(99);

    curve(100, PRICE * 80 / 100);
    curve(104, PRICE);
    book.reach(200);
    assertThat(margin().value()).isEqualTo(-30_000_00);
    assertThat(underTheSecond().value()).isEqualTo(-40_000_00);
    assertThat(underTheSecond().maturity()).isEqualTo(104);
  }

  @ParameterizedTest
  @CsvSource({"0", "2"})
  void aLotInAMonthThatItsIndexsCurvesHaveDroppedHoldsUpNoCloseOut(int dropped) {
    post("P5TC/F", Curves.dateOf(JUNE.plusMonths(dropped)), PRICE, "day/F");
    curve(14, PRICE);
    book.reach(18);
    carryOut(trade(0, 10, PRICE));
    carryOut(
        PortfolioOrder.trading(new PortfolioTrade("", new Lots.Slot(1, dropped), 1, 1, PRICE)));
    for (long height = 30; height < 400; height += DAY) {
      curve(height, PRICE * 85 / 100);
      post("P5TC/F", Curves.dateOf(JUNE.plusMonths(1)), PRICE, "day/F");
    }
    assertThat(underTheSecond().closedOut()).isTrue();
    assertThat(underTheSecond().maturity()).isEqualTo(30 + DAY + 4);
  }

  @Test
  void itWaitsEightDaysForThatCurve() {
    carryOut(trade(0, 10, PRICE));
    curve(30, PRICE * 85 / 100);
    for (long height = 54; height < 400; height += DAY) {
      book.reach(height);
      post(Curves.SEAL, Curves.SEAL_DATE, 1, Curves.SEAL_UNIT);
    }
    assertThat(underTheSecond().closedOut()).isTrue();
    assertThat(underTheSecond().maturity()).isEqualTo(54 + 8 * DAY + 4);
  }

  @Test
  void theSecondVersionCallsAnOldStateOnlyAtACurve() {
    carryOut(trade(0, 10, PRICE));
    long late = 10 + 31 * DAY;
    book.reach(late);
    assertThat(underTheSecond().call()).isNull();
    assertThat(underTheSecond().maturity()).isGreaterThan(late);

    curve(late, PRICE);
    book.reach(late + 4);
    assertThat(margin().closedOut()).isTrue();
    assertThat(underTheSecond().call())
        .isEqualTo(new Margin.Call(late + 4, Amounts.NONE, late + 20, 0));
  }

  @Test
  @ExpectedToFail(
      value = "chaser-9: a signed portfolio.1 is closed out by the first curve after a silence",
      withExceptions = AssertionFailedError.class)
  void andSoDoesTheFirstVersion() {
    carryOut(trade(0, 10, PRICE));
    curve(10 + 31 * DAY, PRICE);
    book.reach(14 + 31 * DAY);
    assertFalse(margin().closedOut());
  }

  @Test
  @ExpectedToFail(
      value = "chaser-20: a signed portfolio.1 is closed out by another index's curve",
      withExceptions = AssertionFailedError.class)
  void theFirstVersionClosesOutOnlyAtACurveThatHasItsIndex() {
    carryOut(trade(0, 10, PRICE));
    curve(30, PRICE * 85 / 100);
    book.reach(54);
    post("P5TC/F", Curves.dateOf(JUNE), PRICE, "day/F");
    post(Curves.SEAL, Curves.SEAL_DATE, 1, Curves.SEAL_UNIT);
    book.reach(99);
    assertFalse(margin().closedOut());
  }

  @Test
  void eachVersionTakesOnlyItsOwnTermsAndTheSecondNeedsTheSixthEdition() {
    Blob second = TERMS.under(2).toBlob();
    assertThatThrownBy(() -> RULES.start(second)).hasMessageContaining("another version");
    assertThatThrownBy(() -> StandardRules.PORTFOLIO_2.start(PARAMS))
        .hasMessageContaining("another version");

    RuleBook rules = StandardRules.BOOK;
    assertThat(PortfolioRules.versionIn(rules.latest())).isEqualTo(2);
    assertThat(PortfolioRules.versionIn(rules.latest().numbered(5))).isEqualTo(1);
    assertThatThrownBy(() -> rules.inForce(PortfolioRules.NAME_2, rules.latest().numbered(5)))
        .isInstanceOf(Refused.class);
  }

  @ParameterizedTest
  @EnumSource(names = {"ON_HUBS", "HANDED_OFF"})
  void whileNoStepIsDueNoCallIsNearerThanTheTermsSay(Footing footing) {
    carryOut(trade(0, 10, PRICE));
    long nearest = Long.MAX_VALUE;
    for (int perMille = 920; perMille <= 1080; perMille += 2) {
      curve(book.height() + 1, PRICE * perMille / 1000);
      book.reach(book.height() + TERMS.correction());
      // The same book, as if it had been agreed at this curve.
      carryOut(PortfolioOrder.WAIVER);
      if (due(footing).isEmpty()) {
        nearest = Math.min(nearest, callMovePpm());
      }
    }
    assertThat(PortfolioRules.leastCallMovePpm(TERMS)).isEqualTo(41_666);
    assertThat(nearest).isBetween(41_000L, 43_000L);
  }

  @ParameterizedTest
  @CsvSource({"10, 0, 83", "-10, 0, 83", "10, -10, 45", "10, -5, 58"})
  void theMoveThatIsShownBringsNoCallAndOneThatIsALittleLargerDoes(
      int june, int july, int perMille) {
    carryOut(trade(0, june, PRICE));
    if (july != 0) {
      carryOut(trade(1, july, PRICE));
    }
    assertThat(callMovePpm()).isEqualTo(perMille * 1000);

    for (int move = perMille; move <= perMille + 1; move++) {
      assertThat(margin().call()).isNull();
      for (int way : List.of(-1, 1)) {
        book.reach(book.height() + 1);
        post(
            "C5TC/F",
            Curves.dateOf(JUNE.plusMonths(1)),
            PRICE * (1000 - way * move) / 1000,
            "day/F");
        curve(book.height(), PRICE * (1000 + way * move) / 1000);
        book.reach(book.height() + TERMS.correction());
      }
    }
    assertThat(margin().call()).isNotNull();
  }

  @Test
  void aWaiverLastsUntilTheNextCurve() {
    carryOut(trade(0, 10, PRICE));
    curve(30, PRICE * 85 / 100);
    book.reach(34);
    assertThat(carryOut(PortfolioOrder.WAIVER).stakes()).isNull();
    assertThat(margin().call()).isNull();
    assertThat(due(Footing.WAIVED)).isEmpty();
    curve(54, PRICE * 85 / 100);
    book.reach(58);
    assertThat(margin().call()).extracting(Margin.Call::at).isEqualTo(58L);
    assertThat(due(Footing.HANDED_OFF)).containsExactly(PortfolioOrder.MARGIN_STEP);
  }

  @Test
  void aDealIsWeighedAtTheNewestCurveBeforeThatCounts() {
    carryOut(trade(0, 10, PRICE));
    var doubts = new PortfolioDoubts(TERMS, book);
    assertThat(doubts.ofSettlement(PortfolioState.of(state), 0)).isEmpty();

    curve(30, PRICE * 95 / 100);
    assertThat(margin().value()).isZero();
    assertThat(RULES.publishedValue(PARAMS, state, book)).isEqualTo(-10_000_00);
    assertThat(doubts.ofSettlement(PortfolioState.of(state), -10_000_00)).isEmpty();
    assertThat(doubts.ofSettlement(PortfolioState.of(state), 0))
        .contains("leaves out the newest curve", "the second end gains $10,000.00");

    assertThat(doubts.ofSettlement(PortfolioState.of(state), -1)).contains("leaves out");
    assertThat(doubts.ofSettlement(PortfolioState.of(state), -9_000_00)).contains("leaves out");

    curve(31, PRICE * 75 / 100);
    assertThat(doubts.ofSettlement(PortfolioState.of(state), -50_000_00))
        .contains("may still be corrected");
    assertThat(doubts.ofOrder(trade(0, 1, PRICE * 75 / 100))).contains("may still be corrected");
    assertThat(doubts.ofSettlement(PortfolioState.of(state), 1))
        .contains("far from the market", "the second end gains $50,000.00");

    book.reach(35);
    assertThat(doubts.ofSettlement(PortfolioState.of(state), -50_000_00)).isEmpty();
    assertThat(doubts.ofOrder(trade(0, 1, PRICE * 75 / 100))).isEmpty();
    assertThat(doubts.ofSettlement(PortfolioState.of(state), -49_000_00))
        .contains("not the portfolio's value", "the second end gains $50,000.00");
  }

  @Test
  void oneContractsPricesAreReadOnceInABlock() {
    carryOut(trade(0, 10, PRICE));
    MarginRules own = RULES.forOneContract();
    AtomicInteger reads = new AtomicInteger();
    Fixings counted =
        (Fixings)
            Proxy.newProxyInstance(
                Fixings.class.getClassLoader(),
                new Class<?>[] {Fixings.class},
                (_, method, arguments) -> {
                  reads.addAndGet(method.getName().equals("height") ? 0 : 1);
                  return method.invoke(book, arguments);
                });
    assertThat(own.publishedValue(PARAMS, state, counted)).isZero();
    reads.set(0);
    assertThat(own.publishedValue(PARAMS, state, counted)).isZero();
    assertThat(reads).hasValue(0);

    curve(30, PRICE * 95 / 100);
    assertThat(own.publishedValue(PARAMS, state, counted)).isEqualTo(-10_000_00);
  }

  @Test
  void aStateThatIsThirtyDaysOldIsCalled() {
    carryOut(trade(0, 10, PRICE));
    book.reach(10 + 30 * DAY);
    assertThat(margin().call()).extracting(Margin.Call::shortfalls).isEqualTo(Amounts.NONE);
    assertThatThrownBy(() -> carryOut(trade(0, 1, PRICE))).hasMessageContaining("30 days");
    assertThatThrownBy(() -> RULES.requireOpenable(PARAMS, book, book.height()))
        .hasMessageContaining("30 days");
  }

  @Test
  void withNoCurvesItEndsWithItsLastMonthThatHasLots() {
    carryOut(trade(0, 10, PRICE));
    book.reach(900);
    post("C5TC", Curves.dateOf(JUNE) + 2, PRICE + 7, "day");
    book.reach(5000);
    assertThat(margin().maturity()).isEqualTo(1000 + 6 * DAY);
    assertThat(RULES.outcome(PARAMS, state, book)).isEqualTo(70);
  }

  @Test
  void aMaturedMonthTradesOnlyAtItsFinalPriceAndIsFreed() {
    curve(1100, PRICE);
    book.reach(1104);
    state = new PortfolioState(Lots.NONE, 0, both(LEAST), 1100, 0, null).toBlob();
    carryOut(trade(0, 10, PRICE));
    curve(1120, PRICE + 5);
    book.reach(1000 + 6 * DAY);
    assertThatThrownBy(() -> carryOut(trade(0, -10, PRICE))).hasMessageContaining("final price");
    assertThat(margin().required()).isZero();
    assertThat(due(Footing.HANDED_OFF)).containsExactly(trade(0, -10, PRICE + 5));
  }

  @Test
  void aMonthWithNoPriceCannotBeTraded() {
    assertThatThrownBy(() -> carryOut(trade(2, 1, PRICE))).hasMessageContaining("C5TC 2030-08");
    assertThatThrownBy(() -> carryOut(trade(3, 1, PRICE))).hasMessageContaining("no such");
  }

  @Test
  void aPaymentIsAtMostTheStakeAndALeaseMakesOne() {
    Hash lease = new Hash(1, 0, 0, 0);
    assertThatThrownBy(() -> paying(lease, LEAST + 1)).hasMessageContaining("at most");
    state = paying(lease, LEAST);
    assertThatThrownBy(() -> paying(lease, 1)).hasMessageContaining("once");
  }

  @Test
  void threeIndexesOfFifteenMonthsFitBesideTheLargestSums() {
    Lots lots = Lots.NONE;
    for (int index = 0; index < 3; index++) {
      lots = lots.plus(new PortfolioTrade("", new Lots.Slot(index, 20), 15, 8191, 1));
    }

    long half = LeaseTerms.MAX_TOTAL / 2;
    var longest =
        new PortfolioState(
            lots,
            -In.MAX_CENTS,
            both(half),
            PortfolioTerms.LAST_HEIGHT,
            In.MAX_CENTS,
            new LeasePayment(Hash.ZERO, LeaseTerms.MAX_TOTAL));
    assertThat(longest.toBlob().size() - lots.encode().length + Lots.MOST_BYTES)
        .isEqualTo(ContractVersion.MAX_STATE);
    assertThat(PortfolioState.of(longest.toBlob())).isEqualTo(longest);
    assertThatThrownBy(
            () -> longest.lots().plus(new PortfolioTrade("", new Lots.Slot(3, 0), 9, 1, 1)))
        .hasMessageContaining("no room");
  }

  @Test
  void anAbsurdCurveOverflowsNothing() {
    carryOut(new PortfolioOrder(PortfolioOrder.Kind.WAIVING, trade(0, 1_000_000, 1).trade()));
    curve(30, Long.MAX_VALUE);
    curve(60, Long.MAX_VALUE);
    book.reach(64);
    assertThat(margin().closedOut()).isTrue();
    assertThat(RULES.outcome(PARAMS, state, book)).isEqualTo(LEAST);
  }

  @Test
  void theFourthEditionDoesNotEnforceItEvenIfItNamesIt() {
    RuleBook rules = new RuleBook(List.of(), List.of(RULES));
    assertThat(rules.inForce(PortfolioRules.NAME, rules.latest())).isSameAs(RULES);
    assertThatThrownBy(() -> rules.inForce(PortfolioRules.NAME, rules.latest().numbered(4)))
        .isInstanceOf(Refused.class);
  }

  private Blob paying(Hash lease, long gain) {
    var operation =
        new PortfolioOperation(PortfolioOrder.MARGIN_STEP, 10, null, new LeasePayment(lease, gain));
    return RULES.apply(PARAMS, state, Side.FIRST, operation.toBlob());
  }

  private PortfolioOperation carryOut(PortfolioOrder order) {
    Blob operation =
        RULES.draft(
            PARAMS, state, order.toBlob(), new Hash(++leases, 0, 0, 0), book, book.height());
    state = RULES.apply(PARAMS, state, Side.FIRST, operation);
    return PortfolioOperation.of(operation);
  }

  private List<PortfolioOrder> due(Footing footing) {
    return RULES.dueOrders(PARAMS, state, book, book.height(), footing).stream()
        .map(PortfolioOrder::of)
        .toList();
  }

  @Test
  void stakesThatCoverAnyMoveShowTheWholePriceAndNotTheWorstCaseOfTheTerms() {
    carryOut(trade(0, 1, PRICE));
    PortfolioState held = PortfolioState.of(state);
    PortfolioState rich =
        new PortfolioState(
            held.lots(),
            held.cash(),
            new Amounts(1L << 36, 1L << 36),
            held.since(),
            held.paid(),
            null);

    assertThat(new PortfolioPrices(TERMS, book).callMovePpm(rich, margin().curve(), book.height()))
        .hasValue(PortfolioTerms.MILLION);
  }

  private long callMovePpm() {
    return new PortfolioPrices(TERMS, book)
        .callMovePpm(PortfolioState.of(state), margin().curve(), book.height())
        .orElseThrow();
  }

  private Margin margin() {
    return RULES.margin(PARAMS, state, book, book.height());
  }

  private Margin underTheSecond() {
    return StandardRules.PORTFOLIO_2.margin(TERMS.under(2).toBlob(), state, book, book.height());
  }

  private static PortfolioOrder trade(int month, long lots, long price) {
    return PortfolioOrder.trading(new PortfolioTrade("", new Lots.Slot(0, month), 1, lots, price));
  }

  private static Amounts both(long cents) {
    return new Amounts(cents, cents);
  }

  private void curve(long height, long june) {
    book.reach(height);
    post("C5TC/F", Curves.dateOf(JUNE), june, "day/F");
    post(Curves.SEAL, Curves.SEAL_DATE, 1, Curves.SEAL_UNIT);
  }

  private void post(String index, int date, long value, String unit) {
    book.add(
        new Status.Fixing(PUBLISHER, index, date, ++revision, value, book.height(), unit, false));
  }
}
