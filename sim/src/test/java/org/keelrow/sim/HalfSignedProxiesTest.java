package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.STAKE;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.ChannelView;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.message.ChannelMessage;

/** A proxy or a top-up that one neighbour has signed, and whose lease ends before it counts. */
class HalfSignedProxiesTest {
  private static final int HUB = Scene.PATH.getFirst();
  private static final int WINDOW = 12;
  private static final int PATIENCE = 20 * WINDOW;
  private static final int LEASE = 8 * PATIENCE;

  private final Scene scene =
      new Scene(
          1, false, new Params(Plan.BLOCK_MS, 40, WINDOW, LEASE, Params.AS_MANY_AS_FIT, 1, 500));
  private final World world = scene.world;
  private final List<Wires.Letter> held = new ArrayList<>();
  private boolean silent = true;

  @ParameterizedTest
  @CsvSource({"2,1", "0,2"})
  void aNeighbourWhoseAcceptanceComesLongAfterTheVerdictGetsTimeToPay(int proposer, int sleeper) {
    silenceFromItsAcceptance(sleeper, proposer);
    askToOpen();
    voidTheLease();
    // An end waits for its hub no longer than this, and a hub for 90 days.
    world.run(proposer == HUB ? 3 * PATIENCE : PATIENCE - WINDOW / 2);

    world.wires.deliver(held.getFirst());
    world.run(WINDOW);
    assertThat(lease(proposer).locked()).as("the proxy counts").isGreaterThanOrEqualTo(STAKE);
    assertThat(lease(proposer).backBy()).isGreaterThan(world.height());
    silent = false;
    world.run(4 * WINDOW);

    assertThat(world.host(proposer).leases())
        .noneMatch(lease -> lease.verdict() != null && lease.locked() > 0);
    assertThat(scene.channel(proposer, sleeper).isUsable()).isTrue();
  }

  @Test
  void aHubWithdrawsAloneFromASleeperThatWokeOnlyToAccept() {
    silenceFromItsAcceptance(BOB, HUB);
    askToOpen();
    voidTheLease();
    world.run(3 * PATIENCE);

    world.wires.deliver(held.getFirst());
    world.run(PATIENCE);

    assertThat(world.host(HUB).withdrawnAlone(scene.channel(HUB, BOB).id())).isEqualTo(STAKE);
    scene.assertEveryChannelIsOpen();
  }

  @Test
  void aLateVerdictDoesNotStartAnEndsWaitAgain() {
    silenceFromItsAcceptance(HUB, ALICE);
    world.chain.heldUp = sender -> sender != ALICE;
    askToOpen();
    world.run(2 * WINDOW);
    long promised = halfSignedBackBy();
    world.run(PATIENCE - 4 * WINDOW);

    voidTheLease();
    world.run(promised - world.height());

    assertThat(scene.channel(ALICE, HUB).closed()).isTrue();
  }

  @Test
  void anEndGetsBackTheTopUpOfAProxyThatOwesItNothing() {
    scene.reprice(HUB, 0);
    scene.done(askToOpen());
    scene.reprice(HUB, 50_000);
    silenceFromItsAcceptance(HUB, ALICE);
    assertThat(world.runUntil(2 * LEASE, () -> lease(ALICE).verdict() != null)).isTrue();
    world.run(2 * WINDOW);
    assertThat(lease(ALICE).locked()).isZero();

    world.run(halfSignedBackBy() - world.height());

    assertThat(scene.channel(ALICE, HUB).closed()).isTrue();
  }

  /** The party goes off as its acceptance leaves, and that letter is held. */
  private void silenceFromItsAcceptance(int party, int neighbour) {
    world.wires.gates.add(
        letter -> {
          boolean between = letter.from() == party && letter.to() == neighbour;
          if (between && held.isEmpty() && letter.message() instanceof ChannelMessage.Accept) {
            held.add(letter);
            world.clock.after(0, world.host(party)::kill);
          }
          return !between || held.isEmpty() || !silent;
        });
    world.chain.watchers.add(
        _ -> {
          if (!silent) {
            world.host(party).start();
          }
        });
  }

  private Clients.Request askToOpen() {
    return scene.askToOpen(
        ALICE, new Route(List.of(HUB), 0, 0, true), new Amounts(STAKE, STAKE), 3 * LEASE);
  }

  private void voidTheLease() {
    world.run(WINDOW + 2);
    world.chain.submitNow(HUB, new Item.ClaimLease(terms(), null));
    assertThat(
            world.runUntil(
                2 * WINDOW,
                () ->
                    lease(ALICE).status() != null
                        && requireNonNull(lease(ALICE).status()).verdict() != null))
        .isTrue();
  }

  private long halfSignedBackBy() {
    var views = world.host(ALICE).views();
    ChannelView channel = requireNonNull(views.channel(scene.channel(ALICE, HUB).id()));
    assertThat(channel.halfSigned()).isPositive();
    long promised = views.halfSignedBackBy(channel, world.height());
    assertThat(promised).isLessThanOrEqualTo(world.height() + PATIENCE + 11 * WINDOW);
    return promised;
  }

  private LeaseTerms terms() {
    return world.archive.leases.values().iterator().next();
  }

  private LeaseView lease(int party) {
    return requireNonNull(world.host(party).views().lease(terms().address()));
  }
}
