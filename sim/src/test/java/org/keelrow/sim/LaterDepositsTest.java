package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.WINDOW;

import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.command.Command;

/** The audit of replies covers deposits in a channel that was opened after the genesis. */
class LaterDepositsTest {
  private static final long CENTS = 123_45;

  private final Scene scene = new Scene(1);
  private final World world = scene.world;
  private final int channel = world.genesis.channels().size();
  private final Clients.Request deposit;

  LaterDepositsTest() {
    world.run(1);
    submit(new Item.OpenChannel(PATH.getFirst(), 77, CENTS));
    deposit = scene.done(scene.clients.ask(ALICE, new Command.Deposit(channel, CENTS)));
  }

  @Test
  void oneThatActedOncePasses() {
    assertThatCode(this::audit).doesNotThrowAnyException();
  }

  @Test
  void oneThatActedTwiceFails() {
    submit(new Item.Deposit(channel, 3 * CENTS));
    assertThatThrownBy(this::audit).hasMessageContaining("reported 1 deposits");
  }

  @Test
  void oneThatActedButIsNotDoneFails() {
    deposit.outcome = null;
    assertThatThrownBy(this::audit).hasMessageContaining("reported 0 deposits");
  }

  @Test
  void oneThatIsDoneButNeverActedFails() {
    scene.clients.ask(ALICE, new Command.Deposit(channel, 7)).outcome = deposit.outcome;
    assertThatThrownBy(this::audit).hasMessageContaining("reported 1 deposits of 7");
  }

  private void submit(Item item) {
    assertThat(world.chain.submitNow(ALICE, item)).isNull();
    world.run(WINDOW);
  }

  private void audit() {
    new ReplyAudit(world, scene.clients, ALICE).run();
  }
}
