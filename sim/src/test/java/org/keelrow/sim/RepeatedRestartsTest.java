package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.STAKE;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseVersion;

/** An end's only hub is dead, and the end's own node restarts. */
class RepeatedRestartsTest {
  private static final int HUB = Scene.PATH.getFirst();
  private static final int WINDOW = 24;
  private static final int LEASE = 20 * WINDOW;
  private static final long AMOUNT = 100;

  private final Scene scene =
      new Scene(
          1, false, new Params(Plan.BLOCK_MS, 40, WINDOW, LEASE, Params.AS_MANY_AS_FIT, 1, 500));
  private final World world = scene.world;

  @BeforeEach
  void loseTheHub() {
    Route route = new Route(List.of(HUB), 0, 0, true);
    scene.done(scene.askToOpen(ALICE, route, new Amounts(STAKE, STAKE), 8 * LEASE));
    world.run(WINDOW);
    world.host(HUB).kill();
    world.host(BOB).kill();
  }

  @Test
  void anEndThatStaysUpClaimsAfterAMissedDeadline() {
    restart(LEASE + WINDOW, 12 * WINDOW);
    assertThat(channel().isUsable()).isFalse();
  }

  @Test
  void shortRunsAddUpToAClaim() {
    restart(LEASE + WINDOW, 3 * WINDOW);
    assertThat(channel().isUsable()).isTrue();
    restart(1, 3 * WINDOW);
    assertThat(channel().isUsable()).isFalse();
  }

  @Test
  void timeSpentDownDoesNotCount() {
    restart(LEASE + WINDOW, WINDOW);
    restart(10 * WINDOW, 5 * WINDOW / 2);
    assertThat(channel().isUsable()).isTrue();
  }

  @Test
  void runsOfOneWindowAddUpToAClaim() {
    restart(LEASE + WINDOW, WINDOW);
    for (int run = 1; run < 12; run++) {
      restart(1, WINDOW);
    }
    assertThat(channel().isUsable()).isFalse();
  }

  @Test
  void runsOfUnderAWindowAddUpToAHandOffBeforeTheDeadline() {
    long deadline = deadline();
    while (world.height() < deadline - WINDOW) {
      restart(1, WINDOW - 4);
    }
    assertThat(lease().status()).isNotNull();
    assertThat(channel().isUsable()).isTrue();
  }

  @Test
  void runsTooShortToHearAnAnswerDoNotCount() {
    restart(LEASE + WINDOW, 3);
    for (int run = 0; run < 3 * WINDOW; run++) {
      restart(1, 3);
    }
    world.run(3 * WINDOW);
    assertThat(channel().isUsable()).isTrue();
  }

  @Test
  void briefOutagesOverADeadlineAreNoSleep() {
    world.chain.heldUp = sender -> sender == ALICE;
    world.run(deadline() - WINDOW - world.height());
    restart(5 * WINDOW / 2, WINDOW);
    world.chain.heldUp = _ -> false;
    restart(5 * WINDOW / 2, 2 * WINDOW - 1);
    assertThat(channel().isUsable()).isFalse();
  }

  @Test
  void aWithdrawalOutlastsAShortOutage() {
    withdraw();
    restart(WINDOW / 2, 3 * WINDOW);
    assertThat(withdrawn()).isEqualTo(AMOUNT);
  }

  @Test
  void restartsDoNotPutOffALoneWithdrawalUntilItExpires() {
    withdraw();
    for (int run = 0; run < 8; run++) {
      restart(1, WINDOW / 2);
    }
    assertThat(withdrawn()).isEqualTo(AMOUNT);
  }

  @Test
  void aWithdrawalThatExpiredInAnOutageMakesWayForTheNext() {
    withdraw();
    restart(3 * WINDOW, 3);
    scene.clients.ask(ALICE, new Command.Withdraw(channel().id(), 3 * AMOUNT));
    world.run(3 * WINDOW);
    assertThat(withdrawn()).isEqualTo(3 * AMOUNT);
  }

  private void withdraw() {
    scene.clients.ask(ALICE, new Command.Withdraw(channel().id(), AMOUNT));
    world.run(2);
  }

  private void restart(int blocksDown, int blocksUp) {
    world.host(ALICE).kill();
    world.run(blocksDown);
    world.host(ALICE).start();
    world.run(blocksUp);
  }

  private long deadline() {
    return ((LeaseVersion.Active) requireNonNull(lease().term()).version()).deadline();
  }

  private LeaseView lease() {
    return world.host(ALICE).leases().getFirst();
  }

  private long withdrawn() {
    return channel().withdrawn().first() + channel().withdrawn().second();
  }

  private Status.Channel channel() {
    return scene.channel(ALICE, HUB);
  }
}
