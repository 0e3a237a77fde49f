package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PRICE;
import static org.keelrow.sim.Scene.STAKE;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.rules.ForwardOperation;
import org.keelrow.rules.LotUnit;

/** Alice has bought ten lots from Bob. */
class CollateralAlertsTest {
  /** The move in price that uses a quarter of either collateral. */
  private static final long QUARTER = STAKE / 10 / 4;

  private static final long JUST_PAST = 3 * QUARTER + 1;

  private final Scene scene = new Scene(1);
  private final World world = scene.world;
  private final Hash contract = scene.openForward(2 * LEASE);
  private long revision;

  @Test
  void eachEndIsWarnedOnceUntilTheCollateralIsBackToHalf() {
    publish(-3 * QUARTER);
    assertThat(warnings(ALICE)).isEmpty();
    publish(-JUST_PAST, -2 * QUARTER - 1, -9 * QUARTER / 2);
    scene.restart(ALICE);
    publish(-JUST_PAST);
    assertThat(warnings(ALICE)).map(Event::amount).containsExactly(-10 * JUST_PAST);
    assertThat(warnings(ALICE).getFirst().text()).endsWith("this end's collateral");
    assertThat(warnings(BOB).getFirst().text()).endsWith("the other end's collateral");

    publish(-2 * QUARTER, -JUST_PAST, 3 * QUARTER, 5 * QUARTER);
    assertThat(warnings(ALICE))
        .map(Event::amount)
        .containsExactly(-10 * JUST_PAST, -10 * JUST_PAST, STAKE);
    assertThat(warnings(BOB))
        .map(Event::amount)
        .containsExactly(10 * JUST_PAST, 10 * JUST_PAST, -STAKE);
    scene.audit();
  }

  @Test
  void aDeskThatWasOffIsWarnedOnceWhenItIsBack() {
    world.run(1);
    world.host(ALICE).kill();
    publish(JUST_PAST, JUST_PAST + 1);
    for (int starts = 0; starts < 2; starts++) {
      scene.restart(ALICE);
      world.run(3);
      assertThat(warnings(ALICE)).map(Event::subject).containsExactly(contract);
    }
  }

  @Test
  void anOpenOrAChangeOfCollateralWarnsWithNoNewFixing() {
    publish(-2 * QUARTER);
    Hash small = scene.done(scene.askForForward(LEASE, STAKE * 6 / 10)).contract();
    Blob less = new ForwardOperation.Collateral(STAKE * 6 / 10, STAKE).toBlob();
    scene.done(scene.clients.ask(ALICE, new Command.Update(contract, less)));
    world.run(3);
    assertThat(warnings(BOB)).map(Event::subject).containsExactly(small, contract);
  }

  @Test
  void aTopUpIsWarnedOfAgain() {
    publish(-JUST_PAST);
    Blob more = new ForwardOperation.Collateral(2 * STAKE, STAKE).toBlob();
    scene.done(scene.clients.ask(ALICE, new Command.Update(contract, more)));
    world.run(3);
    publish(-2 * JUST_PAST);
    assertThat(warnings(BOB)).map(Event::amount).containsExactly(10 * JUST_PAST, 20 * JUST_PAST);
  }

  private void publish(long... moves) {
    for (long move : moves) {
      world.chain.submitNow(
          world.plan.outsider(),
          new Item.PostFixing(
              Workload.INDEX, 100, ++revision, PRICE + move, LotUnit.DAY.word(), false));
      world.run(3);
    }
  }

  private List<Event> warnings(int account) {
    List<Event> events = new ArrayList<>();
    world.host(account).views().events(0, events::add);
    return events.stream().filter(event -> event.kind() == Event.Kind.COLLATERAL_LOW).toList();
  }
}
