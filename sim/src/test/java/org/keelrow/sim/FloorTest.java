package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.Withdrawal;
import org.keelrow.protocol.message.ChannelMessage;

/** A withdrawal cannot retire the version that its co-signer holds. */
class FloorTest {
  private static final int HUB = PATH.getFirst();

  private final Scene scene = Scene.withCheats(List.of(ALICE));
  private final World world = scene.world;

  @Test
  void aHubCosignsAFloorUpToItsOwnVersionAndNoHigher() {
    scene.open(LEASE);
    world.run(2);
    long held = requireNonNull(world.host(HUB).views().channel(channel().id())).version().number();

    withdrawACent(held + 1);
    assertThat(channel().floor()).isZero();

    withdrawACent(held);
    assertThat(channel().floor()).isEqualTo(held).isPositive();
  }

  private void withdrawACent(long floor) {
    Side side = channel().sideOf(ALICE);
    Withdrawal withdrawal = new Withdrawal(channel().id(), side, 1, floor, world.height() + WINDOW);
    Signature own = Stamps.keyOf(ALICE).sign(withdrawal.digest(world.network.id()));
    world.wires.gates.add(
        letter -> {
          if (letter.from() == HUB
              && letter.message() instanceof ChannelMessage.Withdraw cosigned
              && cosigned.withdrawal().equals(withdrawal)) {
            world.chain.submitNow(
                ALICE, new Item.Withdraw(Cosigned.of(withdrawal, side, own, cosigned.signature())));
          }
          return true;
        });
    world.wires.deliver(
        new Wires.Letter(ALICE, HUB, new ChannelMessage.Withdraw(0, withdrawal, own)));
    world.run(2);
  }

  private Status.Channel channel() {
    return scene.channel(ALICE, HUB);
  }
}
