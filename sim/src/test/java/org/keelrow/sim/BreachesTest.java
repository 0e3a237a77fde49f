package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.STAKE;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.message.ChannelMessage;

/** A party that finds one of its records against its own rules. */
class BreachesTest {
  private final Scene scene = new Scene(1);

  /** The ledger shows the withdrawal at every start, so stopping would be for good. */
  @Test
  void aChannelInDebtIsReportedAndSilentWhileAllElseGoesOn() {
    Host alice = scene.world.host(ALICE);
    int hub = PATH.getFirst();
    int id = scene.channel(ALICE, hub).id();
    Hash contract = scene.open(LEASE);
    scene.world.run(1);
    Disk old = alice.keepers.disk.copy();
    scene.done(scene.clients.ask(ALICE, new Command.Settle(contract, 0L)));
    scene.world.run(2);
    Status.Channel status = scene.channel(ALICE, hub);
    long most = status.deposited().of(status.sideOf(ALICE)) - STAKE / 2;
    scene.done(scene.clients.ask(ALICE, new Command.Withdraw(id, most)));

    List<String> breaches = new ArrayList<>();
    alice.onBreach = (record, invariant) -> breaches.add(record + ", " + invariant);
    alice.kill();
    alice.keepers.disk = old;
    for (int starts = 1; starts <= 2; starts++) {
      scene.restart(ALICE);
      scene.world.run(1);
      assertThat(breaches)
          .hasSize(starts)
          .containsOnly("channel " + id + ", rule 2: it signs no debt of its own");
    }

    List<Integer> heard = new ArrayList<>();
    scene.world.wires.readers.add(
        letter -> {
          if (letter.from() == ALICE && letter.message() instanceof ChannelMessage about) {
            heard.add(about.channel());
          }
        });
    scene.askToOpen(LEASE);
    Amounts stakes = new Amounts(STAKE, STAKE);
    scene.done(scene.askToOpen(BOB, Route.via(List.of(Scene.SPARE_HUB)), stakes, LEASE));
    scene.world.run(Scene.WINDOW);
    assertThat(heard).isNotEmpty().doesNotContain(id);
  }
}
