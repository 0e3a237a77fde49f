package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Verdict;

/** An honest party closes its channel with a dead neighbour, and hands off all of its leases. */
class FastExitTest {
  private static final List<Integer> PARTIES = List.of(ALICE, PATH.getFirst(), PATH.getLast(), BOB);

  @ParameterizedTest
  @CsvSource({
    "0, 1, 49, true",
    "1, 2, 49, true",
    "2, 1, 90, true",
    "3, 2, 49, true",
    "1, 2, 48, false"
  })
  void manyGoFastAndAllStand(int position, int dead, int leases, boolean fast) {
    Scene scene = new Scene(position);
    World world = scene.world;
    int sender = PARTIES.get(position);
    Route route = new Route(PATH, 0, 0, true);
    Stream.generate(() -> scene.askToOpen(ALICE, route, new Amounts(100_00, 50_00), LEASE))
        .limit(leases)
        .toList()
        .forEach(scene::done);
    world.run(WINDOW + 1L);
    List<Item> sent = new ArrayList<>();
    world.chain.readers.add(
        submission -> {
          if (submission instanceof Tx tx && tx.sender() == sender) {
            tx.items().stream()
                .filter(item -> item instanceof Item.HandOff || item instanceof Item.FastHandOff)
                .forEach(sent::add);
          }
        });
    // The far side would hand off too, and leave the sender nothing to do.
    PARTIES.stream().filter(party -> party != sender).map(world::host).forEach(Host::kill);
    int channel = scene.channel(sender, PARTIES.get(dead)).id();
    scene.clients.ask(sender, new Command.CloseChannel(channel, "it is gone"));
    world.run(3L * WINDOW);

    assertThat(sent).hasSize(leases).allMatch(item -> item instanceof Item.FastHandOff == fast);
    assertThat(world.archive.leases.keySet())
        .hasSize(leases)
        .extracting(world.chain.ledger::lease)
        .allMatch(lease -> lease != null && lease.verdict() instanceof Verdict.HandedOff);
    PARTIES.stream().filter(party -> party != sender).map(world::host).forEach(Host::start);
    scene.audit();
  }
}
