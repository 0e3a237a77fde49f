package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.STAKE;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Summary;
import org.keelrow.protocol.doc.Amounts;

/** However late a fast hand-off's pot is judged, a hub's wait for a neighbour does not restart. */
@ParameterizedClass
@ValueSource(ints = {2, 3})
class LateVerdictsTest {
  private static final int HUB = Scene.PATH.getFirst();
  private static final int WINDOW = 12;
  private static final int LEASE = 80 * WINDOW;
  private static final int PATIENCE = LEASE / 8;

  private final Scene scene;
  private final World world;

  private long handedOff;
  private long promised;

  LateVerdictsTest(int edition) {
    scene =
        new Scene(
            1,
            false,
            new Params(Plan.BLOCK_MS, 40, WINDOW, LEASE, Params.AS_MANY_AS_FIT, 1, 500),
            List.of(),
            Chain.BOOK.latest().numbered(edition));
    world = scene.world;
  }

  @BeforeEach
  void lend() {
    Route route = new Route(List.of(HUB), 0, 0, true);
    scene.done(scene.askToOpen(ALICE, route, new Amounts(STAKE, STAKE), 3 * LEASE));
    world.run(LEASE / 4);
  }

  @Test
  void interestComesWhenPromisedIfTheHubHasToClaimThePot() {
    aliceHandsOffAndLeaves();
    assertPaidBetween(handedOff + LEASE, promised, ALICE);
  }

  @ParameterizedTest
  @ValueSource(ints = {PATIENCE / 2, PATIENCE - 3 * WINDOW})
  void interestComesWhenPromisedIfTheSenderClaimsThePotLate(int blocks) {
    aliceHandsOffAndLeaves();
    aliceClaimsThePotAfter(blocks);
    assertPaidBetween(handedOff + LEASE, promised, ALICE);
  }

  @ParameterizedTest
  @ValueSource(ints = {PATIENCE / 2, PATIENCE - 3 * WINDOW})
  void principalComesAfterOneWaitIfTheSenderClaimsThePotLate(int blocks) {
    world.host(BOB).kill();
    aliceHandsOffAndLeaves();
    aliceClaimsThePotAfter(blocks);
    assertPaidBetween(handedOff + PATIENCE, handedOff + PATIENCE + 8 * WINDOW, BOB);
  }

  private void aliceHandsOffAndLeaves() {
    world.host(ALICE).kill();
    handedOff = world.height();
    assertThat(world.chain.submitNow(ALICE, new Item.FastHandOff(lease().terms(), 0))).isNull();
    world.run(WINDOW);
    promised = lease().backBy();
  }

  private void aliceClaimsThePotAfter(int blocks) {
    world.run(blocks);
    if (withdrawsAlone() && lease().verdict() != null) {
      return; // The hub has claimed it, in order to withdraw its principal.
    }
    Item claim = new Item.ClaimPot(lease().address(), lease().term());
    assertThat(world.chain.submitNow(ALICE, claim)).isNull();
  }

  /** A hub that can withdraw alone closes no channel, and so has no reason to wait. */
  private void assertPaidBetween(long earliest, long latest, int debtor) {
    if (withdrawsAlone()) {
      world.run(latest - world.height());
      long withdrawn = world.host(HUB).withdrawnAlone(scene.channel(HUB, debtor).id());
      Summary owed = scene.summary(HUB);
      assertThat(withdrawn)
          .isPositive()
          .isEqualTo(debtor == ALICE ? owed.reserved() : owed.recovering());
      scene.assertEveryChannelIsOpen();
      return;
    }
    world.run(earliest - world.height());
    assertThat(scene.channel(HUB, debtor).isUsable()).isTrue();
    assertThat(owes(debtor)).isTrue();
    assertThat(world.runUntil(2 * LEASE, () -> !owes(debtor))).isTrue();
    assertThat(world.height()).isLessThanOrEqualTo(latest);
  }

  private boolean withdrawsAlone() {
    return world.chain.ledger.rules().edition().hasLoneWithdrawals();
  }

  private boolean owes(int debtor) {
    return world.host(HUB).leases().stream()
        .anyMatch(lease -> (debtor == ALICE ? lease.left() : lease.right()) != null);
  }

  private LeaseView lease() {
    return world.host(HUB).leases().getFirst();
  }
}
