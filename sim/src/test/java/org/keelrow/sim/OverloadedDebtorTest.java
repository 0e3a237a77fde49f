package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.PATH;

import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.CreditMessage;
import org.keelrow.protocol.party.core.Margins;

/** A hub that owes a payout, on a clock so fast that an overload outlasts the patience. */
class OverloadedDebtorTest {
  private static final int HUB = PATH.getLast();
  private static final int WINDOW = 12;
  private static final Params FAST =
      new Params(1000, 40, WINDOW, 24 * WINDOW, Params.AS_MANY_AS_FIT, 1, 500);
  private static final Margins MARGINS = new Margins(FAST);

  private final Scene scene = new Scene(1, false, FAST);
  private final World world = scene.world;
  private boolean isLate = true;
  private boolean pays;

  @Test
  void aLateHubKeepsItsChannelAndPaysOnceItHasCaughtUp() {
    oweAPayout();
    assertThat(isClosedWithin(4 * MARGINS.patience())).isFalse();
    isLate = false;
    pays = true;

    assertThat(isClosedWithin(MARGINS.overloadWait())).isFalse();
    assertThat(world.host(BOB).leases()).allMatch(lease -> lease.left() == null);
  }

  @Test
  void oneThatSaysItIsLateForEverLosesItsChannelAfterFourMinutesAndPaysInTime() {
    oweAPayout();
    long backBy = world.host(BOB).leases().getFirst().backBy();

    assertThat(isClosedWithin(MARGINS.overloadWait() + WINDOW)).isTrue();
    world.run(backBy - world.height());
    assertThat(world.host(BOB).leases()).allMatch(lease -> lease.left() == null);
  }

  @Test
  void oneThatIsNotLateGainsNothing() {
    isLate = false;
    oweAPayout();
    assertThat(isClosedWithin(MARGINS.patience() + WINDOW)).isTrue();
  }

  private void oweAPayout() {
    long maturity = world.height() + 4 * WINDOW;
    scene.open(4 * WINDOW);
    world.run(WINDOW);
    world.wires.gates.add(this::passes);
    world.run(maturity + 3 - world.height());
  }

  private boolean passes(Wires.Letter letter) {
    if (letter.from() != HUB || letter.to() != BOB) {
      return true;
    } else if (letter.message() instanceof CreditMessage.Grant grant) {
      int rounds = isLate ? CreditMessage.LATE : CreditMessage.MOST;
      var said = new CreditMessage.Grant(grant.role(), grant.bulk(), grant.askedAt(), rounds);
      world.clock.after(1, () -> world.wires.deliver(new Wires.Letter(HUB, BOB, said)));
      return false;
    }
    return pays
        || !(letter.message() instanceof ChannelMessage.Propose
            || letter.message() instanceof ChannelMessage.Accept);
  }

  private boolean isClosedWithin(long blocks) {
    return world.runUntil(blocks, () -> !scene.channel(HUB, BOB).isUsable());
  }
}
