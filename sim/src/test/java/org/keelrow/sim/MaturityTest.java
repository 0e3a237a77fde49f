package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.PRICE;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.time.YearMonth;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.FixingBook;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Command.PostFixings.Value;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.rules.ForwardOperation;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.PricingDates;
import org.keelrow.rules.Waits;

/** Alice buys ten lots, and a hub off her path publishes the index. */
class MaturityTest {
  private static final int PUBLISHER = Scene.SPARE_HUB;
  private static final int TODAY = 103;
  private static final String COMPOSED = "G\u00e9nova";
  private static final String DECOMPOSED = "Ge\u0301nova";
  private static final long CUT_OFF = 30;
  private static final Waits WAITS = Waits.usual(CUT_OFF, LEASE);

  private final Scene scene = new Scene(1);
  private final World world = scene.world;

  @BeforeEach
  void acceptThePublisher() {
    Policy usual = world.host(BOB).policy;
    Policy.TrustLimits limits = Policy.TrustLimits.none(List.of(PUBLISHER));
    Policy policy = new Policy(usual.trading(), usual.lending(), usual.rebalancing(), limits);
    scene.done(scene.clients.ask(BOB, new Command.SetPolicy(policy)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void maturityWaitsForLateValuesAndBothEndsAreToldOnce(boolean alone) {
    Hash contract = open(terms("c 7", LotUnit.DAY).with(WAITS));
    scene.done(post(false, day(100, 2_900_00)));
    if (alone) {
      scene.done(scene.clients.ask(ALICE, new Command.Freeze(contract)));
    }
    runTo(CUT_OFF + 2);
    scene.restart(BOB);
    runTo(CUT_OFF + 2 * LEASE);
    for (int end : List.of(ALICE, BOB)) {
      assertThat(scene.view(end, contract).phase())
          .isEqualTo(alone ? ContractView.Phase.FROZEN : ContractView.Phase.LIVE);
      assertThat(events(end, Event.Kind.MATURITY_DELAYED))
          .singleElement()
          .returns(WAITS.longStop(), Event::amount)
          .returns("c 7 has no value by the day for 1970-04-12, 1970-04-14", Event::text);
    }
    assertThat(events(ALICE, Event.Kind.HANDED_OFF)).hasSize(alone ? 1 : 0);

    scene.done(post(false, day(101, 1_500_00), new Value("C7", 103, 0, "", true)));
    world.run(WAITS.correction() + 2 * WINDOW);
    assertAliceGained(contract, 2_000_00);
  }

  /** That height decides when the value counts. */
  @Test
  void aPublisherThatWasAwayIsToldWhichBlockHasItsValue() {
    Clients.Request post = post(false, day(100, 2_100_00));
    world.run(1);
    world.host(PUBLISHER).kill();
    world.run(5);
    assertThat(post.hasEnded()).isFalse();
    world.host(PUBLISHER).start();
    Reply outcome = scene.done(post).outcome;
    long block = world.chain.fixings.of(PUBLISHER).getFirst().height();
    assertThat(outcome).isEqualTo(Reply.Done.with(block));
  }

  @Test
  void valuesThatArePostedAgainUnchangedCountFromTheirFirstPosting() {
    Hash contract = open(terms("C7", LotUnit.DAY).with(WAITS));
    Value[] file = {
      day(100, 210_00),
      day(100, 2_100_00),
      new Value("C7", 100, 21_00, "tonne", false),
      day(101, 2_100_00),
      new Value("C7", 103, 0, "", true)
    };
    while (world.height() < CUT_OFF + 2 * WINDOW) {
      List.of(post(true, file), post(true, file)).forEach(scene::done);
    }
    assertThat(world.chain.fixings.size()).isEqualTo(4);
    assertAliceGained(contract, 1_000_00);
  }

  @ParameterizedTest
  @ValueSource(strings = {"c7", "C7"})
  void anUnchangedValuePutsNothingOffAfterAnotherSpellingOrUnit(String index) {
    Hash contract = open(terms("C7", LotUnit.DAY).with(WAITS));
    scene.done(post(false, day(100, 2_100_00), day(101, 2_100_00), day(103, 2_100_00)));
    scene.done(post(true, new Value("C7", 100, 21_00, "tonne", false)));
    FixingBook book = world.chain.fixings;
    var listed = book.all();
    runTo(CUT_OFF - 2);
    Value again = new Value(index, 100, 2_100_00, "day", false);
    scene.done(post(true, again));
    scene.done(post(true, again));

    assertThat(book.postings(PUBLISHER, "C7", "day", 100)).hasSize(1);
    assertThat(book.all()).hasSize(listed.size() + 1).filteredOn(book::isLatest).isEqualTo(listed);
    assertThat(book.valueBefore(PUBLISHER, index, 100, CUT_OFF))
        .as("for forward.1")
        .hasValue(2_100_00);
    world.run(2 * WINDOW);
    assertAliceGained(contract, 1_000_00);
  }

  @Test
  void eachKindOfForwardReadsTheLastValueHoweverSpellingsAlternate() {
    FixingBook book = world.chain.fixings;
    Random random = new Random(1);
    for (int step = 0; step < 100; step++) {
      String index = random.nextBoolean() ? "c7" : "C7";
      long value = PRICE + random.nextInt(2);
      scene.done(post(true, new Value(index, 100, value, "day", false)));
      assertThat(book.latest(PUBLISHER, index)).as("for forward.1").hasValue(value);
      var postings = book.postings(PUBLISHER, index, "day", 100).reversed();
      assertThat(postings.getFirst().value()).hasValue(value);
      assertThat(postings.stream().limit(2).map(Fixings.Posting::value)).doesNotHaveDuplicates();
    }
  }

  @Test
  void aValueIsPostedAgainIfAnotherHasComeBetweenOrIsOnItsWay() {
    scene.done(post(false, day(100, PRICE)));
    List.of(post(false, day(100, PRICE + 1)), post(false, day(100, PRICE))).forEach(scene::done);
    assertThat(world.chain.fixings.postings(PUBLISHER, "C7", "day", 100))
        .last()
        .returns(OptionalLong.of(PRICE), Fixings.Posting::value);
    scene.done(post(true, new Value("C7", 100, 20_00, "tonne", false)));
    scene.done(post(true, day(100, PRICE)));
    assertThat(world.chain.fixings.latest(PUBLISHER, "C7")).as("for forward.1").hasValue(PRICE);
  }

  @Test
  void aFrozenForwardSettlesOnlyWithinItsCollateralAndThatIsShownAsASettlement() {
    Hash contract = open(terms("C7", LotUnit.DAY).with(WAITS));
    scene.done(scene.clients.ask(ALICE, new Command.Freeze(contract)));
    world.run(2 * WINDOW);
    assertRefused(
        scene.clients.ask(ALICE, new Command.Settle(contract, STAKE + 1)), "does not cover");
    scene.done(scene.clients.ask(ALICE, new Command.Settle(contract, 700_00L)));
    world.run(WINDOW);
    for (int end : List.of(ALICE, BOB)) {
      assertThat(scene.view(end, contract).reason()).isEqualTo(ContractView.BY_AGREEMENT);
      assertThat(events(end, Event.Kind.CONTRACT_SETTLED))
          .map(Event::amount)
          .containsExactly(end == ALICE ? 700_00L : -700_00L);
    }
    assertAliceGained(contract, 700_00);
  }

  @Test
  void aSlipInTheLastBlockIsNotFinal() {
    Hash contract = open(terms("C7", LotUnit.DAY).with(WAITS));
    scene.done(post(false, day(100, 2_100_00), day(101, 2_100_00)));
    runTo(CUT_OFF - 2);
    scene.done(post(true, day(103, 210_00)));
    runTo(CUT_OFF);
    scene.done(post(false, day(103, 2_100_00)));
    world.run(WAITS.correction() + 2 * WINDOW);
    assertAliceGained(contract, 1_000_00);
  }

  @Test
  void withNoValueInItsUnitTheStakesComeBackAtTheLongStopWhateverTheMark() {
    Hash contract = open(terms("C7", LotUnit.TONNE).with(WAITS));
    scene.done(mark(contract));
    scene.done(post(false, day(100, 20_00), day(101, 20_00), day(103, 20_00)));
    runTo(WAITS.longStop() - 1);
    assertThat(scene.view(ALICE, contract).phase()).isEqualTo(ContractView.Phase.LIVE);
    world.run(2 * WINDOW);
    assertAliceGained(contract, 0);
  }

  @Test
  void theEndsMayAgreeOnAPriceWhileItWaitsButNothingOpensThen() {
    Hash contract = open(terms("C7", LotUnit.DAY).with(WAITS));
    runTo(CUT_OFF + 1);
    assertRefused(ask(terms("C7", LotUnit.DAY).with(WAITS), false), "has matured");
    scene.done(scene.clients.ask(ALICE, new Command.Settle(contract, 700_00L)));
    world.run(WINDOW);
    assertAliceGained(contract, 700_00);
  }

  @Test
  void anOpenOnWhatThePublisherDoesNotPostMustBeConfirmed() {
    scene.done(post(false, day(100, PRICE)));
    assertRefused(
        ask(terms("C5", LotUnit.DAY).with(WAITS), false), "does not post C5; it posts C7");
    assertRefused(
        ask(terms("c7", LotUnit.TONNE).with(WAITS), false), "by the day, not by the tonne");
    scene.done(ask(terms("C5", LotUnit.DAY).with(WAITS), true));
  }

  @Test
  void aForwardThatOpenedBeforeThePublishersFirstPostPaysByItsValues() {
    assertPaysByValuesPostedAs(COMPOSED);
  }

  @Test
  void itPaysByThemHoweverThePublisherWritesAnAccent() {
    assertPaysByValuesPostedAs(DECOMPOSED);
  }

  @Test
  void anIndexThatIsPostedInTwoFormsGetsEveryValueInBoth() {
    scene.done(post(false, new Value(DECOMPOSED, 100, PRICE, "day", false)));
    scene.done(post(false, new Value(COMPOSED, 101, PRICE, "day", false)));
    for (String form : List.of(COMPOSED, DECOMPOSED)) {
      assertThat(world.chain.fixings.dates(PUBLISHER, form)).containsExactly(101, 100);
    }
  }

  @Test
  void anOpenThatWritesAnAccentAsNoPublisherNeedIsRefused() {
    assertRefused(ask(terms(DECOMPOSED, LotUnit.DAY).with(WAITS), false), "as one character");
    scene.done(post(false, new Value(COMPOSED, 100, PRICE, "day", false)));
    assertRefused(ask(terms(DECOMPOSED, LotUnit.DAY).with(WAITS), false), "another way");
  }

  private void assertPaysByValuesPostedAs(String index) {
    Hash contract = open(terms(COMPOSED, LotUnit.DAY).with(WAITS));
    for (int date : Workload.DATES.all()) {
      scene.done(post(false, new Value(index, date, PRICE + 100_00, "day", false)));
    }
    runTo(CUT_OFF + 2 * WINDOW);
    assertAliceGained(contract, 1_000_00);
  }

  @Test
  void aPostThatWritesAnAccentAnotherWayMustBeConfirmed() {
    scene.done(post(false, new Value(COMPOSED, 100, PRICE, "day", false)));
    assertRefused(post(false, new Value(DECOMPOSED, 101, PRICE, "day", false)), "a new spelling");
  }

  @Test
  void aPostThatLooksLikeASlipMustBeConfirmed() {
    assertRefused(post(true, new Value("C7", 100, PRICE, "", false)), "C7 needs a unit");
    assertRefused(post(false, day(100, PRICE), day(101, PRICE / 10)), "is $200.00 a lot, but");
    scene.done(post(false, day(100, PRICE)));
    for (Value slip :
        List.of(
            day(101, 100 * PRICE),
            day(100, PRICE / 10),
            day(TODAY + 1, PRICE),
            new Value("c7", 101, PRICE, "day", false),
            new Value("C-7", 101, PRICE, "day", false),
            new Value("C7", 101, PRICE, "tonne", false))) {
      assertRefused(post(false, slip), "If that is right, confirm it");
    }
    assertThat(world.chain.fixings.size()).isEqualTo(1);
    scene.done(post(false, new Value("C7", 101, PRICE, "", false)));
    assertThat(world.chain.fixings.postings(PUBLISHER, "C7", "day", 101)).hasSize(1);
    scene.done(post(false, new Value("C7", TODAY + 1, 0, "", true)));
    scene.done(post(true, day(103, 100 * PRICE)));
  }

  @Test
  void aPostIsComparedWithValuesFromBeforeThereWereUnits() {
    world.chain.submitNow(PUBLISHER, new Item.PostFixing("C7", 100, 1, PRICE));
    world.run(2);
    assertRefused(post(false, new Value("c7", 101, PRICE, "day", false)), "a new spelling");
    assertRefused(post(false, day(101, 3 * PRICE)), "but $2,000.00");
    scene.done(post(false, day(100, PRICE)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void underTheOldRulesAMarkThatCouldBeThePayoutWaitsForAPerson(boolean trustedAtAnyPrice) {
    Hash contract = open(terms("C7", LotUnit.DAY));
    Policy policy = trustedAtAnyPrice ? world.host(ALICE).policy : Policy.DEFAULT;
    assertThat(policy.trustLimits().anyPrice()).isEqualTo(trustedAtAnyPrice);
    scene.done(scene.clients.ask(ALICE, new Command.SetPolicy(policy)));
    Clients.Request mark = mark(contract);
    runTo(CUT_OFF + 2 * WINDOW);
    assertThat(mark.isDone()).isFalse();
    assertThat(events(ALICE, Event.Kind.APPROVAL_NEEDED)).hasSize(1);
    assertAliceGained(contract, 0);
  }

  @Test
  void trustOpensNoContractUnderTheOldRules() {
    Policy.Trading trading = new Policy.Trading(false, List.of(ALICE), 100_000, 250_000, true);
    Policy.TrustLimits limits = Policy.DEFAULT.trustLimits();
    Policy trusting =
        new Policy(
            trading,
            Policy.DEFAULT.lending(),
            Policy.DEFAULT.rebalancing(),
            new Policy.TrustLimits(10 * STAKE, List.of(PUBLISHER), limits.days(), false));
    scene.done(scene.clients.ask(BOB, new Command.SetPolicy(trusting)));
    PricingDates month = PricingDates.weekdaysOf(YearMonth.of(1970, 4));
    var usual =
        new ForwardTerms(
            Side.FIRST, "C7", PUBLISHER, month, CUT_OFF, 10, LotUnit.DAY, PRICE, 1, STAKE, STAKE);
    world.chain.submitNow(PUBLISHER, new Item.PostFixing("C7", 0, 1, PRICE, "day", false));
    world.run(2);
    Clients.Request old = ask(usual, false);
    open(usual.with(WAITS));
    assertThat(scene.view(BOB, old.contract()).phase()).isEqualTo(ContractView.Phase.INVITED);
  }

  @Test
  void aSettlementAtMaturityIsPricedOnTheUpdateThatWasStillOnItsWay() {
    payAndLoseAcceptancesUntilAfterMaturity(0);
  }

  /** The other end's own settlement is lost, since it would come first. */
  @Test
  void aSettlementThatWaitsBehindAnUpdateIsPricedOnIt() {
    world.wires.gates.add(
        letter -> letter.from() != BOB || !(letter.message() instanceof ContractMessage.Propose));
    payAndLoseAcceptancesUntilAfterMaturity(2);
  }

  private void payAndLoseAcceptancesUntilAfterMaturity(int blocks) {
    long maturity = world.height() + CUT_OFF;
    Hash contract = scene.open(CUT_OFF);
    runTo(maturity - 2);
    world.wires.gates.add(
        letter ->
            world.height() > maturity + blocks
                || !(letter.message() instanceof ContractMessage.Accept));
    scene.done(scene.pay(ALICE, contract, 500));
    world.run(2 * WINDOW);
    assertThat(world.archive.versionsOfContract(contract))
        .filteredOn(ContractVersion::settled)
        .extracting(ContractVersion::gain)
        .containsOnly(-500L);
  }

  private static ForwardTerms terms(String index, LotUnit unit) {
    return new ForwardTerms(
        Side.FIRST, index, PUBLISHER, Workload.DATES, CUT_OFF, 10, unit, PRICE, 1, STAKE, STAKE);
  }

  private Hash open(ForwardTerms terms) {
    return scene.done(ask(terms, false)).contract();
  }

  private Clients.Request ask(ForwardTerms terms, boolean confirmed) {
    return scene.clients.ask(
        ALICE,
        new Command.Open(
            BOB, terms.rules(), terms.toBlob(), "", Route.via(PATH), Ask.Scope.USUAL, confirmed));
  }

  private Clients.Request mark(Hash contract) {
    ForwardOperation mark = new ForwardOperation.Mark(PRICE * 9 / 10);
    return scene.clients.ask(BOB, new Command.Update(contract, mark.toBlob()));
  }

  private static Value day(int date, long value) {
    return new Value("C7", date, value, "day", false);
  }

  private Clients.Request post(boolean confirmed, Value... values) {
    return scene.clients.ask(PUBLISHER, new Command.PostFixings(List.of(values), confirmed, TODAY));
  }

  private void runTo(long height) {
    world.run(height - world.height());
  }

  private List<Event> events(int account, Event.Kind kind) {
    List<Event> all = new ArrayList<>();
    world.host(account).views().events(0, all::add);
    return all.stream().filter(event -> event.kind() == kind).toList();
  }

  private void assertRefused(Clients.Request request, String words) {
    assertThat(scene.ended(request).outcome)
        .isInstanceOfSatisfying(
            Reply.Failed.class, failed -> assertThat(failed.detail()).contains(words));
  }

  private void assertAliceGained(Hash contract, long gain) {
    assertThat(scene.view(ALICE, contract).payout()).isEqualTo(STAKE + gain);
    assertThat(scene.view(BOB, contract).payout()).isEqualTo(STAKE - gain);
    scene.audit();
  }
}
