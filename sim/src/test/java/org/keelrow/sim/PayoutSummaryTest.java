package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.STAKE;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Summary;
import org.keelrow.protocol.doc.Amounts;

/** A hub's summaries add up while the ledger pays out the proxies of its closed channels. */
class PayoutSummaryTest {
  private static final int HUB = Scene.PATH.getFirst();
  private static final int LEASES = 6;

  private final Scene scene = new Scene(1);
  private final World world = scene.world;
  private final Host hub = world.host(HUB);

  @ParameterizedTest
  @CsvSource({"true,false", "false,false", "true,true", "false,true"})
  void aPayoutIsCountedOnce(boolean saved, boolean lagging) {
    Route route = new Route(List.of(HUB), 0, 0, true);
    for (int i = 0; i < LEASES; i++) {
      scene.done(scene.askToOpen(ALICE, route, new Amounts(STAKE, STAKE), Scene.LEASE));
    }
    world.run(Scene.WINDOW);
    long before = wealth(scene.summary(HUB));
    world.host(ALICE).kill();
    world.host(BOB).kill();
    for (int end : List.of(ALICE, BOB)) {
      scene.done(
          scene.clients.ask(HUB, new Command.CloseChannel(scene.channel(HUB, end).id(), "")));
    }
    if (lagging) {
      hub.feedTicks = 3 * Clock.BLOCK;
    }

    List<Summary> seen = new ArrayList<>();
    hub.onReply = (_, reply) -> seen.add((Summary) reply);
    long ticks = 6L * Scene.WINDOW * Clock.BLOCK;
    for (long tick = 0; tick < ticks; tick += 3) {
      world.clock.after(tick, () -> hub.command(-1, "", new Command.Summarise(saved)));
    }
    world.run(6 * Scene.WINDOW + 1);

    assertThat(seen.getLast().lent() + seen.getLast().recovering()).isZero();
    assertThat(seen.stream().map(one -> Math.abs(wealth(one) - before)).distinct())
        .allMatch(off -> off < STAKE);
  }

  private static long wealth(Summary hub) {
    return hub.balance().free()
        + hub.balance().bonded()
        + hub.free()
        + hub.installing()
        + hub.lent()
        + hub.recovering()
        + hub.reserved()
        + hub.owed();
  }
}
