package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.LeaseMessage;

/** A neighbour that cannot pay without a verdict keeps its channel, however late its claim is. */
class ArrearsTest {
  private static final int HUB = PATH.getFirst();
  private static final int NEXT = PATH.getLast();
  private static final int PATIENCE = 12 * WINDOW;
  private static final int LEASE = 8 * PATIENCE;

  private final Scene scene = new Scene(1, 40, false, LEASE);
  private final World world = scene.world;

  @Test
  void aTornOpenClosesNoChannelWhileTheNeighboursClaimWaits() {
    tearAnOpen();

    world.run(PATIENCE + 8L * WINDOW);

    assertThat(scene.summary(HUB).recovering()).isZero();
    scene.assertEveryChannelIsOpen();
  }

  @Test
  void aPotClosesNoChannelWhileTheNeighboursClaimWaits() {
    List<Wires.Letter> withheld = new ArrayList<>();
    askToOpen();
    world.run(WINDOW);
    // The next hub signs a dearer renewal that this one never does, so only this one knows how it
    // ends.
    scene.reprice(NEXT, 200_000);
    world.wires.gates.add(
        letter ->
            !(letter.to() == HUB
                && letter.message() instanceof LeaseMessage.Signatures
                && withheld.add(letter)));
    assertThat(world.runUntil(LEASE, () -> !withheld.isEmpty())).isTrue();
    world.chain.heldUp = sender -> sender != HUB;
    assertThat(world.chain.submitNow(ALICE, new Item.FastHandOff(terms(), 0))).isNull();
    world.run(WINDOW);
    assertThat(lease().right()).isNotNull();

    world.run(PATIENCE + 8L * WINDOW);

    assertThat(lease().right()).isNull();
    scene.assertEveryChannelIsOpen();
  }

  @Test
  void aNeighbourThatHasTheVerdictAndStillRefusesIsNotWaitedForAgain() {
    tearAnOpen();
    world.wires.gates.add(
        letter ->
            letter.from() != NEXT
                || !(letter.message() instanceof ChannelMessage.Propose
                    || letter.message() instanceof ChannelMessage.Accept));
    long promised = lease().backBy();
    long bound = new PromisedHeights(world, world.host(HUB)).bound(terms().address(), false);

    long repaidBy = terms().armBy() + PATIENCE + 8L * WINDOW;
    world.run(repaidBy - world.height());

    // The promise also allows three windows for a neighbour that comes and goes.
    assertThat(promised).isBetween(repaidBy, Math.min(bound, repaidBy + 3L * WINDOW));
    assertThat(scene.channel(HUB, NEXT).closed()).isTrue();
    assertThat(scene.summary(HUB).recovering()).isZero();
  }

  /** The signatures get as far as the next hub, and nobody's claim but this hub's is heard. */
  private void tearAnOpen() {
    world.chain.heldUp = sender -> sender != HUB;
    world.wires.gates.add(
        letter -> letter.to() != HUB || !(letter.message() instanceof LeaseMessage.Signatures));
    askToOpen();
    world.run(WINDOW + 2L);
    assertThat(scene.summary(HUB).recovering()).isPositive();
  }

  private void askToOpen() {
    scene.askToOpen(ALICE, new Route(PATH, 0, 0, true), new Amounts(STAKE, STAKE), 2L * LEASE);
  }

  private LeaseTerms terms() {
    return world.archive.leases.values().iterator().next();
  }

  private LeaseView lease() {
    return requireNonNull(world.host(HUB).views().lease(terms().address()));
  }
}
