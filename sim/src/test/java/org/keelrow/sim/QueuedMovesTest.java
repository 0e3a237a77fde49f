package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.message.Message;

/** A move that waits for its turn outlasts a moment in which its new lease does not count. */
class QueuedMovesTest {
  private final Scene scene = new Scene(1);
  private final World world = scene.world;
  private final List<Wires.Letter> held = new ArrayList<>();
  private Predicate<Message> isHeld = _ -> false;

  @Test
  void itWaitsUntilTheLeasesNextTermIsSaved() {
    world.wires.gates.add(
        letter -> !(letter.to() == ALICE && isHeld.test(letter.message()) && held.add(letter)));
    Hash contract = scene.open(3 * LEASE);
    isHeld = LeaseMessage.Signatures.class::isInstance;
    Route route = new Route(PATH, 0, world.height() + 2 * WINDOW, true);
    Clients.Request move = scene.clients.ask(ALICE, new Command.Reroute(contract, route));
    world.run(1);
    Hash lease = ((LeaseMessage.Signatures) held.getFirst().message()).terms().address();
    isHeld = isHeld.or(ContractMessage.Accept.class::isInstance);
    scene.pay(ALICE, contract, 1);
    Wires.Letter acceptance = await(ContractMessage.Accept.class);
    world.wires.deliver(held.getFirst());
    world.run(2);
    Wires.Letter renewal = await(LeaseMessage.Signatures.class);

    isHeld = _ -> false;
    world.host(ALICE).savesStalledUntil = world.clock.now() + Clock.BLOCK;
    world.wires.deliver(renewal);
    world.clock.after(Clock.BLOCK / 2, () -> world.wires.deliver(acceptance));

    scene.done(move);
    assertThat(scene.view(ALICE, contract).version().lease()).isEqualTo(lease);
    scene.audit();
  }

  private Wires.Letter await(Class<? extends Message> kind) {
    held.removeIf(letter -> kind.isInstance(letter.message()));
    Predicate<Wires.Letter> wanted = letter -> kind.isInstance(letter.message());
    assertThat(world.runUntil(3 * WINDOW, () -> held.stream().anyMatch(wanted))).isTrue();
    return held.stream().filter(wanted).findFirst().orElseThrow();
  }
}
