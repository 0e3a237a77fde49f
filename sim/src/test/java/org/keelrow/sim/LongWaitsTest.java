package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.rules.ForwardOperation;

/** What piles up while keepers or a counterparty are away. */
class LongWaitsTest {
  private final Scene scene = new Scene(1);
  private final World world = scene.world;
  private final Host alice = world.host(ALICE);
  private final Hash contract = scene.openForward(2 * Scene.LEASE);

  @Test
  void mailThatWaitsForTheKeepersIsBoundedAndThePartyGoesOnAfterwards() {
    int blocks = 60;
    alice.savesStalledUntil = world.clock.now() + (blocks + 2L) * Clock.BLOCK;
    Clients.Request mark = scene.clients.ask(ALICE, mark(1));
    world.run(1);
    long[] unread = {0};
    for (int block = 0; block < blocks; block++) {
      alice.each(
          process ->
              process.give(
                  engine -> {
                    unread[0] = engine.unread();
                    for (int ping = 0; ping < 1000; ping++) {
                      engine.onMessage(BOB, ALICE, new ContractMessage.Ping(contract, true), 0);
                    }
                  }));
      world.run(1);
    }

    assertThat(1000 * blocks - unread[0]).as("replies that it holds").isBetween(10_000L, 40_000L);
    scene.done(mark);
    scene.done(scene.clients.ask(ALICE, mark(2)));
  }

  @Test
  void marksForAnEndThatIsOffAreRefusedOnceTwoWaitAndTakenWhenItIsBack() {
    world.host(BOB).kill();
    List<Reply> replies = new ArrayList<>();
    var toClients = alice.onReply;
    alice.onReply =
        (ticket, reply) -> {
          replies.add(reply);
          toClients.accept(ticket, reply);
        };
    List<Clients.Request> marks = new ArrayList<>();
    for (int rise = 1; rise <= 3; rise++) {
      assertThat(replies).noneMatch(Reply.Failed.class::isInstance);
      marks.add(scene.clients.ask(ALICE, mark(rise)));
      world.run(rise == 2 ? Scene.WINDOW + 1 : 1);
    }
    assertThat(replies)
        .filteredOn(Reply.Failed.class::isInstance)
        .asString()
        .contains("OVERLOADED");

    world.host(BOB).start();
    marks.forEach(scene::done);
  }

  private Command mark(int rise) {
    return new Command.Update(contract, new ForwardOperation.Mark(Scene.PRICE + rise).toBlob());
  }
}
