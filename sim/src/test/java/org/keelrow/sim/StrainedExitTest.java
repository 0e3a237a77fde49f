package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.rules.StandardRules;

/**
 * A crowd leaves the middle one of three hubs, which is more than a random schedule has. Each seed
 * mixes that with renewals, settlements, crashes, small blocks, parked deposits and challenges.
 * {@code -Dexit.seeds=2000} runs more.
 */
class StrainedExitTest {
  private static final int DEAD = 3;
  private static final List<Integer> HUBS = List.of(2, DEAD, 4);
  private static final int LEASE = 16 * WINDOW;
  private static final int LEASES = 70;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("exit.seeds", 24));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyoneIsPaidAndToldOfEachHandOffOnce(long seed) {
    Dice dice = new Dice(seed);
    Params params =
        new Params(Plan.BLOCK_MS, dice.oneOf(3, 40), WINDOW, LEASE, Params.AS_MANY_AS_FIT, 1, 500);
    Scene scene = new Scene(seed, false, params, List.of(DEAD), StandardRules.BOOK.latest());
    World world = scene.world;
    long death = world.height() + 2 * WINDOW;
    List<Hash> contracts = open(scene, dice, dice.percent(50) ? death : 0);
    world.run(death - world.height());
    if (dice.percent(40)) {
      scene.park(DEAD, dice.pick(List.of(2, 4)), dice.oneOf(1, 20));
    }
    world.clock.after(dice.between(0, 100), () -> die(scene));
    if (dice.percent(50)) {
      world.chain.watchers.add(_ -> world.clock.after(1, () -> challenge(world)));
    }
    for (int i = dice.oneOf(0, 10); i > 0; i--) {
      Command settle = new Command.Settle(dice.pick(contracts), 5L);
      world.clock.after(soon(dice), () -> scene.clients.ask(ALICE, settle));
    }
    for (int i = dice.oneOf(2, 8); i > 0; i--) {
      Host host = dice.pick(world.honest());
      int effects = dice.below(12);
      world.clock.after(soon(dice), () -> host.crashAfter(effects, Clock.BLOCK / 2));
    }
    world.run(8L * WINDOW);
    world.honest().forEach(Host::spare);
    scene.audit();
    for (Host host : world.honest()) {
      List<Event> events = new ArrayList<>();
      host.views().events(0, events::add);
      assertThat(events)
          .filteredOn(event -> event.kind() == Event.Kind.HANDED_OFF)
          .map(Event::subject)
          .isNotEmpty()
          .doesNotHaveDuplicates();
    }
  }

  private static List<Hash> open(Scene scene, Dice dice, long renewAt) {
    return IntStream.range(0, LEASES)
        .mapToObj(
            _ -> {
              int first = dice.oneOf(ALICE, ALICE, BOB);
              Route route = new Route(first == ALICE ? HUBS : HUBS.reversed(), 0, renewAt, true);
              return scene.askToOpen(first, route, new Amounts(100_00, 50_00), LEASE);
            })
        .toList()
        .stream()
        .map(request -> scene.done(request).contract())
        .toList();
  }

  private static void die(Scene scene) {
    scene.world.host(DEAD).retire();
    scene.world.host(DEAD).keepers.watching = false;
    for (int hub : List.of(2, 4)) {
      scene.clients.ask(hub, new Command.CloseChannel(scene.channel(hub, DEAD).id(), "gone"));
    }
  }

  private static void challenge(World world) {
    for (Hash address : world.chain.fastPots.keySet()) {
      Status.Lease lease = world.chain.ledger.lease(address);
      if (lease != null && lease.unjudged() != null && lease.window() == null) {
        world.chain.submitNow(DEAD, new Item.ClaimPot(address, null));
      }
    }
  }

  private static long soon(Dice dice) {
    return dice.between(0, dice.oneOf(3, 3 * WINDOW) * Clock.BLOCK);
  }
}
