package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.doc.Amounts;

/** A node's directory takes each block before its parties do, on a thread of its own. */
class NewChannelsTest {
  private static final int HUB = PATH.getFirst();
  private static final int NEXT = PATH.getLast();

  private final Scene scene = new Scene(1);
  private final World world = scene.world;

  @Test
  void anOpenWaitsForTheBlockThatMadeItsOwnChannel() {
    openWhileOnlyTheDirectoryHasAChannel(ALICE, HUB, Route.via(PATH));
  }

  @Test
  void anOpenOffersNoChannelThatIsNewerThanItsOffer() {
    openWhileOnlyTheDirectoryHasAChannel(HUB, NEXT, Route.via(PATH));
  }

  private void openWhileOnlyTheDirectoryHasAChannel(int opener, int peer, Route route) {
    world.run(1);
    assertThat(world.chain.submitNow(opener, new Item.OpenChannel(peer, 77, 10 * STAKE))).isNull();
    for (int account : List.of(ALICE, HUB)) {
      world.host(account).getsEveryBlock = true;
      world.host(account).feedFrozenUntil = world.clock.now() + 3 * Clock.BLOCK / 2;
    }
    long made = world.height() + 1;
    world.chain.watchers.add(
        block -> {
          if (block.height() == made) {
            assertThat(block.statuses()).anyMatch(Status.Channel.class::isInstance);
            world.host(ALICE).each(process -> process.directory.apply(block));
          }
        });
    world.runUntil(2, () -> world.height() == made);

    scene.done(scene.askToOpen(ALICE, route, new Amounts(STAKE, 0), 10 * WINDOW));
  }
}
