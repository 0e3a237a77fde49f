package org.keelrow.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.party.core.Margins;
import org.opentest4j.AssertionFailedError;

/** Waits that depend on how far a party is behind with its mail. */
class OldMailTest {
  private static final int LEASE = 400 * WINDOW;
  private static final int HUB = PATH.getLast();

  private final Scene scene = new Scene(1, 40, false, LEASE);
  private final World world = scene.world;

  @Test
  void theChannelOfAHubThatWithholdsAPayoutIsClosed() {
    assertTrue(isClosedInTime(false));
  }

  @Test
  @ExpectedToFail(
      value = "sly-3: old mail counts as a sleep, with no bound",
      withExceptions = AssertionFailedError.class)
  void evenIfThatHubKeepsTheTradersMailOld() {
    assertTrue(isClosedInTime(true));
  }

  @Test
  void aFewSettlementsWaitForASlowHub() {
    assertEquals(0, handedOffOf(2));
  }

  @Test
  void soDoesABurst() {
    assertEquals(0, handedOffOf(150));
  }

  /** The promise is six hours, and six more for a node that is behind. This allows twice that. */
  private boolean isClosedInTime(boolean withOldMail) {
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
    long blocks = 4 * new Margins(world.plan.params()).patience();
    if (withOldMail) {
      world.host(BOB).mailUnreadUntil = world.clock.now() + (blocks + 1) * Clock.BLOCK;
    }
    var ping = new ChannelMessage.Ping(scene.channel(HUB, BOB).id(), false);
    world.wires.deliver(new Wires.Letter(HUB, BOB, ping));
    return world.runUntil(blocks, () -> !scene.channel(HUB, BOB).isUsable());
  }

  private long handedOffOf(int settlements) {
    List<Clients.Request> opens =
        Stream.generate(() -> scene.askToOpen(LEASE)).limit(settlements).toList();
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
    opens.forEach(open -> scene.clients.ask(ALICE, new Command.Settle(open.contract(), 0L)));
    world.run(20 * WINDOW);
    return handedOff.size();
  }
}
