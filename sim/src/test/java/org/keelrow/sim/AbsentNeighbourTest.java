package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.STAKE;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.message.ChannelMessage;

/** One hub is between the two ends, and one of those is away. */
class AbsentNeighbourTest {
  private static final int HUB = Scene.PATH.getFirst();
  private static final int WINDOW = 12;
  private static final int LEASE = 80 * WINDOW;
  private static final int PATIENCE = LEASE / 8;

  /** Under edition 3 the hub withdraws alone instead; see {@link LoneWithdrawalsTest}. */
  private static final String EDITION_2 = "edition-2";

  private final Scene scene =
      new Scene(
          1,
          false,
          new Params(Plan.BLOCK_MS, 40, WINDOW, LEASE, Params.AS_MANY_AS_FIT, 1, 500),
          List.of(),
          Chain.BOOK.latest().numbered(2));
  private final World world = scene.world;

  @BeforeEach
  void begin(TestInfo test) {
    if (!test.getTags().contains(EDITION_2)) {
      world.chain.ledger.adopt(Chain.BOOK.latest());
    }
    lend();
  }

  private void lend() {
    Route route = new Route(List.of(HUB), 0, 0, true);
    scene.done(scene.askToOpen(ALICE, route, new Amounts(STAKE, STAKE), 2 * LEASE));
    world.run(WINDOW);
  }

  @ParameterizedTest
  @ValueSource(ints = {ALICE, BOB})
  void theOtherRepaysAHandOffThatTheOperatorAsksFor(int away) {
    world.host(away).kill();
    scene.clients.ask(HUB, new Command.HandOff(lease().address()));
    assertRepaidInTheWindow();
  }

  @Test
  void theOtherRepaysAHubThatDeclinedToRenew() {
    scene.done(scene.clients.ask(HUB, new Command.DeclineRenewal(lease().address())));
    assertThat(world.runUntil(LEASE, () -> lease().reason().contains("not renewed"))).isTrue();
    world.host(ALICE).kill();
    assertRepaidInTheWindow();
  }

  @Test
  void theOtherRepaysAHubThatRestartedAfterTheRenewalFailed() {
    scene.reprice(HUB, 200_000);
    world.host(ALICE).kill();
    assertThat(world.runUntil(LEASE, () -> lease().stage() != LeaseView.Stage.ACTIVE)).isTrue();
    world.run(1);
    scene.restart(HUB);
    assertRepaidInTheWindow();
  }

  @Test
  void aHubThatWasPausedGivesANeighbourThatCameBackTimeToPay() {
    world.host(ALICE).kill();
    scene.done(scene.clients.ask(BOB, new Command.HandOff(lease().address())));
    world.run(2 * WINDOW);
    assertThat(scene.summary(HUB).recovering()).isPositive();
    long resumes = world.clock.now() + 2L * PATIENCE * Clock.BLOCK;
    world.host(HUB).feedFrozenUntil = resumes;
    world.wires.gates.add(
        letter -> letter.to() != HUB || world.clock.now() > resumes + Clock.BLOCK);
    world.run(2 * PATIENCE - 2 * WINDOW);
    world.host(ALICE).start();
    world.run(4 * WINDOW);
    assertThat(scene.summary(HUB).recovering()).isZero();
    scene.assertEveryChannelIsOpen();
  }

  @Test
  void aHubWaitsForInterestUntilTheEndIsBack() {
    handOffWithInterestOwed();
    world.run(2 * PATIENCE);
    world.host(ALICE).start();
    world.run(4 * WINDOW);
    assertThat(scene.summary(HUB).reserved()).isZero();
    scene.assertEveryChannelIsOpen();
  }

  @Test
  @Tag(EDITION_2)
  void aHubCollectsInterestFromAnEndThatStaysAwayForAWholeLease() {
    handOffWithInterestOwed();
    world.run(LEASE - 3 * WINDOW);
    scene.assertEveryChannelIsOpen();
    world.run(7 * WINDOW);
    assertCollectedOnTheLedger();
  }

  @Test
  void aHubCollectsInterestSoonerFromAnEndThatIsThereAndRefuses() {
    handOffWithInterestOwed();
    int channel = scene.channel(HUB, ALICE).id();
    for (int block = 0; block < PATIENCE + 4 * WINDOW; block++) {
      world.host(HUB).receive(ALICE, new ChannelMessage.Ping(channel, false));
      world.run(1);
    }
    assertCollectedOnTheLedger();
  }

  @Test
  void aHubFindsOutByItsOwnPingsThatAnEndIsThereAndRefuses() {
    handOffWithInterestOwed();
    world.wires.gates.add(
        letter ->
            letter.message() instanceof ChannelMessage.Ping ping
                ? letter.from() != ALICE || !ping.wantsReply()
                : letter.from() != ALICE && letter.to() != ALICE);
    world.chain.heldUp = sender -> sender == ALICE;
    world.host(ALICE).start();
    world.run(PATIENCE + 2 * WINDOW);
    assertCollectedOnTheLedger();
  }

  @Test
  @Tag(EDITION_2)
  void theAbsentEndsNewestLeaseHasRunOutBeforeItsChannelIsClosedForInterest() {
    Hash older = lease().address();
    world.run(LEASE / 4);
    lend();
    scene.declineRenewals(HUB);
    world.host(ALICE).kill();
    scene.clients.ask(HUB, new Command.HandOff(older));
    assertThat(world.runUntil(2 * LEASE, () -> !scene.channel(HUB, ALICE).isUsable())).isTrue();
    assertThat(world.host(HUB).leases()).hasSize(2).allMatch(lease -> lease.verdict() != null);
  }

  @Test
  void aHubWithdrawsItsInterestAloneNoLaterThanItWasPromised() {
    world.run(LEASE / 4);
    long whileLive = lease().backBy();
    world.host(ALICE).kill();
    world.host(BOB).kill();
    scene.clients.ask(HUB, new Command.HandOff(lease().address()));
    assertThat(world.runUntil(LEASE, () -> lease().verdict() != null)).isTrue();
    long promised = Math.min(whileLive, lease().backBy());
    world.host(BOB).start();
    world.run(promised - world.height());

    assertThat(world.host(HUB).withdrawnAlone(scene.channel(HUB, ALICE).id()))
        .isPositive()
        .isEqualTo(scene.summary(HUB).reserved() + scene.summary(HUB).recovering());
    scene.assertEveryChannelIsOpen();
  }

  @Test
  @Tag(EDITION_2)
  void aHubIsNotPromisedItsInterestSoonerThanItMayWaitForIt() {
    world.run(LEASE / 4);
    long whileLive = lease().backBy();
    long deadline = world.height() + LEASE / 2;
    assertThat(whileLive).isGreaterThan(deadline + LEASE);
    world.host(ALICE).kill();
    world.host(BOB).kill();
    scene.clients.ask(HUB, new Command.HandOff(lease().address()));
    assertThat(world.runUntil(LEASE, () -> lease().verdict() != null)).isTrue();
    long promised = lease().backBy();
    world.host(BOB).start();
    assertThat(world.runUntil(2 * LEASE, () -> scene.summary(HUB).reserved() == 0)).isTrue();
    assertThat(world.height()).isLessThanOrEqualTo(promised);
  }

  @Test
  void aRebalancingThatIsNeverSignedMakesWayForTheOwnersWithdrawal() {
    rebalanceWithoutAlice();
    int channel = scene.channel(HUB, ALICE).id();
    scene.clients.ask(HUB, new Command.Withdraw(channel, 1));
    world.run(5 * WINDOW);
    assertThat(scene.channel(HUB, ALICE).withdrawn().total()).isEqualTo(1);

    world.host(ALICE).start();
    world.run(3 * WINDOW);
    assertThat(scene.channel(HUB, ALICE).withdrawn().total()).isGreaterThan(STAKE);
  }

  @Test
  void aRebalancingThatIsNeverSignedMakesWayForALoneWithdrawal() {
    world.run(LEASE / 4);
    rebalanceWithoutAlice();
    scene.done(scene.clients.ask(BOB, new Command.HandOff(lease().address())));
    world.run(PATIENCE + 6 * WINDOW);
    scene.assertEveryChannelIsOpen();
    assertThat(world.host(HUB).withdrawnAlone(scene.channel(HUB, ALICE).id())).isPositive();
  }

  @Test
  void theOwnersWithdrawalsInARowMakeWayForALoneWithdrawal() {
    world.host(ALICE).kill();
    int channel = scene.channel(HUB, ALICE).id();
    scene.clients.ask(BOB, new Command.HandOff(lease().address()));

    Command withdraw = new Command.Withdraw(channel, 1);
    Clients.Request[] last = {scene.clients.ask(HUB, withdraw)};
    world.clock.every(
        Clock.BLOCK / 4,
        () -> {
          last[0] = last[0].hasEnded() ? scene.clients.ask(HUB, withdraw) : last[0];
          return true;
        });
    world.run(PATIENCE + 6 * WINDOW);

    scene.assertEveryChannelIsOpen();
    assertThat(world.host(HUB).withdrawnAlone(channel)).isGreaterThanOrEqualTo(2 * STAKE);
  }

  private void rebalanceWithoutAlice() {
    world.host(ALICE).kill();
    Policy usual = world.host(HUB).policy;
    var policy = new Policy(usual.trading(), usual.lending(), new Policy.Rebalancing(0, STAKE));
    scene.done(scene.clients.ask(HUB, new Command.SetPolicy(policy)));
    world.run(2);
  }

  private void handOffWithInterestOwed() {
    world.run(LEASE / 4);
    world.host(ALICE).kill();
    scene.clients.ask(HUB, new Command.HandOff(lease().address()));
    assertRepaidInTheWindow();
    assertThat(scene.summary(HUB).reserved()).as("the interest that it is owed").isPositive();
  }

  private void assertCollectedOnTheLedger() {
    assertThat(scene.channel(HUB, ALICE).closed()).isTrue();
    assertThat(scene.summary(HUB).reserved()).isZero();
  }

  private void assertRepaidInTheWindow() {
    assertThat(world.runUntil(LEASE, () -> lease().status() != null)).isTrue();
    assertThat(requireNonNull(lease().status()).pot()).isNotNull();
    world.run(2 * WINDOW);
    assertThat(scene.summary(HUB).recovering()).isZero();
    scene.assertEveryChannelIsOpen();
  }

  private LeaseView lease() {
    return world.host(HUB).leases().getFirst();
  }
}
