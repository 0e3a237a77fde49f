package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.PATH;
import static org.keelrow.sim.Scene.SPARE_HUB;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseVersion;

/** A stream of opens that a later hub declines holds up nobody else in the channels before it. */
class DeclinedOpensTest {
  private static final Amounts TOO_SMALL = new Amounts(100_00, 100_00);

  @ParameterizedTest
  @CsvSource({"1,2", "2,2", "3,2", "1,3", "2,3", "3,3"})
  void othersOpenAndRenewThroughTheSameHubs(long seed, int length) {
    Scene scene = Scene.withNoFees(seed, LEASE);
    World world = scene.world;
    List<Integer> hubs = List.of(PATH.getFirst(), PATH.getLast(), SPARE_HUB).subList(0, length);
    var offer = new Profile.Offer(1, TOO_SMALL.total() + 1, In.MAX_CENTS);
    var profile = new Profile(world.plan.nameOf(hubs.getLast()), "simulated:1", Hash.ZERO, offer);
    scene.done(scene.clients.ask(hubs.getLast(), new Command.Publish(profile)));
    world.run(1);
    Route route = new Route(hubs, 0, 0, true);
    Amounts stakes = new Amounts(STAKE / 10, STAKE / 10);
    Hash running = scene.done(scene.askToOpen(ALICE, route, stakes, 3 * LEASE)).contract();
    // A hub passes on at once the offers of a neighbour that borrows, so this stream has no gaps.
    scene.done(scene.askToOpen(BOB, route, new Amounts(10 * STAKE, 10 * STAKE), 3 * LEASE));
    world.run(LEASE / 3);

    world.clock.every(
        Clock.BLOCK / 100, () -> !scene.askToOpen(BOB, route, TOO_SMALL, LEASE).hasEnded());
    List<Clients.Request> opens = new ArrayList<>();
    for (int block = 0; block < 2 * WINDOW; block++) {
      opens.add(scene.askToOpen(ALICE, route, stakes, LEASE));
      world.run(1);
    }
    world.run(2);

    assertThat(opens).allMatch(Clients.Request::isDone);
    Hash lease = scene.view(ALICE, running).version().lease();
    var term = requireNonNull(requireNonNull(world.host(ALICE).views().lease(lease)).term());
    assertThat(((LeaseVersion.Active) term.version()).number()).isEqualTo(2);
  }
}
