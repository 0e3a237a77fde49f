package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.SlowExit.WINDOW;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.CreditMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.message.Message;

/** No wait for a slow party makes work, and none goes on without end. */
class SlowExitTest {
  private static final int TRADER = 0;

  /** A block of the slow hub's time then has 100 steps, and a small exit takes it about 15. */
  private static final double SLOW = 10;

  private record Work(long blocks, long messages, long reads, long writes) {}

  @Test
  void atATenthOfTheSpeedAnExitNeedsAtMostHalfAsMuchWorkAgain() {
    Work fast = workWithStepsOf(0.5);
    Work slow = workWithStepsOf(5);

    assertThat(slow.blocks).as("so that the waits run out").isGreaterThan(WINDOW / 3);
    assertThat(slow.messages).isLessThanOrEqualTo(fast.messages * 3 / 2);
    assertThat(slow.reads).isLessThanOrEqualTo(fast.reads * 3 / 2);
    assertThat(slow.writes).isLessThanOrEqualTo(fast.writes * 3 / 2);
  }

  /** A trader proposes the removals, so here the hub waits for a proposal and not for an answer. */
  @Test
  void aHubNeitherPingsNorProposesToAnEndThatIsLate() {
    SlowExit exit = new SlowExit(4, 1600);
    exit.world.host(TRADER).stepTicks = 13;
    exit.leaveTheDeadHub();

    assertThat(exit.blocksToRepay()).isGreaterThan(WINDOW / 3 + 2);
    assertThat(exit.letters)
        .filteredOn(letter -> letter.to() == TRADER)
        .map(Wires.Letter::message)
        .doesNotHaveAnyElementsOfTypes(ChannelMessage.Ping.class, ChannelMessage.Propose.class);
  }

  @Test
  void aClosedLeaseIsNotSentAgainToANeighbourThatIsLate() {
    SlowExit exit = new SlowExit(4, 1);
    // The close is slow at first, so that the hub is asked.
    sayOnlyThatItIsLate(
        exit,
        exit.payer,
        message -> message instanceof ChannelMessage || !exit.hasSaidLate(exit.payer));
    exit.world.wires.readers.add(exit.letters::add);
    Hash contract = exit.world.host(TRADER).contracts().getFirst().terms().address();
    exit.clients.ask(TRADER, new Command.Settle(contract, 5L));
    exit.world.runUntil(WINDOW, () -> exit.lettersToThePayer(LeaseMessage.Complete.class) > 0);
    exit.world.run(4);

    assertThat(exit.lettersToThePayer(LeaseMessage.Complete.class)).isEqualTo(1);
    exit.world.run(2L * WINDOW);
    assertThat(exit.lettersToThePayer(LeaseMessage.Complete.class)).isGreaterThan(1);
  }

  @Test
  void aRenewalIsNotOfferedAgainToAHubThatHasSaidItIsLate() {
    SlowExit exit = new SlowExit(4, 1);
    exit.open(1, exit.world.height() + 3);
    sayOnlyThatItIsLate(exit, exit.payer, message -> message instanceof LeaseMessage);
    exit.world.wires.readers.add(exit.letters::add);
    exit.world.run(WINDOW / 2);

    assertThat(exit.lettersToThePayer(LeaseMessage.Offer.class)).isEqualTo(1);
    exit.world.run(2L * WINDOW);
    assertThat(exit.lettersToThePayer(LeaseMessage.Offer.class)).isGreaterThan(1);
  }

  private static Work workWithStepsOf(double ticks) {
    SlowExit exit = new SlowExit(40, 1600);
    exit.world.host(exit.payer).stepTicks = ticks;
    long reads = sum(exit, disk -> disk.reads);
    long writes = sum(exit, disk -> disk.writes);
    exit.leaveTheDeadHub();
    long blocks = exit.blocksToRepay();
    return new Work(
        blocks,
        exit.letters.size(),
        sum(exit, disk -> disk.reads) - reads,
        sum(exit, disk -> disk.writes) - writes);
  }

  private static long sum(SlowExit exit, ToLongFunction<Disk> count) {
    return exit.world.hosts.stream().map(host -> host.keepers.disk).mapToLong(count).sum();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, SLOW})
  void aLostProposalIsMadeGoodSoonAfterTheHubHasCaughtUp(double ticks) {
    SlowExit whole = small(ticks);
    whole.leaveTheDeadHub();
    long usual = whole.blocksToRepay();

    SlowExit exit = small(ticks);
    List<ChannelMessage.Propose> sent = new ArrayList<>();
    exit.world.wires.gates.add(
        letter ->
            letter.from() != TRADER
                || !(letter.message() instanceof ChannelMessage.Propose proposal)
                || (sent.add(proposal) && sent.size() > 1));
    exit.leaveTheDeadHub();

    assertThat(exit.blocksToRepay()).isLessThanOrEqualTo(usual + 8);
    assertThat(
            sent.stream().filter(one -> one.proposal().equals(sent.getFirst().proposal())).count())
        .isBetween(1L, 2L);
  }

  @Test
  void whatWaitedInALateHubIsRepaidByTheCopyThatTakesOver() {
    SlowExit exit = small(SLOW);
    Host hub = exit.world.host(exit.payer);
    exit.leaveTheDeadHub();
    assertThat(exit.world.runUntil(WINDOW, () -> exit.hasSaidLate(exit.payer))).isTrue();
    hub.stepTicks = 0;
    hub.startTwin();
    hub.stopTwin();

    assertThat(exit.blocksToRepay()).isBetween(1L, WINDOW / 3L);
    assertThat(hub.events())
        .filteredOn(event -> event.kind() == Event.Kind.HANDED_OFF)
        .map(Event::subject)
        .hasSameSizeAs(hub.leases())
        .doesNotHaveDuplicates();
  }

  /**
   * Its silence, the claim on the pot and the withdrawal each take a window. They begin with the
   * first ask that it does not answer, which a late neighbour gets every sixth block.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 12, 14, 16, 40})
  void aNeighbourThatSaysItIsLateAndDiesIsCollectedFromInThreeWindows(int blocks) {
    SlowExit exit = withANeighbourThatOnlySaysItIsLate();
    exit.world.run(blocks);
    assertThat(exit.hasSaidLate(TRADER)).isEqualTo(blocks > 0);
    exit.world.host(TRADER).kill();

    assertThat(isCollectedWithin(exit, 3 * WINDOW + WINDOW / 3)).isTrue();
    assertThat(exit.channel(exit.payer, TRADER).isUsable()).isTrue();
  }

  @Test
  void aNeighbourThatSaysItIsLateForEverIsCollectedFromAsSoonAsOneThatIsAbsent() {
    SlowExit absent = withANeighbourThatOnlySaysItIsLate();
    absent.world.host(TRADER).kill();
    long began = absent.world.height();
    assertThat(isCollectedWithin(absent, 3 * WINDOW + WINDOW / 3)).isTrue();

    SlowExit exit = withANeighbourThatOnlySaysItIsLate();
    exit.world.run(WINDOW / 2);
    assertThat(isPinged(exit)).isFalse();
    assertThat(isCollectedWithin(exit, absent.world.height() - began - WINDOW / 2)).isTrue();
  }

  @Test
  void aLateNeighbourThatAnswersItsPingsIsSparedRepeatsAndIsNotCollectedFrom() {
    SlowExit exit = withALateNeighbour(message -> !(message instanceof ChannelMessage.Ping));
    exit.world.run(3 * WINDOW / 2);
    assertThat(exit.letters)
        .filteredOn(letter -> letter.to() == TRADER && letter.from() == exit.payer)
        .noneMatch(letter -> letter.message() instanceof ChannelMessage.Propose);
    assertThat(isCollectedWithin(exit, 4 * WINDOW)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {WINDOW / 2, WINDOW - 3})
  void norIsOneThatTakesLessThanAWindowToAnswer(int blocks) {
    SlowExit exit = new SlowExit(4, 120);
    Wires wires = exit.world.wires;
    wires.gates.add(
        letter -> {
          if (letter.from() == TRADER && letter.message() instanceof ChannelMessage.Ping) {
            exit.world.clock.after(blocks * Clock.BLOCK, () -> wires.deliver(letter));
          }
          return true;
        });
    sayOnlyThatItIsLate(exit, TRADER, _ -> true);
    exit.leaveTheDeadHub();

    assertThat(isCollectedWithin(exit, 5 * WINDOW)).isFalse();
  }

  @Test
  void anEndHearsOfAHandOffInAThirdOfAWindowThoughItsHubSaysItIsLate() {
    SlowExit exit = new SlowExit(4, 120);
    sayOnlyThatItIsLate(exit, exit.payer, _ -> true);
    Set<Hash> pots = new HashSet<>();
    exit.world.chain.watchers.add(
        block -> {
          for (Status status : block.statuses()) {
            if (status instanceof Status.Lease lease && lease.pot() != null) {
              pots.add(lease.address());
            }
          }
        });
    exit.leaveTheDeadHub();
    assertThat(exit.world.runUntil(WINDOW, () -> pots.size() == 120)).isTrue();
    exit.world.run(WINDOW / 3 + 2);

    Host end = exit.world.host(TRADER);
    assertThat(end.events())
        .filteredOn(event -> event.kind() == Event.Kind.HANDED_OFF)
        .map(Event::subject)
        .hasSameSizeAs(end.leases())
        .doesNotHaveDuplicates();
  }

  @Test
  void leasesThatRestAreStillWokenWhenTheirChannelIsClaimed() {
    SlowExit exit = withANeighbourThatOnlySaysItIsLate();
    exit.world.run(WINDOW / 2);
    long reads = exit.world.host(exit.payer).keepers.disk.reads;
    exit.world.run(WINDOW / 3);
    assertThat(exit.world.host(exit.payer).keepers.disk.reads).isEqualTo(reads);

    exit.clients.ask(
        exit.payer, new Command.CloseChannel(exit.channel(exit.payer, TRADER).id(), ""));
    exit.world.run(2);
    assertThat(exit.world.host(exit.payer).keepers.disk.reads).isGreaterThan(reads);
  }

  private static SlowExit small(double ticks) {
    SlowExit exit = new SlowExit(10, 500);
    exit.world.host(exit.payer).stepTicks = ticks;
    return exit;
  }

  private static SlowExit withANeighbourThatOnlySaysItIsLate() {
    return withALateNeighbour(_ -> true);
  }

  private static SlowExit withALateNeighbour(Predicate<Message> withheld) {
    SlowExit exit = new SlowExit(4, 120);
    sayOnlyThatItIsLate(exit, TRADER, withheld);
    exit.leaveTheDeadHub();
    assertThat(exit.world.runUntil(WINDOW, () -> exit.isRepaid(exit.payer, exit.sender))).isTrue();
    // It would claim the pots after a window, which ends their leases' wait.
    exit.world.host(exit.sender).kill();
    return exit;
  }

  private static void sayOnlyThatItIsLate(SlowExit exit, int party, Predicate<Message> withheld) {
    Wires wires = exit.world.wires;
    wires.gates.add(
        letter -> {
          if (letter.from() == party && letter.message() instanceof CreditMessage.Grant grant) {
            var late =
                new CreditMessage.Grant(
                    grant.role(), grant.bulk(), grant.askedAt(), CreditMessage.LATE);
            exit.world.clock.after(
                1, () -> wires.deliver(new Wires.Letter(party, letter.to(), late)));
            return false;
          }
          return letter.from() != party || !withheld.test(letter.message());
        });
  }

  private static boolean isPinged(SlowExit exit) {
    return exit.letters.stream()
        .anyMatch(
            letter -> letter.to() == TRADER && letter.message() instanceof ChannelMessage.Ping);
  }

  private static boolean isCollectedWithin(SlowExit exit, long blocks) {
    int channel = exit.channel(exit.payer, TRADER).id();
    return exit.world.runUntil(
        blocks, () -> exit.world.host(exit.payer).withdrawnAlone(channel) > 0);
  }
}
