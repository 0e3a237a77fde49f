package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.PortfolioScene.AMPLE;
import static org.keelrow.sim.PortfolioScene.DAY;
import static org.keelrow.sim.PortfolioScene.LEAST;
import static org.keelrow.sim.PortfolioScene.PRICE;
import static org.keelrow.sim.PortfolioScene.buying;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.TokenLimit;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.rules.PortfolioOrder;

/** What a desk can check of a portfolio between honest ends. */
class PortfoliosTest {
  private final PortfolioScene p = new PortfolioScene();
  private final Scene scene = p.scene;
  private final World world = p.world;

  @Test
  void threeRoundTripsLeaveNoPositionAndOnlyTheLeastStakeAndPayTheirGain() {
    for (int trip = 0; trip < 3; trip++) {
      p.trade(30, PRICE);
      p.trade(-30, PRICE + 100_00);
    }
    world.run(2 * WINDOW);

    assertThat(p.state().lots().isEmpty()).isTrue();
    assertThat(p.view(ALICE).leases()).hasSize(1);
    assertThat(p.view(ALICE).stakes()).isEqualTo(new Amounts(LEAST, LEAST));
    assertThat(p.paidTo(ALICE)).isEqualTo(9_000_00);
    assertThat(p.events(BOB, Event.Kind.TRADED)).hasSize(6);
    p.audit();
  }

  @Test
  void aTradeWithinTheStakesNeedsNoHubAndNoLedger() {
    p.trade(30, PRICE);
    Hash lease = p.view(ALICE).version().lease();
    int transactions = scene.transactions();
    world.wires.gates.add(letter -> letter.message() instanceof ContractMessage);
    p.agree(BOB, buying("small", 2, PRICE));

    assertThat(p.view(ALICE).version().lease()).isEqualTo(lease);
    assertThat(scene.transactions()).isEqualTo(transactions);
  }

  @Test
  void aRiseOfSixtyPercentOverTenDaysPaysInFullOnAMarginOfTwenty() {
    p.trade(30, PRICE);
    for (int day = 1; day <= 10; day++) {
      p.day(PRICE * (100 + 6 * day) / 100);
    }
    p.trade(-30, PRICE * 160 / 100);
    world.run(2 * WINDOW);

    assertThat(p.paidTo(ALICE)).isEqualTo(30 * PRICE * 60 / 100);
    assertThat(p.events(ALICE, Event.Kind.APPROVAL_NEEDED)).isEmpty();
    assertThat(p.events(BOB, Event.Kind.MARGIN_CALL)).isEmpty();
    assertThat(world.archive.leases.values())
        .allMatch(lease -> lease.parties().subList(1, 3).equals(Scene.PATH));
    p.audit();
  }

  @Test
  void aWinnerThatIsOffIsClosedOutAtTheCurveWithinTwoDays() {
    p.trade(30, PRICE);
    world.host(ALICE).kill();
    world.host(BOB).kill();
    p.day(PRICE * 112 / 100);
    p.day(PRICE * 120 / 100);
    p.day(PRICE * 50 / 100);
    p.day(PRICE * 40 / 100);
    world.host(ALICE).start();
    assertThat(world.runUntil(3 * Scene.LEASE, () -> p.view(ALICE).leases().isEmpty())).isTrue();

    long gain = 30 * PRICE * 20 / 100;
    assertThat(p.view(ALICE).payout()).isEqualTo(p.view(ALICE).stakes().first() + gain);
    assertThat(p.events(ALICE, Event.Kind.CLOSED_OUT))
        .extracting(Event::amount)
        .containsExactly(gain);
    world.host(BOB).start();
    p.audit();
  }

  @Test
  void aCallSaysWhoIsShortAndWhatBlocksTheTopUp() {
    p.trade(30, PRICE);
    world.host(BOB).kill();
    p.day(PRICE * 112 / 100);

    assertThat(p.events(ALICE, Event.Kind.MARGIN_CALL))
        .extracting(Event::text)
        .containsExactly("the other end is short by $2,640.00; the other end has not answered");
    p.seal(PRICE * 113 / 100);
    world.host(BOB).start();
    world.run(3 * WINDOW);
    assertThat(p.events(BOB, Event.Kind.CLOSING)).hasSize(1);
    assertThat(p.view(BOB).phase()).isEqualTo(ContractView.Phase.ENDED);
    assertThat(p.paidTo(ALICE)).isZero();
    p.audit();
  }

  @ParameterizedTest
  @ValueSource(ints = {ALICE, BOB})
  void aTopUpThatPassesALimitWaitsUntilThatIsRaised(int loser) {
    p.trade(loser == ALICE ? -30 : 30, PRICE);
    scene.done(scene.clients.ask(loser, new Command.SetLimit(p.address, 20_000_00)));
    p.curve(PRICE * 112 / 100);
    world.run(WINDOW);
    assertThat(p.paidTo(loser)).isZero();
    assertThat(p.view(loser).blocked()).contains("$27,360.00", "its limit is $20,000.00");

    scene.done(scene.clients.ask(loser, new Command.SetLimit(p.address, 27_360_00)));
    world.run(3);
    assertThat(p.paidTo(loser)).isEqualTo(-7_200_00);
    assertThat(p.view(loser).blocked()).isEmpty();
    p.audit();
  }

  @ParameterizedTest
  @ValueSource(ints = {ALICE, BOB})
  void aCallThatPricesHaveUndoneIsMetThoughALimitAllowsNoTopUp(int loser) {
    p.trade(loser == ALICE ? -30 : 30, PRICE);
    scene.done(scene.clients.ask(loser, new Command.SetLimit(p.address, 18_000_00)));
    p.curve(PRICE * 120 / 100);
    world.run(4);
    p.curve(PRICE * 101 / 100);
    world.run(p.terms.grace());
    p.day(PRICE * 101 / 100);

    assertThat(p.events(ALICE, Event.Kind.CLOSING)).isEmpty();
    assertThat(p.view(ALICE).phase()).isEqualTo(ContractView.Phase.LIVE);
    p.audit();
  }

  @ParameterizedTest
  @ValueSource(ints = {ALICE, BOB})
  void aWholeStakeIsPaidOnlyOnItsOwnersWord(int loser) {
    p.trade(loser == ALICE ? -30 : 30, PRICE);
    p.curve(PRICE * 140 / 100);
    world.run(WINDOW);
    assertThat(p.paidTo(loser)).isZero();
    assertThat(p.view(loser).blocked()).contains("whole stake");

    scene.done(loser == BOB ? p.approve(BOB, 0) : p.order(ALICE, PortfolioOrder.MARGIN_STEP));
    world.run(3);
    assertThat(p.paidTo(loser)).isEqualTo(-18_000_00);
    p.audit();
  }

  @Test
  void nothingMeetsACallOnceTheClosingSealIsIn() {
    p.trade(30, PRICE);
    scene.done(scene.clients.ask(BOB, new Command.SetLimit(p.address, 20_000_00)));
    p.day(PRICE * 112 / 100);
    p.seal(PRICE);
    world.run(1);
    Clients.Request waiver = p.order(BOB, PortfolioOrder.WAIVER);
    world.run(1);
    assertThat(waiver.hasEnded()).isTrue();
    assertThat(p.view(BOB).phase()).isEqualTo(ContractView.Phase.LIVE);
    assertFails(waiver, Refusal.CONTRACT_ENDED, "closing");
    p.audit();
  }

  @Test
  void aWaiverMeetsACallWithNoHub() {
    p.trade(30, PRICE);
    boolean[] hubsAnswer = {false};
    world.wires.gates.add(
        letter -> hubsAnswer[0] || !(letter.message() instanceof LeaseMessage.Offer));
    p.curve(PRICE * 112 / 100);
    p.agree(BOB, PortfolioOrder.WAIVER);
    world.run(p.terms.grace());
    assertThat(p.paidTo(ALICE)).isZero();
    p.seal(PRICE * 113 / 100);
    hubsAnswer[0] = true;
    world.run(DAY);

    assertThat(p.view(ALICE).phase()).isEqualTo(ContractView.Phase.LIVE);
    assertThat(p.paidTo(ALICE)).isGreaterThanOrEqualTo(30 * PRICE * 12 / 100);
    p.audit();
  }

  @Test
  void afterAHandOffTradesGoOnAndACallBringsItBackToHubsAndThePotPays() {
    p.trade(30, PRICE);
    Hash pot = p.view(ALICE).version().lease();
    scene.done(scene.clients.ask(ALICE, new Command.HandOff(p.address)));
    p.day(PRICE * 103 / 100);
    p.trade(-1, PRICE * 103 / 100);
    assertThat(p.view(ALICE).version().lease()).isEqualTo(pot);

    p.day(PRICE * 115 / 100);
    assertThat(p.view(ALICE).leases()).hasSize(1).doesNotContain(pot);
    assertThat(p.paidTo(ALICE)).isEqualTo(PRICE * (29 * 15 + 3) / 100);
    p.audit();
  }

  @Test
  void aTradesIdActsOnceWhicheverEndAsks() {
    p.agree(ALICE, buying("FFA-1", 1, PRICE));
    scene.restart(BOB);
    for (int end : List.of(ALICE, BOB)) {
      assertFails(
          p.order(end, buying("FFA-1", 1, PRICE)), Refusal.WRONG_STATE, "a trade with this id");
    }
  }

  @Test
  void anAskEndsWhenTheNextCurveCounts() {
    Clients.Request trade = p.order(ALICE, buying("FFA-1", 1, PRICE));
    p.curve(PRICE + 1);
    assertFails(trade, Refusal.STALE, "ask again");
    p.agree(ALICE, buying("FFA-1", 1, PRICE));
  }

  @Test
  void nothingIsSignedOnACurveThatIsThirtyDaysOld() {
    PortfolioScene brief = new PortfolioScene(new Scene(1), 3);
    brief.trade(1, PRICE);
    brief.world.run(brief.terms.life());
    assertThat(brief.scene.ended(brief.order(ALICE, buying("late", 1, PRICE))).outcome)
        .asString()
        .contains("under 30 days old");
  }

  @Test
  void aSilentPublishersFirstCurveMakesACallThatIsMet() {
    PortfolioScene later = new PortfolioScene(new Scene(1), 6, 2);
    later.trade(1, PRICE);
    later.world.run(later.terms.life() + later.terms.day());
    later.day(PRICE + 1);
    later.day(PRICE + 2);

    assertThat(later.state().since()).isGreaterThan(later.terms.life());
    assertThat(later.events(ALICE, Event.Kind.CLOSING)).isEmpty();
    later.audit();
  }

  @Test
  void eachEndNeedsALimitAndAPublisherThatIsNeither() {
    assertFails(p.askToOpen(p.terms, 0), Refusal.DECLINED, "needs a limit");
    assertFails(p.askToOpen(p.termsFrom(BOB), AMPLE), Refusal.INVALID, "one of its ends");

    Hash other = p.askToOpen(p.terms, AMPLE).contract();
    world.run(2);
    long ask = scene.view(BOB, other).asks().getFirst().step().id();
    assertFails(
        scene.clients.ask(BOB, new Command.Decide(other, ask, true)),
        Refusal.DECLINED,
        "needs a limit");
    assertThat(scene.view(BOB, other).phase()).isEqualTo(ContractView.Phase.INVITED);
  }

  @Test
  void aTokenWithALimitCannotRaiseAPortfolios() {
    var raise = new Command.SetLimit(p.address, 2 * AMPLE);
    var limited = new Command.Limited(raise, new TokenLimit("token", 100, _ -> 0));
    assertFails(scene.clients.ask(BOB, limited), Refusal.FORBIDDEN, "ADMIN");
    assertThat(p.view(BOB).limit()).isEqualTo(AMPLE);
  }

  @Test
  void aTopUpThatCompletesAfterTheOldStateHasMaturedIsNotSettled() {
    p.trade(30, PRICE);
    List<Wires.Letter> late = new ArrayList<>();
    boolean[] holds = {true};
    world.host(BOB).kill();
    p.curve(PRICE * 112 / 100);
    world.run(p.terms.grace() - 4);
    world.wires.gates.add(
        letter ->
            !(holds[0] && letter.message() instanceof ContractMessage.Accept && late.add(letter)));
    world.host(BOB).start();
    assertThat(world.runUntil(4, () -> !late.isEmpty())).isTrue();
    world.run(4);
    p.curve(PRICE * 113 / 100);
    world.run(2);
    holds[0] = false;
    world.run(2 * WINDOW);

    assertThat(p.view(ALICE).phase()).isEqualTo(ContractView.Phase.LIVE);
    assertThat(p.view(ALICE).pending()).isFalse();
    assertThat(p.events(ALICE, Event.Kind.CLOSING)).isEmpty();
    p.audit();
  }

  private void assertFails(Clients.Request request, Refusal code, String words) {
    assertThat(scene.ended(request).outcome)
        .isInstanceOfSatisfying(
            Reply.Failed.class,
            failed -> {
              assertThat(failed.code()).isEqualTo(code);
              assertThat(failed.detail()).contains(words);
            });
  }
}
