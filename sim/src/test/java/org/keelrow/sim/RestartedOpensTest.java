package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.STAKE;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.message.CreditMessage;
import org.keelrow.protocol.message.LeaseMessage;

/** An open outlasts the restart of any party on its path, though it has no other to take. */
class RestartedOpensTest {
  private static final int WINDOW = 40;
  private static final int LEASE = 15 * WINDOW;
  private static final int HUB = Scene.PATH.getFirst();

  @ParameterizedTest
  @CsvSource({
    "0, 15, true",
    "0, 25, true",
    "0, 70, true",
    "0, 70, false",
    "1, 15, true",
    "1, 25, true",
    "1, 70, true",
    "1, 25, false",
    "1, 70, false",
    "2, 15, true",
    "2, 30, true"
  })
  void itIsDoneWhicheverMessageThePartyDiesAt(int party, int blocksOff, boolean namesTheHub) {
    List<String> failures = new ArrayList<>();
    for (int message = 0; ; message++) {
      Scene scene = withOnePathAtItsPrice();
      World world = scene.world;
      int[] left = {message};
      world.wires.readers.add(
          letter -> {
            if (!(letter.message() instanceof CreditMessage) && left[0]-- == 0) {
              world.host(party).kill();
              world.clock.after(blocksOff * Clock.BLOCK, world.host(party)::start);
            }
          });

      Clients.Request open = askToOpen(scene, namesTheHub);
      assertThat(world.runUntil(LEASE, open::hasEnded)).isTrue();

      if (left[0] >= 0) {
        assertThat(message).isGreaterThan(10);
        break;
      }
      if (!open.isDone()) {
        failures.add(message + ": " + open.outcome);
      }
      world.run(blocksOff);
      scene.assertEveryChannelIsOpen();
      scene.audit();
    }
    assertThat(failures).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {BOB, 2})
  void aPartyThatAnswersPingsButDoesNotSignStillCostsItOnlyOneWindow(int party) {
    Scene scene = withOnePathAtItsPrice();
    scene.world.wires.gates.add(
        letter -> letter.to() != party || !(letter.message() instanceof LeaseMessage));

    Clients.Request open = askToOpen(scene, true);
    scene.world.run(WINDOW + 3);

    assertThat(open.outcome).isInstanceOf(Reply.Failed.class);
  }

  @Test
  void anEndThatStaysAwayIsOfferedNoSecondLeaseAndTheOpenExpires() {
    Scene scene = withOnePathAtItsPrice();
    World world = scene.world;
    world.wires.readers.add(
        letter -> {
          if (letter.message() instanceof LeaseMessage.Offer) {
            world.host(BOB).kill();
          }
        });

    Clients.Request open = askToOpen(scene, true);
    world.run(2 * WINDOW);

    assertThat(open.hasEnded()).isFalse();
    assertThat(world.host(ALICE).leases()).hasSize(1);
    assertThat(world.runUntil(LEASE, open::hasEnded)).isTrue();
    assertThat(open.outcome).isInstanceOf(Reply.Failed.class);
  }

  private static Scene withOnePathAtItsPrice() {
    Scene scene =
        new Scene(
            1, false, new Params(Plan.BLOCK_MS, 40, WINDOW, LEASE, Params.AS_MANY_AS_FIT, 1, 500));
    scene.reprice(HUB, 1);
    scene.world.run(2);
    return scene;
  }

  private static Clients.Request askToOpen(Scene scene, boolean namesTheHub) {
    Route route = namesTheHub ? Route.via(List.of(HUB)) : Route.ANY;
    return scene.askToOpen(ALICE, route, new Amounts(STAKE, STAKE), LEASE);
  }
}
