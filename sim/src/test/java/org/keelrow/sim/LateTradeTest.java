package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.PortfolioScene.DAY;
import static org.keelrow.sim.PortfolioScene.PRICE;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;

import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.message.ContractMessage;

/** Windows are long here, so that an unanswered trade outlasts three days' curves unclaimed. */
class LateTradeTest {
  private static final int WINDOW = 30;

  private final PortfolioScene p =
      new PortfolioScene(
          new Scene(
              1, false, new Params(Plan.BLOCK_MS, 40, WINDOW, 600, Params.AS_MANY_AS_FIT, 1, 500)),
          DAY);
  private final World world = p.world;
  private boolean accepted;

  @Test
  void itHasItsOwnCallAndClosingToldThoughALaterCallWas() {
    p.trade(1, PRICE);
    world.wires.gates.add(
        letter -> {
          boolean lost = letter.message() instanceof ContractMessage.Accept;
          accepted |= lost;
          return !lost;
        });
    p.order(ALICE, PortfolioScene.buying("late", 30, PRICE));
    p.approve(BOB, 0);
    assertThat(world.runUntil(WINDOW, () -> accepted)).isTrue();
    world.host(BOB).kill();
    p.day(PRICE * 88 / 100);
    p.day(PRICE * 87 / 100);
    p.day(PRICE * 3);
    assertThat(p.events(ALICE, Event.Kind.MARGIN_CALL)).hasSize(1);

    world.wires.gates.clear();
    world.host(BOB).start();
    world.run(3 * WINDOW);
    assertThat(p.events(ALICE, Event.Kind.MARGIN_CALL).getLast().text()).startsWith("this end");
    assertThat(p.events(ALICE, Event.Kind.CLOSING)).hasSize(1);
    assertThat(p.events(ALICE, Event.Kind.CLOSED_OUT)).hasSize(1);
  }
}
