package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PRICE;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.time.YearMonth;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.rules.ForwardOperation;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.PricingDates;
import org.keelrow.rules.StripOperation;
import org.keelrow.rules.StripRules;
import org.keelrow.rules.StripState;
import org.keelrow.rules.StripTerms;
import org.keelrow.rules.Waits;

/** Alice buys ten lots a month for a quarter. Both ends have the default policy. */
class StripsTest {
  private static final YearMonth JANUARY = YearMonth.of(1970, 1);
  private static final int MONTH = LEASE;

  private final Scene scene = new Scene(1);
  private final World world = scene.world;
  private long revision;

  StripsTest() {
    for (int end : List.of(ALICE, BOB)) {
      scene.done(scene.clients.ask(end, new Command.SetPolicy(Policy.DEFAULT)));
    }
  }

  @Test
  void oneApprovalAndOneSignatureOpenEveryMonth() {
    Hash strip = scene.done(offerAndApprove()).contract();
    assertThat(scene.view(BOB, strip).version().number()).isEqualTo(1);
    assertThat(lots(strip)).containsExactly(10L, 10L, 10L);
    scene.audit();
  }

  @Test
  void aYearWhoseStateCouldGrowTooLongIsRefusedAtItsOpen() {
    assertThat(scene.ended(offerAYear(3_000_000_00)).outcome)
        .isInstanceOfSatisfying(
            Reply.Failed.class, failed -> assertThat(failed.detail()).contains("too long"));
    Clients.Request usual = offerAYear(24_550_00);
    world.run(1);
    assertThat(scene.view(BOB, usual.contract()).phase()).isEqualTo(ContractView.Phase.INVITED);
  }

  @Test
  void anEndThatApprovesAndThenDoesNotSignOpensNoMonth() {
    world.wires.gates.add(letter -> !(letter.message() instanceof ContractMessage.Propose));
    Clients.Request open = scene.ended(offerAndApprove());
    assertThat(open.outcome).isInstanceOf(Reply.Failed.class);
    assertThat(world.host(ALICE).contracts()).noneMatch(ContractView::isOpened);
    scene.audit();
  }

  @Test
  void anEndedMonthFreesItsCollateralUnaskedAndALateOneOnlyAtItsLongStop() {
    Hash strip = scene.done(offerAndApprove()).contract();
    post(JANUARY, 2_100_00, 31);
    post(JANUARY.plusMonths(1), 1_700_00, 1);
    runTo(MONTH + 3 * WINDOW);
    assertThat(lots(strip)).containsExactly(0L, 10L, 10L);
    assertThat(scene.view(BOB, strip).stakes())
        .isEqualTo(new Amounts(2 * STAKE - 1_000_00, 2 * STAKE + 1_000_00));
    scene.restart(ALICE);
    runTo(2 * MONTH + 2 * WINDOW);
    assertThat(lots(strip)).containsExactly(0L, 10L, 10L);
    post(JANUARY.plusMonths(2), 2_050_00, 31);
    runTo(2 * MONTH + 6 * WINDOW);
    assertThat(lots(strip)).containsExactly(0L, 0L, 10L);
    assertAliceGains(strip, 1_000_00 - 3_000_00 + 500_00);
  }

  @Test
  void aMonthIsFreedThoughEveryPlaceForAnAskIsTaken() {
    Hash strip = scene.done(offerAndApprove()).contract();
    post(JANUARY, 2_100_00, 31);
    runTo(MONTH - WINDOW);
    var scope = new Ask.Scope(0, (long) LEASE * Plan.BLOCK_MS);
    for (long gain = 0; gain < 16; gain++) {
      scene.clients.ask(ALICE, new Command.Settle(strip, gain, scope));
    }
    runTo(MONTH);
    assertThat(scene.view(BOB, strip).asks()).hasSize(16);

    runTo(MONTH + 3 * WINDOW);

    assertThat(lots(strip)).containsExactly(0L, 10L, 10L);
    assertThat(scene.view(BOB, strip).stakes().total()).isEqualTo(4 * STAKE);
  }

  @Test
  void aStripEndsOnceEveryMonthWithLotsHasMatured() {
    Hash strip = keepOnlyJanuary();
    runTo(MONTH - 1);
    assertThat(scene.view(ALICE, strip).phase()).isEqualTo(ContractView.Phase.LIVE);
    runTo(MONTH + 3 * WINDOW);

    assertThat(scene.view(ALICE, strip).phase()).isEqualTo(ContractView.Phase.ENDED);
    assertAliceGains(strip, 1_000_00);
    for (int end : List.of(ALICE, BOB)) {
      assertThat(scene.view(end, strip).reason()).isEqualTo("settled at maturity");
    }
  }

  @Test
  void onlyTheOutcomeOfSuchAStripNeedsNoApproval() {
    Hash strip = keepOnlyJanuary();
    runTo(MONTH - 3);
    Clients.Request early = scene.clients.ask(BOB, new Command.Settle(strip, 1_000_00L));
    runTo(MONTH + 1);
    Clients.Request wrong = scene.clients.ask(BOB, new Command.Settle(strip, 0L));
    world.run(3);

    assertThat(List.of(early, wrong)).noneMatch(Clients.Request::hasEnded);
  }

  @Test
  void withTheOtherEndGoneTheLedgerPaysEachMonthByItsOwnFixings() {
    Hash strip = scene.done(offerAndApprove()).contract();
    scene.done(scene.clients.ask(ALICE, new Command.Freeze(strip)));
    post(JANUARY, 9_000_00, 31);
    post(JANUARY.plusMonths(1), 1_700_00, 31);
    // January is capped by its own third of the collateral, and March has no value.
    assertAliceGains(strip, STAKE - 3_000_00);
  }

  @Test
  void noStepChangesWhatAnEndedMonthPays() {
    Hash strip = scene.done(offerAndApprove()).contract();
    post(JANUARY, 9_000_00, 31);
    runTo(MONTH + 1);
    for (StripOperation step :
        List.of(
            new StripOperation(new ForwardOperation.Unwind(10, PRICE + 1), JANUARY),
            new StripOperation(new ForwardOperation.Unwind(5, PRICE), null),
            new StripOperation(new ForwardOperation.Collateral(3 * STAKE, 4 * STAKE), null))) {
      assertThat(
              scene.ended(scene.clients.ask(BOB, new Command.Update(strip, step.toBlob()))).outcome)
          .isInstanceOfSatisfying(
              Reply.Failed.class, failed -> assertThat(failed.detail()).contains("1970-01 pays"));
    }
    assertAliceGains(strip, STAKE);
  }

  @Test
  void anUnwindThatWasAskedBeforeAMonthEndedIsNotSignedAfterIt() {
    Hash strip = scene.done(offerAndApprove()).contract();
    post(JANUARY, 2_100_00, 31);
    runTo(MONTH - 2);
    Clients.Request unwind = unwindHalf(strip);
    runTo(MONTH + 1);
    approve(strip);
    assertThat(scene.ended(unwind).outcome).isInstanceOf(Reply.Failed.class);
    assertAliceGains(strip, 1_000_00);
  }

  @Test
  void aHandedOffStripFreesAnEndedMonthAndStaysOnTheLedger() {
    Hash strip = scene.done(offerAndApprove()).contract();
    Hash lease = scene.view(ALICE, strip).version().lease();
    scene.done(scene.clients.ask(ALICE, new Command.HandOff(lease)));
    post(JANUARY, 2_100_00, 31);
    runTo(MONTH + 4 * WINDOW);
    assertThat(lots(strip)).containsExactly(0L, 10L, 10L);
    assertThat(scene.view(ALICE, strip).leases()).containsExactly(lease);
    Clients.Request unwind = unwindHalf(strip);
    world.run(1);
    approve(strip);
    scene.done(unwind);
    assertAliceGains(strip, 1_000_00);
  }

  @Test
  void anAskOfTheNodesOwnThatItsOwnerWithdrewIsNotMadeAgain() {
    Hash strip = scene.done(offerAndApprove()).contract();
    post(JANUARY, PRICE, 31);
    List<Long> asked = new ArrayList<>();
    world.wires.gates.add(
        letter -> {
          if (!(letter.message() instanceof ContractMessage.Request request)) {
            return true;
          }
          asked.add(request.ask().step().id());
          if (asked.size() == 1) {
            scene.clients.ask(ALICE, new Command.WithdrawAsk(strip, asked.getFirst()));
            var mark = new Command.Update(strip, new ForwardOperation.Mark(PRICE).toBlob());
            world.clock.after(Clock.BLOCK / 4, () -> scene.clients.ask(ALICE, mark));
          }
          return asked.size() > 1;
        });

    assertThat(world.runUntil(2 * MONTH, () -> lots(strip).getFirst() == 0)).isTrue();
    assertThat(asked).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void twoMonthsThatAreAskedForInOneBlockAreBothFreed() {
    Hash strip = scene.done(offerAndApprove(MONTH + 1)).contract();
    post(JANUARY.plusMonths(1), PRICE, 31);
    runTo(MONTH + 1);
    post(JANUARY, PRICE, 31);
    restartOnceJanuaryIsFreed(strip);
    world.runUntil(MONTH, () -> lots(strip).getFirst() == 0);
    world.run(2);
    assertThat(lots(strip)).containsExactly(0L, 0L, 10L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bothEndsAreToldOnceOfEachMonthThatWaits(boolean frozen) {
    Hash strip = scene.done(offerAndApprove()).contract();
    if (frozen) {
      scene.done(scene.clients.ask(ALICE, new Command.Freeze(strip)));
    }
    post(JANUARY, PRICE, 21);
    post(JANUARY.plusMonths(1), PRICE, 31);
    runTo(MONTH + 2);
    scene.restart(BOB);
    runTo(3 * MONTH + 2);
    for (int end : List.of(ALICE, BOB)) {
      List<Event> events = new ArrayList<>();
      world.host(end).views().events(0, events::add);
      events.removeIf(event -> event.kind() != Event.Kind.MATURITY_DELAYED);
      assertThat(events)
          .map(Event::amount)
          .containsExactly(MONTH + 3L * WINDOW, 3L * MONTH + 3 * WINDOW);
      assertThat(events.getFirst().text()).endsWith("for 1970-01-30");
    }
  }

  /** Only a restart makes the first end ask again at once. */
  private void restartOnceJanuaryIsFreed(Hash strip) {
    if (lots(strip).getFirst() == 0) {
      scene.restart(ALICE);
    } else {
      world.clock.after(1, () -> restartOnceJanuaryIsFreed(strip));
    }
  }

  private Clients.Request offerAYear(long price) {
    var first =
        new ForwardTerms(
            Side.FIRST,
            Workload.INDEX,
            world.plan.outsider(),
            PricingDates.weekdaysOf(JANUARY),
            MONTH,
            83_333,
            LotUnit.TONNE,
            price,
            1,
            24_000_000_00L,
            24_000_000_00L,
            new Waits(2, MONTH + 3 * WINDOW));
    var terms =
        new StripTerms(first, LongStream.rangeClosed(2, 12).mapToObj(n -> n * MONTH).toList());
    return scene.clients.ask(
        ALICE, new Command.Open(BOB, StripRules.NAME, terms.toBlob(), "", Route.ANY));
  }

  private Hash keepOnlyJanuary() {
    Hash strip = scene.done(offerAndApprove()).contract();
    for (int month = 1; month <= 2; month++) {
      var all =
          new StripOperation(new ForwardOperation.Unwind(10, PRICE), JANUARY.plusMonths(month));
      Clients.Request unwind = scene.clients.ask(ALICE, new Command.Update(strip, all.toBlob()));
      world.run(1);
      approve(strip);
      scene.done(unwind);
      world.run(2);
    }
    post(JANUARY, 2_100_00, 31);
    return strip;
  }

  private Clients.Request unwindHalf(Hash strip) {
    var unwind = new StripOperation(new ForwardOperation.Unwind(5, PRICE), null);
    return scene.clients.ask(ALICE, new Command.Update(strip, unwind.toBlob()));
  }

  private void approve(Hash strip) {
    long ask = scene.view(BOB, strip).asks().getFirst().step().id();
    scene.done(scene.clients.ask(BOB, new Command.Decide(strip, ask, true)));
  }

  private Clients.Request offerAndApprove() {
    return offerAndApprove(2L * MONTH);
  }

  private Clients.Request offerAndApprove(long februarysCutOff) {
    var first =
        new ForwardTerms(
            Side.FIRST,
            Workload.INDEX,
            world.plan.outsider(),
            PricingDates.weekdaysOf(JANUARY),
            MONTH,
            10,
            LotUnit.DAY,
            PRICE,
            1,
            3 * STAKE,
            3 * STAKE,
            new Waits(2, MONTH + 3 * WINDOW));
    var terms = new StripTerms(first, List.of(februarysCutOff, 3L * MONTH));
    Clients.Request open =
        scene.clients.ask(
            ALICE, new Command.Open(BOB, StripRules.NAME, terms.toBlob(), "Q1", Route.ANY));
    world.run(1);
    approve(open.contract());
    return open;
  }

  private void post(YearMonth month, long value, int days) {
    for (int date : PricingDates.weekdaysOf(month).all().stream().limit(days).toList()) {
      world.chain.submitNow(
          world.plan.outsider(),
          new Item.PostFixing(Workload.INDEX, date, ++revision, value, "day", false));
    }
    world.run(2);
  }

  private List<Long> lots(Hash strip) {
    return StripState.of(scene.view(ALICE, strip).version().state()).months().stream()
        .map(StripState.Month::lots)
        .toList();
  }

  private void runTo(long height) {
    world.run(height - world.height());
  }

  private void assertAliceGains(Hash strip, long gain) {
    runTo(3 * MONTH + 8 * WINDOW);
    ContractView ended = scene.view(ALICE, strip);
    assertThat(ended.phase()).isEqualTo(ContractView.Phase.ENDED);
    assertThat(ended.payout() - ended.stakes().first()).isEqualTo(gain);
    scene.audit();
  }
}
