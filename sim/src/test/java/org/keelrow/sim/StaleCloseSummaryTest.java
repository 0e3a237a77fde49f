package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.command.Summary;

/** An end's channel closes at a version from before its proxy, because nobody answered. */
class StaleCloseSummaryTest {
  private final Scene scene = new Scene(1);

  @Test
  @ExpectedToFail("audit-8-stale: the lease counts the stake until it has a verdict")
  void aStakeThatAStaleCloseGaveBackIsCountedOnce() {
    scene.open(2 * LEASE);
    scene.world.run(1);
    long before = wealth(scene.summary(BOB));
    int hub = PATH.getLast();
    int channel = scene.channel(BOB, hub).id();
    scene.world.host(BOB).keepers.watching = false;
    scene.world.host(hub).keepers.watching = false;
    scene.world.host(BOB).kill();
    scene.world.host(hub).kill();
    assertThat(scene.world.chain.submitNow(hub, new Item.ClaimChannel(channel, null))).isNull();
    scene.world.run(WINDOW + 2);
    scene.world.host(BOB).start();
    scene.world.run(2);

    assertThat(wealth(scene.summary(BOB)) - before).isLessThan(STAKE / 2);
  }

  private static long wealth(Summary party) {
    return party.balance().free()
        + party.balance().bonded()
        + party.free()
        + party.installing()
        + party.lent()
        + party.recovering()
        + party.reserved()
        + party.owed();
  }
}
