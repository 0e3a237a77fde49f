package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.PATH;

import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.LeaseMessage;

/** An end that wakes to a payout which is long overdue first gives its hub the time to pay. */
class WakingEndTest {
  private static final int HUB = PATH.getFirst();
  private static final int WINDOW = 12;
  private static final int PATIENCE = 20 * WINDOW;
  private static final int LEASE = 8 * PATIENCE;
  private static final int NAP = 2 * PATIENCE;

  enum Absence {
    PAUSE_AND_EVERY_BLOCK,
    PAUSE_AND_A_SNAPSHOT,
    RESTART
  }

  private final Scene scene =
      new Scene(
          1, false, new Params(Plan.BLOCK_MS, 40, WINDOW, LEASE, Params.AS_MANY_AS_FIT, 1, 500));
  private final World world = scene.world;
  private Predicate<Wires.Letter> isLost = _ -> false;

  WakingEndTest() {
    world.wires.gates.add(letter -> !isLost.test(letter));
  }

  @ParameterizedTest
  @EnumSource
  void itIsSlowToCatchUp(Absence absence) {
    beOwedAPayout();
    long caughtUpAt = leave(absence) + 2 * WINDOW;
    isLost = letter -> letter.to() == ALICE && world.height() < caughtUpAt;
    assertPaidAfter(caughtUpAt);
  }

  /** It has saved the verdict, with the date of its block, before it is given the later blocks. */
  @Test
  void itNoticesAPauseInWhichNothingWasDue() {
    Hash lease = lend();
    world.run(PATIENCE);
    long wakesAt = leave(Absence.PAUSE_AND_EVERY_BLOCK);
    handOff(lease);
    world.run(6 * WINDOW);
    world.host(ALICE).feedFrozenUntil += Clock.BLOCK;
    assertPaidAfter(wakesAt);
  }

  @ParameterizedTest
  @EnumSource
  void itWaitsOutItsHubsLoneWithdrawal(Absence absence) {
    Hash later = lend();
    beOwedAPayout();
    long wakesAt = leave(absence);
    world.run(wakesAt - 2 * WINDOW - world.height());
    world.chain.heldUp = sender -> sender == HUB;
    handOff(later);
    world.run(wakesAt - 1 - world.height());
    world.chain.heldUp = _ -> false;
    assertThat(world.runUntil(WINDOW, () -> channel().lone().window() != null)).isTrue();
    assertPaidAfter(wakesAt);
  }

  @ParameterizedTest
  @EnumSource
  void itStillHasItsMoneyWhenPromisedFromAHubThatRefuses(Absence absence) {
    beOwedAPayout();
    var lease = world.host(ALICE).leases().getFirst();
    world.run(lease.waitsFrom() + PATIENCE - WINDOW - world.height());
    leave(absence, WINDOW - 1);
    world.run(lease.backBy() - world.height());
    assertThat(channel().closed()).isTrue();
    assertThat(world.host(ALICE).leases().getFirst().right()).isNull();
  }

  @ParameterizedTest
  @EnumSource
  void aBriefAbsenceAddsOnlyAWindow(Absence absence) {
    beOwedAPayout();
    var lease = world.host(ALICE).leases().getFirst();
    long waitEnds = lease.waitsFrom() + PATIENCE;
    world.run(waitEnds - WINDOW - world.height());
    leave(absence, WINDOW - 1);
    world.run(waitEnds + WINDOW + WINDOW / 2 - world.height());
    assertThat(channel().isUsable()).isFalse();
    assertThat(lease.backBy()).isLessThanOrEqualTo(waitEnds + 4 * WINDOW);
  }

  @Test
  void anEndThatNeverSleptHasATornOpensStakeWhenPromised() {
    assertRefundedBy(tearAnOpen().backBy());
  }

  @ParameterizedTest
  @ValueSource(ints = {-2, 1, 3})
  void aBriefRestartAroundALateVerdictKeepsThePromise(int windowsAfterTheClaim) {
    LeaseView lease = tearAnOpen();
    world.run(lease.waitsFrom() + PATIENCE + windowsAfterTheClaim * WINDOW - world.height());
    leave(Absence.RESTART, 2);
    assertRefundedBy(lease.backBy());
  }

  @ParameterizedTest
  @ValueSource(ints = {-WINDOW, WINDOW})
  void aStopForMostOfTheWaitIsASleep(int blocksAfterTheWait) {
    beOwedAPayout();
    long waitEnds = world.host(ALICE).leases().getFirst().waitsFrom() + PATIENCE;
    long wakesAt = leave(Absence.RESTART, (int) (waitEnds + blocksAfterTheWait - world.height()));
    isLost = letter -> letter.to() == ALICE && world.height() < wakesAt + 3 * WINDOW;
    assertPaidAfter(wakesAt);
  }

  @ParameterizedTest
  @EnumSource
  void aRestartDoesNotForgetASleep(Absence absence) {
    Hash lease = lend();
    long wakesAt = leave(absence);
    handOff(lease);
    isLost = letter -> letter.to() == ALICE && world.height() < wakesAt + 3 * WINDOW;
    world.run(wakesAt + 3 - world.height());
    leave(Absence.RESTART, 1);
    assertPaidAfter(wakesAt);
  }

  @ParameterizedTest
  @CsvSource({"RESTART, 1", "RESTART, 99", "PAUSE_AND_EVERY_BLOCK, 99", "PAUSE_AND_A_SNAPSHOT, 99"})
  void shortRunsAddUpAgainstAHubThatRefuses(Absence absence, int blocksAway) {
    beOwedAPayout();
    world.run(leave(absence, NAP) + 3 * WINDOW - world.height());
    assertThat(channel().isUsable()).isTrue();
    world.run(leave(absence, blocksAway) + 3 * WINDOW - world.height());
    assertThat(channel().isUsable()).isFalse();
  }

  @ParameterizedTest
  @EnumSource
  void whatItPromisesOnWakingAllowsForItsWaits(Absence absence) {
    beOwedAPayout();
    world.run(leave(absence, NAP) + 3 - world.height());
    assertRefundedBy(world.host(ALICE).leases().getFirst().backBy());
  }

  @ParameterizedTest
  @EnumSource
  void whatItPromisesOnWakingToATornOpenAllowsForItsWaits(Absence absence) {
    tearAnOpen();
    world.run(leave(absence, NAP) + 3 - world.height());
    assertRefundedBy(world.host(ALICE).leases().getFirst().backBy());
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 12, 30})
  void itIsSlowerToReadItsMailThanItsWaitAfterWaking(int windows) {
    beOwedAPayout();
    long caughtUpAt = leave(Absence.PAUSE_AND_EVERY_BLOCK) + (long) windows * WINDOW;
    readNoMailUntil(caughtUpAt);
    assertPaidAfter(caughtUpAt);
  }

  @Test
  void aPayoutThatWaitsInItsOwnUnreadMailIsNotOverdue() {
    beOwedAPayout();
    long waitEnds = world.host(ALICE).leases().getFirst().waitsFrom() + PATIENCE;
    world.run(waitEnds - 3 * WINDOW - world.height());
    isLost = _ -> false;
    readNoMailUntil(waitEnds + 6 * WINDOW);
    assertPaidAfter(waitEnds + 6 * WINDOW);
  }

  @Test
  void unreadMailPutsOffItsClaimByOneMoreWaitAtMost() {
    beOwedAPayout();
    world.host(HUB).kill();
    long waitEnds = world.host(ALICE).leases().getFirst().waitsFrom() + PATIENCE;
    world.run(waitEnds - 3 * WINDOW - world.height());
    keepMailOldUntil(waitEnds + PATIENCE - 2 * WINDOW);
    assertThat(channel().isUsable()).isTrue();
    keepMailOldUntil(waitEnds + PATIENCE + 2 * WINDOW);
    assertThat(channel().isUsable()).isFalse();
  }

  /** Its node is never so far behind that it counts as asleep. */
  private void keepMailOldUntil(long height) {
    while (world.height() < height) {
      readNoMailUntil(world.height() + WINDOW);
      world.host(ALICE).receive(HUB, new ChannelMessage.Ping(channel().id(), false));
      world.run(WINDOW);
    }
  }

  private void readNoMailUntil(long height) {
    world.host(ALICE).mailUnreadUntil = world.clock.now() + (height - world.height()) * Clock.BLOCK;
  }

  private LeaseView tearAnOpen() {
    world.run(PATIENCE);
    isLost = letter -> letter.to() == ALICE && letter.message() instanceof LeaseMessage.Signatures;
    scene.askToOpen(LEASE);
    world.run(3);
    world.hosts.stream().filter(host -> host.account != ALICE).forEach(Host::kill);
    world.run(3 * WINDOW);
    LeaseView lease = world.host(ALICE).leases().getFirst();
    assertThat(lease.right()).isNotNull();
    return lease;
  }

  private void assertRefundedBy(long height) {
    world.run(height - world.height());
    assertThat(channel().closed()).isTrue();
    assertThat(world.host(ALICE).leases()).allMatch(each -> each.right() == null);
  }

  private void beOwedAPayout() {
    Hash lease = lend();
    isLost =
        letter ->
            letter.message() instanceof ChannelMessage.Propose about
                && about.channel() == channel().id();
    handOff(lease);
    world.run(3 * WINDOW);
  }

  private long leave(Absence absence) {
    long wakesAt = leave(absence, NAP);
    isLost = letter -> letter.to() == ALICE && world.height() < wakesAt;
    return wakesAt;
  }

  private long leave(Absence absence, int blocks) {
    Host alice = world.host(ALICE);
    if (absence == Absence.RESTART) {
      alice.kill();
      world.clock.after(blocks * Clock.BLOCK, alice::start);
    } else {
      alice.getsEveryBlock = absence == Absence.PAUSE_AND_EVERY_BLOCK;
      alice.feedFrozenUntil = world.clock.now() + blocks * Clock.BLOCK;
    }
    return world.height() + blocks;
  }

  private void assertPaidAfter(long wakesAt) {
    world.run(wakesAt + 5 * WINDOW - world.height());
    scene.assertEveryChannelIsOpen();
    assertThat(world.host(ALICE).leases()).allMatch(lease -> lease.right() == null);
    scene.audit();
  }

  private Hash lend() {
    Hash contract = scene.open(LEASE);
    world.run(WINDOW);
    return scene.view(ALICE, contract).version().lease();
  }

  private void handOff(Hash lease) {
    scene.done(scene.clients.ask(PATH.getLast(), new Command.HandOff(lease)));
  }

  private Status.Channel channel() {
    return scene.channel(ALICE, HUB);
  }
}
