package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.PATH;

import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.message.LeaseMessage;

/** A hub whose node stops reading its mail, just as a complete renewal reaches it. */
class BehindHubTest {
  private static final int HUB = PATH.getLast();
  private static final int WINDOW = 12;
  private static final int LEASE = 80 * WINDOW;

  private final Scene scene =
      new Scene(
          1, false, new Params(Plan.BLOCK_MS, 40, WINDOW, LEASE, Params.AS_MANY_AS_FIT, 1, 500));
  private final World world = scene.world;
  private long deadline;
  private long giveUp;

  @Test
  void itDoesNotGiveUpARenewalThatLiesInItsOwnMail() {
    fallBehindFor(4 * WINDOW);
    world.run(giveUp + 3 * WINDOW - world.height());
    assertThat(term().deadline()).isEqualTo(deadline);
    assertThat(lease().stage()).isEqualTo(LeaseView.Stage.ACTIVE);

    world.run(3 * WINDOW);
    assertThat(term().deadline()).isGreaterThan(deadline);
    assertThat(lease().stage()).isEqualTo(LeaseView.Stage.ACTIVE);
    world.run(4 * LEASE);
    scene.awaitTheEnd();
    scene.audit();
  }

  @Test
  void itStillHandsOffInTimeIfItStaysBehind() {
    fallBehindFor(LEASE);
    world.run(deadline - WINDOW - world.height());
    assertThat(requireNonNull(lease().status()).pot()).isNotNull();
  }

  private void fallBehindFor(int blocksPastGivingUp) {
    scene.open(4 * LEASE);
    world.run(WINDOW);
    deadline = term().deadline();
    long renewAt = (term().from() + deadline) / 2;
    giveUp = renewAt + (deadline - renewAt) / 4;
    long until = world.clock.now() + (giveUp + blocksPastGivingUp - world.height()) * Clock.BLOCK;
    world.wires.gates.add(
        letter -> {
          if (letter.to() == HUB && letter.message() instanceof LeaseMessage.Complete) {
            world.host(HUB).mailUnreadUntil = until;
          }
          return true;
        });
  }

  private LeaseView lease() {
    return world.host(HUB).leases().getFirst();
  }

  private LeaseVersion.Active term() {
    return (LeaseVersion.Active) requireNonNull(lease().term()).version();
  }
}
