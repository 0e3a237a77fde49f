package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PRICE;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.time.YearMonth;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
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

  @BeforeEach
  void trustNobody() {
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
  void withTheOtherEndGoneTheLedgerPaysEachMonthByItsOwnFixings() {
    Hash strip = scene.done(offerAndApprove()).contract();
    scene.done(scene.clients.ask(ALICE, new Command.Freeze(strip)));
    post(JANUARY, 9_000_00, 31);
    post(JANUARY.plusMonths(1), 1_700_00, 31);
    // January is capped by its own third of the collateral, and March has no value.
    assertAliceGains(strip, STAKE - 3_000_00);
  }

  @Test
  void anEndedMonthAtAnotherPriceWaitsForAPerson() {
    Hash strip = scene.done(offerAndApprove()).contract();
    post(JANUARY, 2_100_00, 31);
    runTo(MONTH + 1);
    var unwind = new StripOperation(new ForwardOperation.Unwind(10, 2_100_01), JANUARY);
    scene.clients.ask(ALICE, new Command.Update(strip, unwind.toBlob()));
    world.run(2);
    assertThat(scene.view(BOB, strip).asks()).map(Ask::stage).containsExactly(Ask.Stage.WAITING);
  }

  private Clients.Request offerAndApprove() {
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
    var terms = new StripTerms(first, List.of(2L * MONTH, 3L * MONTH));
    Clients.Request open =
        scene.clients.ask(
            ALICE, new Command.Open(BOB, StripRules.NAME, terms.toBlob(), "Q1", Route.ANY));
    world.run(1);
    long ask = scene.view(BOB, open.contract()).asks().getFirst().step().id();
    scene.done(scene.clients.ask(BOB, new Command.Decide(open.contract(), ask, true)));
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
