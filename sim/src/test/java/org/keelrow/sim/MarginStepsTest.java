package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.PortfolioScene.DAY;
import static org.keelrow.sim.PortfolioScene.PRICE;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.rules.PortfolioOrder;

/** When a portfolio's nodes act with no person, and when they do not. */
class MarginStepsTest {
  /** A rise of 6% leaves the seller off its target, and one of 12% leaves it short. */
  @ParameterizedTest
  @ValueSource(ints = {106, 112})
  void aWaiverLastsUntilTheNextCurveAndOutlastsARestart(int percent) {
    PortfolioScene p = new PortfolioScene();
    p.trade(30, PRICE);
    p.world.wires.gates.add(letter -> !(letter.message() instanceof LeaseMessage.Offer));
    p.curve(PRICE * percent / 100);
    p.agree(BOB, PortfolioOrder.WAIVER);
    p.world.wires.gates.removeLast();
    p.scene.restart(ALICE);
    long version = p.view(ALICE).version().number();
    p.world.run(2 * DAY);
    assertThat(p.view(ALICE).version().number()).isEqualTo(version);
    assertThat(p.view(ALICE).asks()).isEmpty();

    p.day(PRICE * percent / 100);
    assertThat(p.paidTo(ALICE)).isEqualTo(30 * PRICE * (percent - 100) / 100);
    p.audit();
  }

  @Test
  void afterAHandOffAnEndThatIsASixthBelowItsTargetIsStillToppedUp() {
    PortfolioScene p = new PortfolioScene();
    p.trade(30, PRICE);
    Hash pot = p.view(ALICE).version().lease();
    p.scene.done(p.scene.clients.ask(ALICE, new Command.HandOff(p.address)));
    p.day(PRICE * 96 / 100);
    assertThat(p.view(ALICE).version().lease()).isEqualTo(pot);

    p.day(PRICE * 108 / 100);
    assertThat(p.paidTo(ALICE)).isEqualTo(30 * PRICE * 8 / 100);
    p.audit();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aSecondEndThatIsBehindPutsNoRoutineStepToItsOwner(int blocks) {
    PortfolioScene p = new PortfolioScene();
    p.trade(1, PRICE);
    p.day(PRICE);
    int asked = p.events(BOB, Event.Kind.APPROVAL_NEEDED).size();
    long since = p.state().since();
    long due = since + 7 * DAY;
    p.world.run(due - 1 - p.world.height());
    p.world.clock.after(
        Clock.BLOCK / 2,
        () ->
            p.world.host(BOB).feedFrozenUntil = p.world.clock.now() + (blocks + 1L) * Clock.BLOCK);
    p.world.run(3 * WINDOW);

    assertThat(p.state().since()).isGreaterThan(since);
    assertThat(p.events(BOB, Event.Kind.APPROVAL_NEEDED)).hasSize(asked);
    p.audit();
  }

  @Test
  void aTopUpThatWaitsForAPersonIsGrantedOnceItIsDue() {
    PortfolioScene p = new PortfolioScene();
    p.trade(30, PRICE);
    p.day(PRICE * 101 / 100);
    p.world.run(p.state().since() + 7 * DAY - WINDOW - p.world.height());
    Clients.Request topUp = p.order(BOB, PortfolioOrder.MARGIN_STEP);
    p.world.run(2);
    assertThat(p.waiting(ALICE)).isPresent();

    p.scene.done(topUp);
    p.audit();
  }

  @Test
  void aDueStepOnHubsOfTheSecondEndsChoiceWaitsForTheFirstEndsOwner() {
    PortfolioScene p = withACheat();
    var cheats = new MarginStepCheats(p.world, p.world.wires::deliver);
    p.world.wires.gates.add(letter -> cheats.namesTheHubs(letter, Scene.PATH));
    p.day(PRICE * 106 / 100);

    assertThat(p.waiting(ALICE)).isPresent();
    assertThat(p.view(ALICE).leases()).hasSize(1);
    assertThat(p.paidTo(ALICE)).isZero();
  }

  @Test
  void stepsThatTheSecondEndLeavesUnfinishedTieUpOneStake() {
    PortfolioScene p = withACheat();
    p.world.wires.gates.add(
        new MarginStepCheats(p.world, p.world.wires::deliver)::leavesUnfinished);
    int[] asks = {0};
    p.world.wires.readers.add(
        letter -> asks[0] += letter.message() instanceof ContractMessage.Grant ? 1 : 0);
    p.curve(PRICE * 106 / 100);
    int most = 0;
    for (int block = 0; block < 4 * WINDOW; block++) {
      p.world.run(1);
      most = Math.max(most, p.view(ALICE).leases().size() - 1);
    }

    assertThat(asks[0]).isGreaterThan(1);
    assertThat(most).isEqualTo(1);
  }

  private static PortfolioScene withACheat() {
    PortfolioScene p = new PortfolioScene(Scene.withCheats(List.of(BOB)), DAY);
    p.trade(30, PRICE);
    return p;
  }
}
