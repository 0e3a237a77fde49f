package org.keelrow.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.party.core.Margins;
import org.opentest4j.AssertionFailedError;

/** Waits that depend on how far a party is behind with its mail. */
class OldMailTest {
  private static final int LEASE = 400 * WINDOW;
  private static final int HUB = PATH.getLast();

  private final Scene scene = new Scene(1, 40, false, LEASE);
  private final World world = scene.world;
  private Runnable afterTheAsks = () -> {};

  @Test
  void theChannelOfAHubThatWithholdsAPayoutIsClosed() {
    assertTrue(isClosedInTime(false));
  }

  @Test
  void evenIfThatHubKeepsTheTradersMailOld() {
    assertTrue(isClosedInTime(true));
  }

  @Test
  @ExpectedToFail(
      value = "sly-3: back_by leaves out the six hours by which old mail puts off a wait",
      withExceptions = AssertionFailedError.class)
  void andAsSoonAsWithoutThatMail() {
    assertTrue(isClosedWithin(new Margins(world.plan.params()).patience() + 6 * WINDOW, true));
  }

  @Test
  void withoutThatMailItTakesOnlyThePatience() {
    assertTrue(isClosedWithin(new Margins(world.plan.params()).patience() + 6 * WINDOW, false));
  }

  @Test
  void aFewSettlementsWaitForASlowHub() {
    assertEquals(0, handedOffOf(2));
  }

  @Test
  void soDoesABurst() {
    assertEquals(0, handedOffOf(150));
  }

  @Test
  void soDoesABurstWhoseOtherEndRestartsOnceItHasAgreed() {
    afterTheAsks =
        () -> {
          var granted = new HashSet<Hash>();
          world.wires.gates.add(
              letter -> {
                if (letter.message() instanceof ContractMessage.Grant grant) {
                  granted.add(grant.contract());
                }
                return true;
              });
          assertTrue(world.runUntil(WINDOW, () -> granted.size() == 150));
          world.host(BOB).kill();
          world.host(HUB).workTicks = 0;
          world.run(2 * WINDOW + WINDOW / 2);
          world.host(HUB).workTicks = 300;
          world.host(BOB).start();
        };
    assertEquals(0, handedOffOf(150));
  }

  @Test
  void soDoesABurstOfMovesOffThatHub() {
    Route elsewhere = Route.via(List.of(PATH.getFirst(), Scene.SPARE_HUB));
    assertEquals(0, handedOffOf(60, contract -> new Command.Reroute(contract, elsewhere)));
  }

  @Test
  void aFewOpensThroughASlowHubAreDone() {
    assertEquals(2, openedOf(2, 300));
  }

  @Test
  void soIsABurstThroughAHubThatKeepsUp() {
    assertEquals(150, openedOf(150, 0));
  }

  @Test
  @ExpectedToFail(
      value = "known9-28: a burst of opens that a hub cannot arm in time expires",
      withExceptions = AssertionFailedError.class)
  void aBurstOfOpensThroughASlowHubIsDoneInTheEnd() {
    assertEquals(150, openedOf(150, 300));
  }

  @Test
  void oldMailPutsOffTheClaimForAnUnansweredPaymentBySixHoursAtMost() {
    // Its keepers would claim too.
    world.host(ALICE).keeperList = List.of();
    Hash contract = scene.open(LEASE);
    world.run(WINDOW);
    world.wires.gates.add(
        letter -> letter.to() != BOB || !(letter.message() instanceof ContractMessage.Propose));
    scene.pay(ALICE, contract, 100);
    world.run(2);
    keepMailOld(ALICE, PATH.getFirst());

    Margins margins = new Margins(world.plan.params());
    assertFalse(world.runUntil(margins.patience(), () -> isClaimed(contract)));
    assertTrue(world.runUntil(margins.optionWait() + WINDOW, () -> isClaimed(contract)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aHubThatIsBehindWithdrawsAloneOnlyFromANeighbourThatIsAway(boolean away) {
    Hash contract = scene.open(LEASE);
    world.run(WINDOW);
    keepMailOld(HUB, BOB);
    world.run(WINDOW);
    // What the trader says in their channel lies in that mail.
    world.wires.gates.add(
        letter -> letter.from() != BOB || !(letter.message() instanceof ChannelMessage));
    if (away) {
      world.host(BOB).kill();
    }
    Hash lease = scene.view(ALICE, contract).version().lease();
    scene.done(scene.clients.ask(ALICE, new Command.HandOff(lease)));

    int channel = scene.channel(HUB, BOB).id();
    assertEquals(
        away, world.runUntil(6 * WINDOW, () -> world.host(HUB).withdrawnAlone(channel) > 0));
  }

  private long openedOf(int count, int hubsWorkTicks) {
    world.host(HUB).workTicks = hubsWorkTicks;
    List<Clients.Request> opens =
        Stream.generate(() -> scene.askToOpen(LEASE)).limit(count).toList();
    world.runUntil(100 * WINDOW, () -> opens.stream().allMatch(Clients.Request::hasEnded));
    return opens.stream().filter(Clients.Request::isDone).count();
  }

  private boolean isClaimed(Hash contract) {
    return world.chain.ledger.snapshot(List.of(ALICE)).statuses().stream()
        .anyMatch(status -> status instanceof Status.Contract of && of.address().equals(contract));
  }

  /** One ping stays unread, and all later mail is read at once. */
  private void keepMailOld(int party, int neighbour) {
    Host host = world.host(party);
    host.mailUnreadUntil = world.clock.now() + LEASE * Clock.BLOCK;
    host.receive(neighbour, new ChannelMessage.Ping(scene.channel(party, neighbour).id(), false));
    host.mailUnreadUntil = 0;
  }

  /** The promise is six hours, and six more for a node that is behind. This allows twice that. */
  private boolean isClosedInTime(boolean withOldMail) {
    return isClosedWithin(4 * new Margins(world.plan.params()).patience(), withOldMail);
  }

  private boolean isClosedWithin(long blocks, boolean withOldMail) {
    Hash contract = scene.open(LEASE);
    world.run(WINDOW);
    world.wires.gates.add(
        letter ->
            letter.from() != HUB
                || letter.to() != BOB
                || !(letter.message() instanceof ChannelMessage.Propose
                    || letter.message() instanceof ChannelMessage.Accept));
    scene.done(scene.clients.ask(ALICE, new Command.Settle(contract, 0L)));
    world.run(2);
    if (withOldMail) {
      world.host(BOB).mailUnreadUntil = world.clock.now() + (blocks + 1) * Clock.BLOCK;
    }
    var ping = new ChannelMessage.Ping(scene.channel(HUB, BOB).id(), false);
    world.wires.deliver(new Wires.Letter(HUB, BOB, ping));
    return world.runUntil(blocks, () -> !scene.channel(HUB, BOB).isUsable());
  }

  private long handedOffOf(int settlements) {
    return handedOffOf(settlements, contract -> new Command.Settle(contract, 0L));
  }

  private long handedOffOf(int count, Function<Hash, Command> step) {
    List<Clients.Request> opens =
        Stream.generate(() -> scene.askToOpen(LEASE)).limit(count).toList();
    opens.forEach(scene::done);
    world.run(WINDOW);
    Set<Hash> handedOff = new HashSet<>();
    world.chain.watchers.add(
        block -> {
          for (Status status : block.statuses()) {
            if (status instanceof Status.Lease lease && lease.pot() != null) {
              handedOff.add(lease.address());
            }
          }
        });
    world.host(HUB).workTicks = 300;
    List<Clients.Request> steps =
        opens.stream().map(open -> scene.clients.ask(ALICE, step.apply(open.contract()))).toList();
    afterTheAsks.run();
    world.run(20 * WINDOW);
    assertTrue(steps.stream().allMatch(Clients.Request::hasEnded));
    assertTrue(steps.stream().filter(Clients.Request::isDone).count() >= Math.min(count, 8));
    return handedOff.size();
  }
}
