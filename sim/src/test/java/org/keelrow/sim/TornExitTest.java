package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.STAKE;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.message.LeaseMessage;

/** How long the next hub waits when a path's first hub dies after an open, or during one. */
@ParameterizedClass
@ValueSource(ints = {2, 3})
class TornExitTest {
  private static final int WINDOW = 30;
  private static final int DEAD = PATH.getFirst();
  private static final int NEXT = PATH.getLast();

  private final Scene scene;

  TornExitTest(int edition) {
    scene =
        new Scene(
            1,
            false,
            new Params(Plan.BLOCK_MS, 40, WINDOW, 600, Params.AS_MANY_AS_FIT, 1, 500),
            List.of(),
            Chain.BOOK.latest().numbered(edition));
  }

  @Test
  void aLeaseThatEveryoneHoldsIsHandedOffAtOnce() {
    long left = openAndLeave();

    assertThat(potHeight() - left).isLessThanOrEqualTo(2);
  }

  /** The next hub is first in line, and the first end would wait two thirds of a window for it. */
  @Test
  void aTermThatTheDeadHubNeverPassedOnIsFetchedFromTheFirstEnd() {
    lose(LeaseMessage.Complete.class, DEAD);
    long left = openAndLeave();

    assertThat(potHeight() - left).isLessThanOrEqualTo(2);
    scene.world.run(2);
    assertThat(lease().right()).isNull();
  }

  /** The dead hub is owed more of the proxy, by its interest reserve. */
  @Test
  void anOpenThatTheNextHubSignedComesBackAWindowAfterItCanBeClaimed() {
    lose(LeaseMessage.Signatures.class, DEAD);
    long left = openAndLeave();

    assertThat(lease().halfSigned()).isNotNull();
    assertRefundedInAWindow(left);
  }

  /** Its proxy with the dead hub needs a verdict, and the claim does not wait for the close. */
  @Test
  void soDoesOneThatItNeverSigned() {
    lose(LeaseMessage.Signatures.class, BOB);
    open();
    scene.world.host(DEAD).kill();
    scene.world.run(WINDOW - 4);
    long left = leave();

    assertThat(lease().halfSigned()).isNull();
    assertRefundedInAWindow(left);
  }

  /** Before edition 3, that window cannot open until arm-by. */
  private void assertRefundedInAWindow(long left) {
    boolean atOnce = scene.world.chain.ledger.rules().edition().hasTail();
    long voided = (atOnce ? left : lease().terms().armBy()) + WINDOW;
    assertThat(lease().locked()).isPositive();
    assertThat(scene.world.runUntil(3 * WINDOW, this::hasNothingLocked)).isTrue();
    assertThat(scene.world.height()).isBetween(voided, voided + 6);
  }

  private boolean hasNothingLocked() {
    return scene.world.host(NEXT).leases().stream().allMatch(lease -> lease.locked() == 0);
  }

  private void lose(Class<? extends LeaseMessage> kind, int from) {
    scene.world.wires.gates.add(
        letter -> !(letter.from() == from && kind.isInstance(letter.message())));
  }

  private void open() {
    scene.askToOpen(ALICE, Route.via(PATH), new Amounts(STAKE, STAKE), 1000);
    scene.world.run(2);
    assertThat(scene.world.host(BOB).leases()).hasSize(1);
  }

  /** Returns the height at which the dead hub's neighbours were told to leave it. */
  private long openAndLeave() {
    open();
    scene.world.host(DEAD).kill();
    return leave();
  }

  private long leave() {
    for (int neighbour : List.of(ALICE, NEXT)) {
      scene.clients.ask(
          neighbour, new Command.CloseChannel(scene.channel(neighbour, DEAD).id(), ""));
    }
    return scene.world.height();
  }

  private long potHeight() {
    assertThat(scene.world.runUntil(3 * WINDOW, () -> hasPot(lease().status()))).isTrue();
    return requireNonNull(requireNonNull(lease().status()).pot()).height();
  }

  private static boolean hasPot(Status.@Nullable Lease status) {
    return status != null && status.pot() != null;
  }

  private LeaseView lease() {
    return scene.world.host(NEXT).leases().getFirst();
  }
}
